package org.quorate.replica.restoring;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.boardclient.reading.Tail;
import org.quorate.net.Pin;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/** Adds to a copy of the record the longest {@link Tail} that any replica has committed. */
public final class TailCopy {
  private record Run(String source, ExtendedLog log) {}

  private interface Runs {
    List<Run> under(TailRules rules) throws IOException;
  }

  private final Manifest manifest;
  private final Set<String> without;
  private final Consumer<String> warn;

  /** {@code without} names replicas whose tails are not wanted, such as {@code replica-2}. */
  public TailCopy(Manifest manifest, Collection<String> without, Consumer<String> warn) {
    this.manifest = manifest;
    this.without = Set.copyOf(without);
    this.warn = warn;
    int count = manifest.definition().replicas().size();
    for (String name : without) {
      Require.that(
          IntStream.rangeClosed(1, count).anyMatch(r -> name.equals("replica-" + r)),
          "\"%s\" is no replica. Name replica-1 to replica-%d.".formatted(name, count));
    }
  }

  /**
   * Never shortens the tail that the folder has, and returns the head of the log with its tail.
   *
   * @throws IllegalStateException if two valid tails conflict
   */
  public TreeHead update(PublicRecord replicas, Path folder) throws IOException {
    return update(folder, rules -> fetchAll(replicas, rules));
  }

  /** The same from another copy, whose tail follows the folder's log. Empty if it has none. */
  public Optional<TreeHead> takeFrom(PublicRecord source, long size, Path folder)
      throws IOException {
    List<byte[]> entries = Tail.in(source, size);
    if (entries.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        update(
            folder,
            rules -> {
              ExtendedLog log = new ExtendedLog(rules);
              log.append(entries);
              return List.of(new Run("the source", log));
            }));
  }

  private TreeHead update(Path folder, Runs offered) throws IOException {
    try (PublicRecord copy = PublicRecord.folder(folder)) {
      CertifiedLog log = new HeadTracker(copy, manifest, _ -> {}).refresh();
      TailRules rules = new TailRules(manifest, folder, Optional.of(log));
      Run longest = new Run(folder.resolve(Tail.FILE).toString(), new ExtendedLog(rules));
      longest.log().append(Tail.in(copy, log.size()));
      for (Run run : offered.under(rules)) {
        Run shorter = run.log().size() > longest.log().size() ? longest : run;
        longest = run.log().size() > longest.log().size() ? run : longest;
        if (!longest.log().holds(shorter.log().head())) {
          throw new IllegalStateException(
              ("%s and %s show different entries after the saved head, so one of them is wrong."
                      + " Find out which, and leave that replica out with --without, or delete"
                      + " that file.")
                  .formatted(shorter.source(), longest.source()));
        }
      }
      List<byte[]> tail = longest.log().tail();
      if (tail.isEmpty()) {
        Files.deleteIfExists(folder.resolve(Tail.FILE));
      } else {
        PendingFile.replace(folder.resolve(Tail.FILE), new Tail(log.size(), tail).encode());
      }
      return longest.log().head();
    }
  }

  private List<Run> fetchAll(PublicRecord replicas, TailRules rules) throws IOException {
    List<Future<Run>> asked = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (RecordSource worker : replicas.sources()) {
        String name = nameOf(worker);
        if (!without.contains(name)) {
          RecordSource limited = worker.within(SavedRecord.EACH_READ);
          asked.add(threads.submit(() -> new Run(name, fetch(limited, rules))));
        }
      }
    }
    List<Run> runs = new ArrayList<>();
    for (Future<Run> run : asked) {
      runs.add(Futures.awaitIo(run));
    }
    return runs;
  }

  private String nameOf(RecordSource worker) {
    Definition definition = manifest.definition();
    return IntStream.rangeClosed(1, definition.replicas().size())
        .filter(r -> Pin.of(definition.replica(r).pin()).equals(worker.owner()))
        .mapToObj(r -> "replica-" + r)
        .findFirst()
        .orElseThrow();
  }

  /** Takes what is valid. A worker that lacks one entry of a bundle is asked for one at a time. */
  private ExtendedLog fetch(RecordSource worker, TailRules rules) throws IOException {
    ExtendedLog log = new ExtendedLog(rules);
    for (int most = Tile.WIDTH; most > 0; ) {
      long from = log.size();
      long to = Math.min(from + most, (from / Tile.WIDTH + 1) * Tile.WIDTH);
      List<byte[]> entries;
      try {
        entries =
            EntryBundle.decodeAsFarAsPossible(
                worker.read(SavedRecord.ENTRIES + from + "/" + to, EntryBundle.MAX_BYTES));
      } catch (IOException e) {
        most /= Tile.WIDTH;
        if (most == 0) {
          warn.accept(
              "%s may have committed more than it has given: %s"
                  .formatted(nameOf(worker), e.getMessage()));
        }
        continue;
      }
      try {
        log.append(entries);
      } catch (IllegalArgumentException e) {
        warn.accept(worker + ": " + e.getMessage());
        break;
      }
      if (log.size() < to) {
        break;
      }
    }
    return log;
  }
}
