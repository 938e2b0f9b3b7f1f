package org.quorate.replica.sequencer;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Disk;
import org.quorate.base.RecordLog;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * The witness's head that this replica last lacked, kept on disk. The witness may be down at the
 * next start, and the board would then go on without that head.
 */
final class WitnessedHead {
  private static final String NAME = "witnessed";

  private final Disk disk;
  private final String title;
  private Witnesses.@Nullable Saved kept;

  /** Shows the witnesses what an earlier run has kept. */
  WitnessedHead(Disk disk, String owner, Witnesses witnesses) {
    this.disk = disk;
    title = "quorate/witnessed/1 " + owner;
    boolean written;
    try (Disk.File file = disk.open(NAME)) {
      written = file.size() > 0;
    }
    if (written) {
      RecordLog.openFinished(disk, NAME, title, (bytes, _) -> kept = decode(bytes)).close();
    }
    if (kept != null) {
      witnesses.show(kept.node(), kept.head());
    }
  }

  /** Returns once it is durable. */
  void keep(Witnesses.Saved lacked) {
    if (kept == null || !kept.head().equals(lacked.head())) {
      TreeHead head = lacked.head();
      ByteWriter out = new ByteWriter().text(lacked.node()).u64(head.size());
      RecordLog.rewrite(disk, NAME, title, List.of(out.raw(head.root().bytes()).bytes())).close();
      kept = lacked;
    }
  }

  private static Witnesses.Saved decode(byte[] bytes) {
    return ByteReader.whole(
        bytes, in -> new Witnesses.Saved(in.text(), new TreeHead(in.u64(), Hash.of(in.bytes32()))));
  }
}
