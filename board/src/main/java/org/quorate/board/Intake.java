package org.quorate.board;

import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quorate.board.Admission.Candidate;
import org.quorate.board.Admission.Verdict;
import org.quorate.reader.Proven;
import org.quorate.sequencer.Item;
import org.quorate.wire.Batcher;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/** Takes entries from the public, and answers each with a receipt or a refusal. */
final class Intake implements AutoCloseable {
  /** Never reached: the spreader's room is the tighter bound. */
  private static final int QUEUE = 4096;

  /** Connections past their allowance share this many verifications per {@link #SLOW_PERIOD}. */
  private static final int SLOW_QUEUE = 24;

  private static final Duration SLOW_PERIOD = Duration.ofMillis(100);
  private static final Duration RETRY = Duration.ofMillis(200);

  private final Replica replica;
  private final LogIndex log;
  private final Admission admission;
  private final Spreader spreader;
  private final Waiters waiters;
  private final Archive archive;
  private final Standing standing = new Standing();
  private final Batcher<Candidate, Verdict> main;
  private final Batcher<Candidate, Verdict> slow;
  private final Counter invalid;

  Intake(
      Replica replica,
      LogIndex log,
      Admission admission,
      Spreader spreader,
      Waiters waiters,
      Archive archive) {
    this.replica = replica;
    this.log = log;
    this.admission = admission;
    this.spreader = spreader;
    this.waiters = waiters;
    this.archive = archive;
    int perBatch = Batch.capacity(replica.manifest().parameters().maxBallotBytes());
    // More workers send less often each, so that certificates do not multiply with them.
    int workers = replica.peers().workerCount(replica.peers().self());
    Duration gather = replica.pace().multipliedBy(Math.ceilDiv(workers, 2));
    main = new Batcher<>("verify", replica.threads(), perBatch, QUEUE, gather, this::admit);
    slow =
        new Batcher<>(
            "verify-slowly",
            1,
            perBatch,
            Math.min(SLOW_QUEUE, perBatch - 1),
            SLOW_PERIOD,
            this::admit);
    invalid = replica.metrics().counter("quorate.entries.invalid", "Entries refused as invalid");
  }

  CompletableFuture<Response> post(Item.Kind expected, Request request) {
    Candidate candidate;
    try {
      candidate = Candidate.of(request.body());
      if (candidate.item().kind() != expected) {
        throw new IllegalArgumentException("this route takes another kind of entry");
      }
      if (expected == Item.Kind.BALLOT) {
        replica.member(candidate.item().key());
      }
    } catch (IllegalArgumentException e) {
      return refuse(Verdict.invalid(String.valueOf(e.getMessage())));
    }
    Item item = candidate.item();
    if (log.decided(item) || spreader.carries(item)) {
      return outcome(item);
    }
    if (!spreader.hasRoom(main.size())) {
      return Response.busy(RETRY, "this replica has more ballots than are being ordered").now();
    }
    return verify(candidate, standing.of(request.caller().connection()))
        .thenCompose(verdict -> verdict.admitted() ? outcome(item) : refuse(verdict));
  }

  /** What the board holds for a member. */
  CompletableFuture<Response> member(int member) {
    return log.decidedAt(member) == LogIndex.UNDECIDED
        ? Response.text(404, "this member has not voted").now()
        : waiters
            .await(() -> log.decidedAt(member))
            .thenCompose(position -> prove(position == log.closePosition() ? 410 : 200, position));
  }

  CompletableFuture<Response> closeEntry() {
    return log.closePosition() == LogIndex.UNDECIDED
        ? Response.text(404, "the board is open").now()
        : waiters.await(log::closePosition).thenCompose(position -> prove(200, position));
  }

  private CompletableFuture<Verdict> verify(Candidate candidate, Standing.Account account) {
    CompletableFuture<Verdict> verdict =
        account.enter()
            ? main.submit(candidate).whenComplete((_, _) -> account.leave())
            : slow.submit(candidate);
    return verdict.thenApply(
        judged -> {
          account.judged(judged.admitted());
          return judged;
        });
  }

  /** Ballots go off together. Anything else goes alone, as peers may not be ready to admit it. */
  private List<Verdict> admit(List<Candidate> candidates) {
    List<Verdict> verdicts = admission.judge(candidates);
    List<Candidate> admitted =
        IntStream.range(0, candidates.size())
            .filter(i -> verdicts.get(i).admitted())
            .mapToObj(candidates::get)
            .toList();
    spreader.spread(admitted.stream().filter(Intake::isBallot).toList());
    admitted.stream()
        .filter(other -> !isBallot(other))
        .forEach(other -> spreader.spread(List.of(other)));
    return verdicts;
  }

  private static boolean isBallot(Candidate candidate) {
    return candidate.item().kind() == Item.Kind.BALLOT;
  }

  private CompletableFuture<Response> refuse(Verdict verdict) {
    if (verdict.kind() == Verdict.Kind.EARLY) {
      return Response.text(409, verdict.cause()).now();
    }
    invalid.increment();
    return Response.text(422, verdict.cause()).now();
  }

  private CompletableFuture<Response> outcome(Item item) {
    return waiters.await(() -> log.decidedAt(item)).thenCompose(position -> answer(item, position));
  }

  private CompletableFuture<Response> answer(Item item, long position) {
    if (log.holds(position, item)) {
      return new Response(200, Response.TEXT, receipt(position), Map.of()).now();
    }
    return switch (item.kind()) {
      case BALLOT -> prove(position == log.closePosition() ? 410 : 409, position);
      default -> Response.text(409, log.fit(item).cause()).now();
    };
  }

  private CompletableFuture<Response> prove(int status, long position) {
    return archive
        .entry(position)
        .thenApply(entry -> Response.bytes(status, new Proven(entry, receipt(position)).encode()));
  }

  private byte[] receipt(long position) {
    return Objects.requireNonNull(log.receipt(position));
  }

  @Override
  public void close() {
    main.close();
    slow.close();
  }
}
