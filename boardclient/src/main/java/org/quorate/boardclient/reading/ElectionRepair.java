package org.quorate.boardclient.reading;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quorate.base.AwaitingRepair;
import org.quorate.base.RepeatedTask;
import org.quorate.election.Column;
import org.quorate.election.ElectionFolder;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a running node's election folder whole. It reads the roll and tables again and again, and
 * replaces what it or any lookup finds damaged by a replica's copy, checked against the manifest.
 */
public final class ElectionRepair implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionRepair.class);
  private static final Duration REPAIR_EVERY = Duration.ofMillis(100);
  private static final Duration AFTER_FAILURE = Duration.ofSeconds(1);

  /** A megabyte of one column. */
  private static final int MEMBERS_PER_PIECE = 1 << 15;

  private final ElectionFolder election;
  private final List<Column> columns;
  private final PublicRecord copies;
  private final List<RepeatedTask> chores;

  /** Starts at once. The network stays the caller's. */
  public ElectionRepair(ElectionFolder election, Network network, Consumer<Throwable> onFatal) {
    this(election, new WorkerSources(election.definition(), network), onFatal);
  }

  ElectionRepair(
      ElectionFolder election, Supplier<List<RecordSource>> others, Consumer<Throwable> onFatal) {
    this.election = election;
    this.columns = election.columns();
    // The folder itself is a source too, since an operator may have put a new file in its place.
    RecordSource own = RecordSource.folder(election.dir());
    copies = new PublicRecord(() -> Stream.concat(Stream.of(own), others.get().stream()).toList());
    chores =
        List.of(
            RepeatedTask.scrub("scrub-election", this::scrub, onFatal),
            new RepeatedTask("repair-election", REPAIR_EVERY, this::repair, onFatal));
  }

  public Health health() {
    for (int j = 0; j < columns.size(); j++) {
      if (!columns.get(j).damage().isEmpty()) {
        return Health.damaged(
            ElectionFolder.columnName(j) + " is damaged, and no replica has sent a good copy yet");
      }
    }
    return Health.READY;
  }

  private boolean scrub(int piece) {
    int members = columns.getFirst().size();
    int perColumn = Math.ceilDiv(members, MEMBERS_PER_PIECE);
    if (piece == perColumn * columns.size()) {
      try {
        election.repairFromMemory();
      } catch (IOException | AwaitingRepair e) {
        LOG.warn("cannot repair the election folder, so copy it again: {}", e.toString());
      }
      return false;
    }
    int from = piece % perColumn * MEMBERS_PER_PIECE;
    columns.get(piece / perColumn).check(from, from + Math.min(members - from, MEMBERS_PER_PIECE));
    return true;
  }

  private void repair() throws InterruptedException {
    boolean failed = false;
    for (int j = 0; j < columns.size(); j++) {
      for (Column.Damage damage : columns.get(j).damage()) {
        failed |= !repair(ElectionFolder.columnName(j), columns.get(j), damage);
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
      }
    }
    if (failed) {
      Thread.sleep(AFTER_FAILURE);
    }
  }

  private boolean repair(String name, Column column, Column.Damage damage) {
    try {
      return copies.ask(
          source -> {
            column.repair(damage, source.readRange(name, damage.offset(), damage.length()));
            return true;
          });
    } catch (IOException e) {
      LOG.debug("no good copy of {} yet: {}", name, e.toString());
      return false;
    }
  }

  @Override
  public void close() {
    chores.forEach(RepeatedTask::close);
    copies.close();
  }
}
