package org.quorate.authority.counting;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.quorate.protocol.definition.Parameters;

/**
 * How far a counter may fall behind the log, while members in its process need the CPU. It neither
 * verifies nor adds the entries that it puts off, so its sums never hold an unverified ballot. For
 * one thread.
 */
public final class CountingBacklog {
  /** What one core counts in 2 to 4 s, which is the most that arrears add to the tally's time. */
  private static final long BYTES_PER_CORE = 48 << 20;

  /** An invalid entry is found no later than this. */
  static final Duration LONGEST = Duration.ofSeconds(30);

  /** With spare CPU it repays the most that it may owe in this many looks at the log. */
  private static final int INSTALMENTS = 32;

  /** What the rest of the process wants of the CPU. */
  public enum Demand {
    /** No member can come: it has no server, or the deadline has passed. */
    NONE,
    SOME,
    ALL
  }

  private record Look(long at, long size) {}

  private final long most;
  private final Supplier<Demand> demand;
  private final LongSupplier nanos;
  private final Deque<Look> looks = new ArrayDeque<>();

  /** It puts off {@code most} entries at most. */
  public CountingBacklog(long most, Supplier<Demand> demand, LongSupplier nanos) {
    this.most = most;
    this.demand = demand;
    this.nanos = nanos;
  }

  /** The entries that a counter with these cores may put off. */
  public static long limit(Parameters parameters, int cores) {
    return cores * BYTES_PER_CORE / parameters.maxBallotBytes();
  }

  /** The size to count up to now. Call it at each look at the log. */
  long countTo(long counted, long size) {
    long now = nanos.getAsLong();
    long before = looks.isEmpty() ? size : looks.getLast().size;
    // A log that stands still may have closed, and its members cost nothing.
    boolean growing = size > before;
    long owed = before - counted;
    looks.add(new Look(now, size));
    long due = Math.max(counted, size - most);
    while (now - looks.getFirst().at >= LONGEST.toNanos()) {
      due = Math.max(due, looks.removeFirst().size);
    }
    return switch (growing ? demand.get() : Demand.NONE) {
      case NONE -> size;
      case SOME -> Math.max(due, Math.min(size, size - owed + Math.ceilDiv(most, INSTALMENTS)));
      case ALL -> due;
    };
  }
}
