package org.quorate.lab.drill.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.AttemptRecord.Kind;
import org.quorate.lab.drill.history.AttemptRecord.Outcome;
import org.quorate.lab.drill.history.SeenHead;
import org.quorate.lab.drill.history.Spent;
import org.quorate.lab.drill.lean.ClaimedReceipt;
import org.quorate.lab.drill.workload.Arrival;
import org.quorate.tlog.Policy;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.TreeHead;
import org.quorate.voter.visit.Verdict;
import org.slf4j.LoggerFactory;

/** Writes down how each attempt ends, exactly once. Safe to use from any thread. */
final class HistoryRecorder {
  /** The first this many receipts are kept, and about as many again from the whole run. */
  private static final int KEPT_RECEIPTS = 200;

  /** A failing client would otherwise fill the terminal. */
  private static final int MAX_LOGGED_FAILURES = 5;

  private final Policy policy;
  private final LoadClock clock;
  private final long keepEvery;
  private final Set<Pending> pending = ConcurrentHashMap.newKeySet();
  private final Queue<AttemptRecord> ended = new ConcurrentLinkedQueue<>();
  private final Set<SeenHead> heads = ConcurrentHashMap.newKeySet();
  private final Map<Long, String> receipts = new ConcurrentHashMap<>();
  private final AtomicLong receiptCount = new AtomicLong();
  private final AtomicLong failures = new AtomicLong();
  private final AtomicLong waiting = new AtomicLong();
  private volatile int lastEndedMs;

  HistoryRecorder(Policy policy, LoadClock clock, long expectedAttempts) {
    this.policy = policy;
    this.clock = clock;
    this.keepEvery = Math.max(1, expectedAttempts / KEPT_RECEIPTS);
  }

  /** An attempt that has begun. */
  final class Pending {
    private final Arrival arrival;
    private final Kind kind;
    private final String answers;
    private final @Nullable RequestLog requests;

    private Pending(Arrival arrival, Kind kind, String answers, @Nullable RequestLog requests) {
      this.requests = requests;
      this.arrival = arrival;
      this.kind = kind;
      this.answers = answers;
    }

    /** Ends with the client's verdict, or as a lost voter if the client fails. */
    CompletableFuture<Void> endWith(CompletableFuture<Verdict> verdict) {
      return verdict.thenAccept(this::end).exceptionally(this::fail);
    }

    private void end(Verdict verdict) {
      switch (verdict) {
        case Verdict.Receipt receipt -> {
          keep(receipt);
          end(Outcome.RECEIPT, receipt.position());
        }
        case Verdict.AlreadyVoted _ -> end(Outcome.ALREADY_VOTED, null);
        case Verdict.Revoked _ -> end(Outcome.REVOKED, null);
        case Verdict.Closed _ -> end(Outcome.CLOSED, null);
        case Verdict.Invalid _ -> end(Outcome.INVALID, null);
      }
    }

    void end(Outcome outcome, @Nullable Long position) {
      if (pending.remove(this)) {
        int now = clock.millis();
        int arrivedMs = (int) (arrival.atMicros() / 1000);
        int castMs = (int) (arrival.castMicros() / 1000);
        Spent spent = requests == null || kind != Kind.FIRST ? null : requests.between(castMs, now);
        ended.add(
            new AttemptRecord(
                arrival.member(), kind, answers, arrivedMs, castMs, now, outcome, position, spent));
        lastEndedMs = now;
        waiting.decrementAndGet();
      }
    }

    private @Nullable Void fail(Throwable failure) {
      if (pending.contains(this) && failures.incrementAndGet() <= MAX_LOGGED_FAILURES) {
        LoggerFactory.getLogger(HistoryRecorder.class)
            .error("the client failed member {}", arrival.member(), Futures.cause(failure));
      }
      end(Outcome.NONE, null);
      return null;
    }
  }

  Pending begin(Arrival arrival, Kind kind, String answers, @Nullable RequestLog requests) {
    Pending attempt = new Pending(arrival, kind, answers, requests);
    waiting.incrementAndGet();
    pending.add(attempt);
    return attempt;
  }

  private void keep(Verdict.Receipt receipt) {
    TreeHead head = ClaimedReceipt.read(receipt.proof()).head();
    heads.add(new SeenHead(head.size(), head.root().base64()));
    long count = receiptCount.incrementAndGet();
    if (count <= KEPT_RECEIPTS || count % keepEvery == 0) {
      var _ = Receipt.verify(receipt.proof(), receipt.ballot(), policy);
      receipts.put(receipt.position(), new String(receipt.proof(), UTF_8));
    }
  }

  long waiting() {
    return waiting.get();
  }

  long receiptCount() {
    return receiptCount.get();
  }

  /** The earliest Cast of an attempt that has not ended. */
  long earliestCastMs() {
    return pending.stream()
        .mapToLong(attempt -> attempt.arrival.castMicros() / 1000)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  int lastEndedMs() {
    return lastEndedMs;
  }

  /** The history. Whoever is still waiting counts as lost. */
  List<AttemptRecord> finish() {
    pending.forEach(attempt -> attempt.end(Outcome.NONE, null));
    return new ArrayList<>(ended);
  }

  Set<SeenHead> heads() {
    return Set.copyOf(heads);
  }

  Map<Long, String> receipts() {
    return Map.copyOf(receipts);
  }
}
