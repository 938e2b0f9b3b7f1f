package org.quorate.boardclient.reading;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Backoff;

/**
 * The organisation from which a reader takes its bundles first, since it is the reader's own. The
 * log then crosses no link between sites. Once it has been slow, it is only one among the others
 * for a while. Thread-safe.
 */
final class NearOwner {
  private static final Duration SLOW = Duration.ofMillis(500);
  private static final Duration FIRST_REST = Duration.ofSeconds(1);
  private static final int MAX_DOUBLINGS = 5;
  private static final int BUNDLES_PER_FAULT = 32;

  private final @Nullable Object owner;
  private final LongSupplier nanos;
  private final Backoff rest = new Backoff(FIRST_REST.toNanos(), MAX_DOUBLINGS, BUNDLES_PER_FAULT);

  /** Takes a {@link RecordSource#owner}, or null for none. */
  NearOwner(@Nullable Object owner, LongSupplier nanos) {
    this.owner = owner;
    this.nanos = nanos;
  }

  static NearOwner none() {
    return new NearOwner(null, System::nanoTime);
  }

  /** The owner to ask first just now, if there is one. */
  synchronized @Nullable Object first() {
    return rest.isOver(nanos.getAsLong()) ? owner : null;
  }

  long now() {
    return nanos.getAsLong();
  }

  /** A download for which it was first has ended. Those that were under way together count once. */
  synchronized void ended(long beganAt) {
    long now = now();
    if (now - beganAt <= SLOW.toNanos()) {
      rest.answered();
    } else if (rest.isOver(beganAt)) {
      rest.failed(now);
    }
  }
}
