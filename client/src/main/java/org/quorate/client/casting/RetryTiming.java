package org.quorate.client.casting;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The pauses between tries, and the waits for the board, in nanoseconds.
 * journal/retries-and-hedging.md gives the reasoning.
 */
final class RetryTiming {
  private static final long MS = 1_000_000;

  /** An authority stalls only if it takes this many times as long as the others just took. */
  static final int SLOWNESS_FACTOR = 4;

  /** Masks that take longer than this were queued somewhere: it is beyond any round trip. */
  static final long CONGESTED = 400 * MS;

  /** The longest silence before a hedge, however slow everything is. */
  static final long MAX_SILENCE = 8_000 * MS;

  /** Silence before a hedge for reads, which need no consensus and are cheap to repeat. */
  static final long NEXT_REPLICA_READ = 300 * MS;

  static final Duration READ_REQUEST = Duration.ofSeconds(3);

  /** The longest pause during an outage, so that receipts flow within 3 s of its end. */
  private static final long MAX_OUTAGE_PAUSE = 2_000 * MS;

  /** An outage longer than this has a large backlog, and pauses grow with the time waited. */
  private static final long LONG_OUTAGE = 12_000 * MS;

  private static final long MAX_LONG_OUTAGE_PAUSE = 10_000 * MS;

  /** The longest pause under overload, so that a large backlog does not become the load. */
  private static final long MAX_BUSY_PAUSE = 6_000 * MS;

  /** Hints are a server's word, and a liar's must not send her away for long. */
  private static final long MAX_HINT = 2_000 * MS;

  private RetryTiming() {}

  /** The pause after this many failures in a row, from 1: up to 100, 200, 400 ... 2,000 ms. */
  static long afterFailure(int failures, Duration hint) {
    long grown = Math.min(MAX_OUTAGE_PAUSE, (50 * MS) << Math.min(failures, 8));
    return Math.max(jitter(grown), Math.min(MAX_OUTAGE_PAUSE, hinted(hint)));
  }

  /** The same, but in a long outage up to a quarter of the time that she has waited. */
  static long afterFailure(int failures, Duration hint, long waited) {
    long stretched = waited < LONG_OUTAGE ? 0 : Math.min(MAX_LONG_OUTAGE_PAUSE, waited / 4);
    return Math.max(afterFailure(failures, hint), jitter(stretched));
  }

  /** The pause before she looks again for a retry's token, after this many looks in vain. */
  static long afterNoToken(int looks) {
    return jitter(Math.min(MAX_OUTAGE_PAUSE, (25 * MS) << Math.min(looks, 8)));
  }

  /** The pause after this many sealers were busy, from 1: up to 30, 120, 480 ... 6,000 ms. */
  static long afterBusy(int refusals, Duration hint) {
    long grown = Math.min(MAX_BUSY_PAUSE, (30 * MS) << (2 * Math.min(refusals - 1, 6)));
    return Math.max(jitter(grown), hinted(hint));
  }

  /** Somewhere within an eighth of the interval, so that a crowd does not hedge as one. */
  static long about(long interval) {
    return interval + ThreadLocalRandom.current().nextLong(-interval / 8, interval / 8 + 1);
  }

  private static long hinted(Duration hint) {
    long capped = Math.min(MAX_HINT, hint.toNanos());
    return capped + ThreadLocalRandom.current().nextLong(capped / 2 + 1);
  }

  private static long jitter(long most) {
    return ThreadLocalRandom.current().nextLong(most / 2, most + 1);
  }
}
