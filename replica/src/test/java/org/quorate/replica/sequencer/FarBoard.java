package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.quorate.consensus.Timing;

/**
 * Ten simulated replicas at a distance, of which six take batches on a beat of 16 ms. A wait runs
 * from a batch's start to a certified head at its origin, in simulated time.
 */
final class FarBoard {
  /** The others may fail. */
  private static final List<Integer> ORIGINS = List.of(1, 5, 6, 8, 9, 10);

  private static final int BEAT_MS = 16;
  private static final int WINDOW_MS = 5000;

  private record Posted(SimNode origin, Item ballot, long at) {}

  private record Waited(long from, long ms) {}

  /** Waits in ms, with the p99 of the worst and of the last 5 s, and counts for each second. */
  record Figures(long p50, long worstP99, long lastP99, long rounds, long envelopes, long syncs) {}

  final Simulation world;
  private final List<Posted> open = new ArrayList<>();
  private final List<Waited> waits = new ArrayList<>();
  private int members;

  FarBoard(long seed, int delayMs, Map<Integer, SimLiar> liars) {
    world = new Simulation(new Random(seed), 10, Timing.DEFAULT, liars);
    world.delayMs = delayMs;
    world.jitterMs = 1 + delayMs / 15;
    world.nodes.forEach(SimNode::start);
    world.runFor(1000);
  }

  /** Puts the replicas at random in a square, with about the same mean delay. */
  void scatter() {
    double side = world.delayMs / 0.52;
    double[] x = world.random.doubles(11, 0, side).toArray();
    double[] y = world.random.doubles(11, 0, side).toArray();
    world.delayMs = 1;
    world.distanceMs = (a, b) -> (int) Math.hypot(x[a] - x[b], y[a] - y[b]);
  }

  /** Every replica now stands still a fifth of the time: mostly for 8 ms, now and then for 60. */
  void crowd() {
    world.nodes.forEach(this::hiccup);
  }

  private void hiccup(SimNode node) {
    long pause = (long) ((world.random.nextInt(12) == 0 ? 60 : 8) * world.random.nextExponential());
    node.pausedUntil = Math.max(node.pausedUntil, world.now + pause);
    world.after(pause + (long) (50 * world.random.nextExponential()), () -> hiccup(node));
  }

  Figures load(int durationMs) {
    waits.clear();
    long start = world.now;
    SimNode first = world.replica(1);
    long rounds = first.view().round();
    long envelopes = first.messagesSent;
    long syncs = first.disk.syncs;
    for (int ms = 0; ms < durationMs; ms++) {
      if (ms % BEAT_MS == 0) {
        post();
        post();
      }
      tick();
    }
    rounds = (first.view().round() - rounds) * 1000 / durationMs;
    envelopes = (first.messagesSent - envelopes) * 1000 / durationMs;
    syncs = (first.disk.syncs - syncs) * 1000 / durationMs;
    for (int ms = 0; !open.isEmpty(); ms++) {
      SimChecker.check(ms < 30_000, "a ballot is lost");
      tick();
    }
    long[] windows =
        IntStream.rangeClosed(0, Math.max(0, durationMs - WINDOW_MS) / 1000)
            .mapToLong(second -> percentile(99, start + 1000L * second, WINDOW_MS))
            .toArray();
    return new Figures(
        percentile(50, start, durationMs),
        Arrays.stream(windows).max().orElseThrow(),
        windows[windows.length - 1],
        rounds,
        envelopes,
        syncs);
  }

  private void post() {
    SimNode origin = world.replica(ORIGINS.get(members % ORIGINS.size()));
    Item ballot = LocalBoard.ballot(members++);
    world.post(origin, List.of(ballot));
    open.add(new Posted(origin, ballot, world.now));
  }

  private void tick() {
    world.runFor(1);
    open.removeIf(
        one ->
            world.checker.positionOf(one.ballot()) < one.origin().view().headSize()
                && waits.add(new Waited(one.at(), world.now - one.at())));
  }

  private long percentile(int percent, long from, long lengthMs) {
    long[] sorted =
        waits.stream()
            .filter(wait -> wait.from() >= from && wait.from() < from + lengthMs)
            .mapToLong(Waited::ms)
            .sorted()
            .toArray();
    return sorted[sorted.length * percent / 100];
  }
}
