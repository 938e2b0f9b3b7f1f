package org.quorate.replica.sequencer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import org.quorate.base.Disk;

/**
 * Whether this replica began on a copied folder, or with neither a log nor a {@link StartPermit},
 * and has not begun to vote since. All that it holds may then be an old prefix, so it must not
 * count towards any peer's readiness. A file keeps that across restarts.
 */
final class Joining {
  private static final String NAME = "joining";
  private static final byte[] MARK = "quorate/joining/1\n".getBytes(US_ASCII);

  private final Disk disk;
  private final StartPermit permit;
  private boolean joining;

  Joining(Disk disk, StartPermit permit) {
    this.disk = disk;
    this.permit = permit;
    try (Disk.File file = disk.open(NAME)) {
      joining = file.size() > 0;
    }
  }

  /** For a folder that is known to be a copy. Call it before the folder is opened. */
  static void begin(Disk disk) {
    disk.replace(NAME, MARK);
  }

  boolean isJoining() {
    return joining;
  }

  /** Whether an operator should be told so. One that is ready may yet lack a first block. */
  boolean isWaiting(boolean started) {
    return joining || (!started && !permit.isGranted());
  }

  /**
   * Call it before the first commit can be written, and after each sync of the chain.
   *
   * @param started whether the disk shows a first block, or this replica's vote for one
   * @param empty whether it shows no entry, nor that it has lost any. A permit counts until then
   */
  void update(boolean started, boolean empty, boolean votes) {
    boolean now = !votes && (joining || !started) && !(empty && permit.isGranted());
    if (now != joining) {
      disk.replace(NAME, now ? MARK : new byte[0]);
      joining = now;
    }
  }
}
