package org.quorate.replica.worker;

import java.time.Instant;
import java.util.OptionalLong;

/**
 * When a worker sends its next batch. Under load all workers of the board do so at the same
 * moments, the multiples of a period on their wall clocks. Their batches then share syncs, vector
 * lanes and one consensus round, and a ballot waits for company once instead of at every step.
 *
 * <p>Each worker finds the period by itself. The periods have common multiples, so workers that
 * differ still share some beats. Clocks that differ cost only that sharing.
 */
final class BatchPace {
  /** Below this many entries a second on the whole board, nothing waits. */
  private static final double QUIET_RATE = 100;

  /** From this many on, the period is {@link #BUSY_MS}, and below it half of that. */
  private static final double BUSY_RATE = 200;

  /** A beat costs the board about as much as thirty ballots, and a ballot waits half a beat. */
  private static final int BUSY_MS = 24;

  /** From this rate on, blocks are so large that sequencers pace them further apart than that. */
  private static final double PEAK_RATE = 2700;

  private static final int PEAK_MS = 32;

  /** Below this rate, a far board's beat of four steps still waits less than its peak does. */
  private static final double LIGHT_RATE = 1000;

  /**
   * A beat with this many ballots fills a verifier's run at each of seven sites. A longer one saves
   * little, and its batches take longer to verify, which would be taken for queueing.
   */
  private static final int FULL_BEAT = 7 * 48;

  /** From this rate on, each of seven sites that are far apart has 16 ballots in one step. */
  private static final double SHORT_RATE = 7000;

  /**
   * Above this rate the least period is one step longer, and one more for each {@link
   * #RATE_PER_STEP}. Every sequencer checks every batch, so they must stay under a thousand a
   * second.
   */
  private static final double LONG_RATE = 12_000;

  private static final double RATE_PER_STEP = 8000;

  /** Replicas are far apart if a certificate takes this long at best. */
  private static final int FAR_MS = 40;

  /** The period lengthens by this much at a time. */
  private static final int STEP_MS = 16;

  /** The longest period, on a board that is short of CPU. */
  private static final int CROWDED_MS = 3 * PEAK_MS;

  /**
   * The board is short of CPU while certificates take this much longer than at their best. It is
   * more than the largest batch takes to verify, or a long period would keep itself going.
   */
  private static final int QUEUEING_MS = 2 * PEAK_MS;

  /** Each update moves the rate this far, so that it settles in about half a second. */
  private static final double SMOOTHING = 0.3;

  /** A beat with no more ballots than this on the whole board is one short run for a verifier. */
  private static final int LIGHT_BEAT = 48;

  /** A worker that rests sees the log grow in jumps, so a pause shorter than this says nothing. */
  private static final long STILL_NANOS = 350_000_000;

  /** A healthy board orders a ballot within this, however far apart its replicas are. */
  private static final long ORDERED_MS = 500;

  /** The longest period, on a board that is stalled. */
  private static final int STALLED_MS = 2 * CROWDED_MS;

  private final boolean oneCore;
  private long lastSize;
  private long lastNanos;
  private long grewAt;
  private double rate;
  private volatile int periodMs;
  private volatile boolean light;
  private volatile int stalledPeriodMs;
  private volatile boolean busy;

  /** Machines of one core spend half of it on packets, so their batches are fewer. */
  BatchPace(int cores) {
    oneCore = cores == 1;
  }

  /**
   * Call it about ten times a second, from one thread.
   *
   * @param nanos the time by a clock that never goes back
   * @param certifyMs the usual wait for a certificate; what it has above {@code bestMs} is queueing
   */
  void update(long logSize, long nanos, double certifyMs, double bestMs) {
    if (logSize == lastSize && nanos - grewAt < STILL_NANOS) {
      return;
    }
    double entriesPerSecond =
        lastSize == 0 ? 0 : (logSize - lastSize) * 1e9 / Math.max(1, nanos - lastNanos);
    grewAt = logSize > lastSize ? nanos : grewAt;
    lastSize = logSize;
    lastNanos = nanos;
    rate +=
        SMOOTHING
            * ((stalledPeriodMs > 0 ? Math.max(rate, entriesPerSecond) : entriesPerSecond) - rate);
    periodMs = rate < QUIET_RATE ? 0 : Math.max(leastPeriod(), period(certifyMs - bestMs, bestMs));
    busy = rate >= BUSY_RATE;
    light = periodMs > 0 && rate * periodMs / 1000 <= LIGHT_BEAT;
  }

  private int leastPeriod() {
    if (oneCore && rate >= BUSY_RATE) {
      return rate < PEAK_RATE ? CROWDED_MS / 2 : CROWDED_MS;
    }
    int steps = 1 + (int) Math.ceil((rate - LONG_RATE) / RATE_PER_STEP);
    return rate <= LONG_RATE ? 0 : Math.min(CROWDED_MS, steps * STEP_MS);
  }

  private int period(double queueingMs, double bestMs) {
    int crowdedMs =
        queueingMs > QUEUEING_MS
            ? Math.min(CROWDED_MS, ((int) queueingMs / STEP_MS - 1) * STEP_MS)
            : 0;
    // Far apart, every site sends batches of its own, so a beat costs more.
    if (bestMs >= FAR_MS && rate >= BUSY_RATE) {
      int leastSteps = rate < LIGHT_RATE ? 4 : rate < PEAK_RATE ? 3 : rate < SHORT_RATE ? 2 : 1;
      int steps = Math.max(leastSteps, Math.min(3, (int) queueingMs / STEP_MS + 1));
      int fullMs = (int) (FULL_BEAT * 1000 / rate) / STEP_MS * STEP_MS;
      return Math.min(Math.max(steps * STEP_MS, crowdedMs), Math.max(PEAK_MS, fullMs));
    }
    if (crowdedMs > 0) {
      return crowdedMs;
    }
    return rate < BUSY_RATE ? BUSY_MS / 2 : rate < PEAK_RATE ? BUSY_MS : PEAK_MS;
  }

  /**
   * Takes how long this worker's oldest ballot has been on its way. A log that has stopped growing
   * looks like a quiet one, and a batch for each ballot would put the board further behind. So a
   * busy board keeps its rate meanwhile, and a quiet one gets a long period.
   */
  void oldestWaits(long millis) {
    stalledPeriodMs = millis <= ORDERED_MS ? 0 : millis <= 2 * ORDERED_MS ? CROWDED_MS : STALLED_MS;
  }

  int periodMs() {
    return busy ? periodMs : Math.max(periodMs, stalledPeriodMs);
  }

  /** Whether the log grows so fast that a beat's batches hold several ballots. */
  boolean isBusy() {
    return busy;
  }

  /**
   * A number that all workers find alike at this beat, if its batches are so small that they had
   * better go to the same verifiers.
   */
  OptionalLong commonTurn(Instant now) {
    return light ? OptionalLong.of(now.toEpochMilli() / CROWDED_MS) : OptionalLong.empty();
  }

  long nanosToNext(Instant now) {
    long period = periodMs() * 1_000_000L;
    long sinceEpoch = now.getEpochSecond() * 1_000_000_000L + now.getNano();
    return period == 0 ? 0 : period - Math.floorMod(sinceEpoch, period);
  }
}
