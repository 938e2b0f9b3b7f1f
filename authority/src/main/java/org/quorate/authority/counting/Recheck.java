package org.quorate.authority.counting;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Futures;
import org.quorate.base.Require;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.tlog.Hash;

/**
 * Verifies the counted log once more, on nobody's word, while the board is quiet. It finds an
 * invalid ballot that the {@link OwnReplica} vouched for. Nothing waits for it, unless it has found
 * one. For the counter's thread alone.
 */
public final class Recheck {
  /** The board is quiet if its log grew by at most {@link #QUIET_ENTRIES} in this time. */
  private static final Duration WINDOW = Duration.ofSeconds(30);

  /** A hundred a second, which take about a fiftieth of a core to verify. */
  private static final int QUIET_ENTRIES = 3000;

  /** One after the other, these keep one core busy from one look at the board to the next. */
  private static final int RANGES_AT_A_LOOK = 4;

  /**
   * How much of which log has been verified.
   *
   * @param failed whether an invalid entry was found soon after that
   */
  record Mark(long size, Hash root, boolean failed) {
    private static final byte[] TITLE = "quorate/rechecked/1\n".getBytes(US_ASCII);

    static final Mark NOTHING = new Mark(0, Hash.of(new byte[Hash.SIZE]), false);

    byte[] encode() {
      return new ByteWriter().raw(TITLE).u64(size).raw(root.bytes()).flag(failed).bytes();
    }

    static Mark decode(byte[] bytes) {
      return ByteReader.whole(
          bytes,
          in -> {
            Require.that(Arrays.equals(in.raw(TITLE.length), TITLE), "it is of another version");
            return new Mark(in.u64(), Hash.of(in.bytes32()), in.flag());
          });
    }
  }

  private final LocalCounting local;
  private final CounterFiles files;
  private final Clock clock;
  private final boolean skips;
  private final int rangeEntries;

  /** What an earlier run saved, until it is compared with the log. */
  private @Nullable Mark saved;

  private volatile Mark mark = Mark.NOTHING;
  private @Nullable CompletableFuture<Long> running;
  private @Nullable Instant windowBegan;
  private long sizeAtWindow;
  private long quietUpTo;

  public Recheck(Authority self, LocalCounting local, CounterFiles files, Clock clock) {
    this.local = local;
    this.files = files;
    this.clock = clock;
    skips = self.definition().ownReplica(self.number()) > 0;
    rangeEntries = RangeRoom.of(self.parameters()).entries();
    saved = files.loadRechecked().orElse(null);
  }

  /** How many of so many counted entries may rest on its own replica's word. Any thread may ask. */
  long owed(long counted) {
    return skips ? Math.max(0, counted - mark.size) : 0;
  }

  /**
   * Takes the step that is due, and never waits for it.
   *
   * @return false while an earlier run's invalid entry is being verified again. The counter must
   *     then neither sign nor open, since its checkpoint may hold that entry
   * @throws Halt if an entry is invalid
   */
  boolean advance(CertifiedLog log, long counted) throws IOException {
    if (saved != null) {
      if (saved.size == 0
          || (saved.size <= log.size() && log.root(saved.size).equals(saved.root))) {
        mark = saved;
      }
      saved = null;
    }
    if (running != null && running.isDone()) {
      CompletableFuture<Long> done = running;
      running = null;
      take(done, log);
    }
    watch(log.size());
    long goal = mark.failed ? log.size() : Math.min(counted, quietUpTo);
    if (skips && running == null && mark.size < goal) {
      running = CompletableFuture.completedFuture(mark.size);
      for (int i = 0; i < RANGES_AT_A_LOOK; i++) {
        running = running.thenCompose(from -> verifyRange(log, from, goal));
      }
    }
    return !mark.failed || mark.size >= goal;
  }

  /** A quiet window lets it verify up to that window's end, until the log grows quickly again. */
  private void watch(long logSize) {
    Instant now = clock.instant();
    if (windowBegan == null || logSize - sizeAtWindow > QUIET_ENTRIES) {
      quietUpTo = 0;
    } else if (Duration.between(windowBegan, now).abs().compareTo(WINDOW) >= 0) {
      quietUpTo = logSize;
    } else {
      return;
    }
    windowBegan = now;
    sizeAtWindow = logSize;
  }

  private CompletableFuture<Long> verifyRange(CertifiedLog log, long from, long goal) {
    long to = Math.min(goal, (from / rangeEntries + 1) * rangeEntries);
    return from == to
        ? CompletableFuture.completedFuture(to)
        : local.countSkippingNothing(log, from, to).thenApply(_ -> to);
  }

  /** Entries that could not be read are tried again at the next look. */
  private void take(CompletableFuture<Long> done, CertifiedLog log) throws IOException {
    if (!done.isCompletedExceptionally()) {
      // Any saved failure lay in these ranges, so it was this machine's fault.
      mark = new Mark(done.resultNow(), log.root(done.resultNow()), false);
      files.saveRechecked(mark);
    } else if (Futures.cause(done.exceptionNow()) instanceof Halt halt) {
      files.saveRechecked(new Mark(mark.size, mark.root, true));
      throw halt;
    }
  }
}
