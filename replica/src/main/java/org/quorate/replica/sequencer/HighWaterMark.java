package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Disk;
import org.quorate.base.RecordLog;
import org.quorate.consensus.History;
import org.quorate.consensus.QuorumCertificate;

/**
 * The highest finalization that this replica has committed, kept apart from the chain. A chain that
 * has lost its end looks like one that is merely short, and this tells them apart: the replica is
 * not ready until it has committed that block again. Thread-safe.
 */
final class HighWaterMark {
  private static final String NAME = "reached";

  private final Disk disk;
  private final String title;
  private @Nullable QuorumCertificate mark;

  HighWaterMark(Disk disk, String owner) {
    this.disk = disk;
    this.title = "quorate/reached/1 " + owner;
    mark = read();
  }

  synchronized @Nullable QuorumCertificate mark() {
    return mark;
  }

  /** Never lowers it. */
  synchronized void raise(@Nullable QuorumCertificate reached) {
    if (reached != null && (mark == null || mark.round() < reached.round())) {
      mark = reached;
      write(reached);
    }
  }

  synchronized void scrub() {
    if (mark != null && read() == null) {
      write(mark);
    }
  }

  private @Nullable QuorumCertificate read() {
    List<History> found = new ArrayList<>();
    RecordLog.openFinished(
            disk, NAME, title, (bytes, _) -> found.add(ByteReader.whole(bytes, History::read)))
        .close();
    return found.isEmpty() ? null : found.getLast().finalization();
  }

  private void write(QuorumCertificate reached) {
    ByteWriter out = new ByteWriter();
    new History(List.of(), reached).write(out);
    RecordLog.rewrite(disk, NAME, title, List.of(out.bytes())).close();
  }
}
