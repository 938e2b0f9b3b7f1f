package org.quorate.replica.sequencer;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Disk;
import org.quorate.base.RecordLog;
import org.quorate.tlog.Hash;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.TreeHead;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The witness's head that this replica lacks, kept on disk. The witness may be down at the next
 * start, and the board would then go on without that head.
 */
final class WitnessedHead {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessedHead.class);
  private static final String NAME = "witnessed";

  private final Disk disk;
  private final String title;
  private volatile Witnesses.@Nullable Saved kept;

  /** Shows the witnesses what an earlier run has kept. Call it before {@link Joining} is read. */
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
    if (written && kept == null) {
      LOG.warn("the file {} is damaged, so this replica waits to be shown the log", NAME);
      Joining.begin(disk);
      disk.replace(NAME, new byte[0]);
    }
    Optional.ofNullable(kept)
        .ifPresent(saved -> witnesses.show(saved.node(), saved.head(), saved.note()));
  }

  /** Call it when the log is durable. */
  void dropIfHeld(Predicate<TreeHead> log) {
    if (head().filter(log).isPresent()) {
      disk.replace(NAME, new byte[0]);
      kept = null;
    }
  }

  /** Any thread may ask. */
  Optional<Witnesses.Saved> saved() {
    return Optional.ofNullable(kept);
  }

  Optional<TreeHead> head() {
    return saved().map(Witnesses.Saved::head);
  }

  /** Returns once it is durable. */
  void keep(Witnesses.Saved lacked) {
    if (!head().equals(Optional.of(lacked.head()))) {
      TreeHead head = lacked.head();
      ByteWriter out = new ByteWriter().text(lacked.node()).u64(head.size());
      out.raw(head.root().bytes()).countedBytes(lacked.note());
      RecordLog.rewrite(disk, NAME, title, List.of(out.bytes())).close();
      kept = lacked;
    }
  }

  private static Witnesses.Saved decode(byte[] bytes) {
    return ByteReader.whole(
        bytes,
        in ->
            new Witnesses.Saved(
                in.text(),
                new TreeHead(in.u64(), Hash.of(in.bytes32())),
                in.countedBytes(SignedHead.MAX_BYTES)));
  }
}
