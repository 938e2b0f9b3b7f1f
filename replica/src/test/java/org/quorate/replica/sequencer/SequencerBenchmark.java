package org.quorate.replica.sequencer;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.quorate.consensus.Timing;
import org.quorate.group.Group;

/**
 * Measures real sequencers in one process, with real signatures and files and no network: {@code
 * EMPTY_FOLDER REPLICAS PACE_MS CERTIFICATES_PER_S ITEMS_EACH SECONDS}. The wait runs from a
 * certificate's scheduled submission to a certified head at replica 1, in the run's second half.
 */
public final class SequencerBenchmark {
  private SequencerBenchmark() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    int replicas = Integer.parseInt(args[1]);
    int rate = Integer.parseInt(args[3]);
    int items = Integer.parseInt(args[4]);
    int count = rate * Integer.parseInt(args[5]);
    Group.warmUp();
    try (LocalBoard board = new LocalBoard(replicas, Path.of(args[0]))) {
      Timing usual = Timing.DEFAULT;
      board.timing =
          new Timing(
              Long.parseLong(args[2]),
              usual.timeoutMs(),
              usual.beatMs(),
              usual.idleBeatMs(),
              usual.graceMs());
      List<Certificate> load =
          IntStream.range(0, count)
              .parallel()
              .mapToObj(
                  i ->
                      board.certify(
                          i % replicas + 1, LocalBoard.ballots(i * items, (i + 1) * items)))
              .toList();
      board.start(IntStream.rangeClosed(1, replicas).toArray());
      board.awaitCertified(1, 1);
      play(board, load, rate, items);

      long size = 1 + (long) count * items;
      Path chain = board.data(replicas).resolve("chain");
      System.out.printf("%d entries, chain of %d MB%n", size, Files.size(chain) / 1_000_000);
      board.stop(replicas);
      restart("restart", board, replicas, size);
      board.stop(replicas);
      Files.delete(chain);
      Files.delete(chain.resolveSibling("journal"));
      restart("empty disk", board, replicas, size);
    }
  }

  private static void play(LocalBoard board, List<Certificate> load, int rate, int items)
      throws InterruptedException {
    long start = System.nanoTime();
    long gap = 1_000_000_000L / rate;
    long[] waits = new long[load.size()];
    Thread reader = Thread.ofPlatform().start(() -> read(board.get(1), waits, items, start, gap));
    int half = load.size() / 2;
    long cpu = 0;
    long round = 0;
    for (int i = 0; i < load.size(); i++) {
      LockSupport.parkNanos(start + i * gap - System.nanoTime());
      board.get(load.get(i).header().origin()).submit(load.get(i));
      if (i == half) {
        cpu = cpuNanos("sequencer-2");
        round = board.get(1).status().round();
      }
    }
    double nanos = (double) half * gap;
    double cores = (cpuNanos("sequencer-2") - cpu) / nanos;
    double rounds = (board.get(1).status().round() - round) * 1e9 / nanos;
    reader.join();
    Arrays.sort(waits, half, waits.length);
    System.out.printf(
        "wait p50 %.1f ms, p99 %.1f ms; %.0f rounds/s; %.2f cores a sequencer%n",
        waits[half + half / 2] / 1e6, waits[half + half * 99 / 100] / 1e6, rounds, cores);
  }

  private static void read(Sequencer sequencer, long[] waits, int items, long start, long gap) {
    int[] certificateAt = new int[waits.length * items + 1];
    int next = 1;
    int timed = 1;
    for (long headSize = 1; timed < certificateAt.length; ) {
      Feed feed = sequencer.feed(next, headSize).join();
      for (Feed.Batch batch : feed.batches()) {
        for (Feed.Entry entry : batch.entries()) {
          certificateAt[next++] = entry.key() / items;
        }
      }
      headSize = feed.headSize();
      for (long now = System.nanoTime(); timed < Math.min(headSize, next); timed++) {
        waits[certificateAt[timed]] = now - start - certificateAt[timed] * gap;
      }
    }
  }

  private static void restart(String name, LocalBoard board, int replica, long size)
      throws IOException {
    long start = System.nanoTime();
    board.start(replica);
    while (board.get(replica).feed(size, 0).join().headSize() < size) {
      Thread.onSpinWait();
    }
    System.out.printf("%s to a certified head: %.2f s%n", name, (System.nanoTime() - start) / 1e9);
  }

  private static long cpuNanos(String threadName) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals(threadName))
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
