package org.quorate.replica.worker;

import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.quorate.base.Batcher;
import org.quorate.base.Malformed;
import org.quorate.base.Overloaded;
import org.quorate.base.Require;
import org.quorate.boardclient.orders.AmendmentGroup;
import org.quorate.boardclient.posting.BallotPoster;
import org.quorate.boardclient.posting.LookUps;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Entry;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.Item;
import org.quorate.replica.worker.Admission.Candidate;
import org.quorate.replica.worker.Admission.Verdict;

/** Takes entries from the public, and answers each with a receipt or a refusal. */
final class Intake implements AutoCloseable {

  /** Connections past their allowance share this many verifications per {@link #SLOW_PERIOD}. */
  private static final int SLOW_QUEUE = 24;

  private static final Duration SLOW_PERIOD = Duration.ofMillis(100);
  private static final Duration RETRY = Duration.ofMillis(200);

  /** Whoever looks something up can ask another replica, so she is not kept as a post is. */
  private static final Duration LOOK_UP = Duration.ofSeconds(2);

  /** Well within the two seconds for which an authority's server waits. */
  private static final Duration CONFIRM_EXTENSION = Duration.ofMillis(500);

  private final Replica replica;
  private final LogIndex log;

  private final VerifyQueue queue;
  private final BatchSender sender;
  private final List<Pin> authorities;
  private final EchoGuard echoGuard;
  private final CurrentAnswers current;
  private final Waiters waiters;
  private final WorkerStore store;
  private final ConnectionAllowance standing = new ConnectionAllowance();

  private final Batcher<Candidate, Verdict> slow;
  private final Batcher<List<Candidate>, Verdict> groups;
  private final Counter invalid;

  Intake(
      Replica replica,
      LogIndex log,
      Admission admission,
      VerifyQueue queue,
      BatchSender sender,
      Ordering ordering,
      Waiters waiters,
      WorkerStore store) {
    this.replica = replica;
    this.log = log;
    this.queue = queue;
    this.sender = sender;
    this.waiters = waiters;
    this.store = store;
    int perBatch = Batch.capacity(replica.manifest().parameters().maxBallotBytes());
    authorities =
        replica.manifest().definition().authorities().stream()
            .map(one -> Pin.of(one.pin()))
            .toList();
    echoGuard =
        new EchoGuard(
            replica.peers().self(),
            replica.peers().count(),
            replica.committee().faults(),
            authorities,
            System::nanoTime);
    current =
        new CurrentAnswers(
            LOOK_UP,
            () -> ordering.confirmedSize().thenCompose(size -> waiters.await(() -> size - 1)),
            () -> Response.ok(log.states().encode(replica.election().definition())));
    slow =
        new Batcher<>(
            "verify-slowly",
            1,
            perBatch,
            Math.min(SLOW_QUEUE, perBatch - 1),
            SLOW_PERIOD,
            admission::judge);
    groups =
        new Batcher<>(
            "verify-groups",
            1,
            1,
            SLOW_QUEUE,
            Duration.ZERO,
            some -> some.stream().map(group -> judgeGroup(admission, group)).toList());
    invalid = replica.metrics().counter("quorate.entries.invalid", "Entries refused as invalid");
  }

  CompletableFuture<Response> post(Item.Kind expected, Request request) {
    Candidate candidate;
    try {
      candidate = Candidate.of(request.body());
      if (candidate.item().kind() != expected) {
        throw new Malformed("this route takes another kind of entry");
      }
      if (expected == Item.Kind.BALLOT) {
        replica.member(candidate.item().key());
      }
    } catch (Malformed e) {
      return refuse(expected, Verdict.invalid(String.valueOf(e.getMessage())));
    }
    Item item = candidate.item();
    Pin caller = request.caller().pin();
    boolean isSealer = caller != null && authorities.contains(caller);
    ConnectionAllowance.Account account = standing.of(request.caller().connection(), isSealer);
    if (expected != Item.Kind.BALLOT || log.decided(item) || sender.carries(item)) {
      return take(candidate, account);
    }
    if (isSealer && queue.isBehind(System.nanoTime())) {
      return Response.busy(RETRY, "this replica's verifier is behind; another may have room").now();
    }
    Duration hold = echoGuard.hold(item, account.echoes, caller, sender.usualCertifyMs());
    return (hold.isZero() ? take(candidate, account) : takeAfter(hold, candidate, account))
        .thenApply(
            response -> {
              if (response.status() == 200) {
                echoGuard.decided(item, account.echoes);
              }
              return response;
            });
  }

  /** Takes an {@link AmendmentGroup}: all of it, or none. */
  CompletableFuture<Response> postGroup(Request request) {
    List<Candidate> group;
    try {
      group = AmendmentGroup.decode(request.body()).stream().map(Candidate::of).toList();
      Require.that(
          group.stream().allMatch(one -> one.item().kind() == Item.Kind.AMENDMENT)
              && group.stream().map(Candidate::item).distinct().count() == group.size(),
          "a group holds only amendments, and each of them once");
    } catch (Malformed e) {
      return refuse(Item.Kind.AMENDMENT, Verdict.invalid(String.valueOf(e.getMessage())));
    }
    return groups
        .submit(group)
        .thenCompose(
            verdict -> {
              if (!verdict.admitted()) {
                return refuse(Item.Kind.AMENDMENT, verdict);
              }
              return sender.hasRoom(Item.Kind.AMENDMENT, 0) && sender.sendInOrder(group)
                  ? outcomes(group)
                  : Response.busy(RETRY, "earlier entries are still on their way").now();
            });
  }

  /** It stops at the first that fails, so a stranger's group costs one signature check. */
  private Verdict judgeGroup(Admission admission, List<Candidate> group) {
    for (Candidate one : group) {
      if (!log.decided(one.item()) && !sender.carries(one.item())) {
        Verdict verdict = admission.screen(one);
        if (!verdict.admitted()) {
          return verdict;
        }
      }
    }
    return Verdict.ADMITTED;
  }

  private CompletableFuture<Response> outcomes(List<Candidate> group) {
    List<CompletableFuture<Response>> each =
        group.stream().map(one -> outcome(one.item())).toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> AmendmentGroup.answer(each.stream().map(CompletableFuture::resultNow).toList()));
  }

  private CompletableFuture<Response> takeAfter(
      Duration hold, Candidate candidate, ConnectionAllowance.Account account) {
    return waiters
        .awaitAtMost(hold, () -> log.decidedAt(candidate.item()))
        .thenCompose(_ -> take(candidate, account));
  }

  private CompletableFuture<Response> take(
      Candidate candidate, ConnectionAllowance.Account account) {
    Item item = candidate.item();
    if (log.decided(item) || sender.carries(item)) {
      return outcome(item);
    }
    if (!sender.hasRoom(item.kind(), queue.ownWaiting())) {
      return Response.busy(RETRY, "this replica has more ballots than are being ordered").now();
    }
    return verify(candidate, account)
        .thenCompose(verdict -> verdict.admitted() ? outcome(item) : refuse(item.kind(), verdict));
  }

  void committed(Feed.Batch batch) {
    echoGuard.committed(batch);
  }

  /** What the board holds for a member. */
  CompletableFuture<Response> member(int member) {
    return log.decidedAt(member) == LogIndex.UNDECIDED
        ? whenCurrent(() -> hint(member))
        : hint(member);
  }

  /** Which of the listed members have a ballot or a revocation here. It may be stale. */
  CompletableFuture<Response> hints(Request request) {
    List<Integer> decided =
        LookUps.decode(request.body()).stream()
            .filter(member -> log.hasEntryFor(replica.member(member)))
            .toList();
    return Response.ok(LookUps.encode(decided)).now();
  }

  /** What this worker holds for a member. Its "not voted" may be stale. */
  CompletableFuture<Response> hint(int member) {
    return log.decidedAt(member) == LogIndex.UNDECIDED
        ? Response.text(404, "this member has not voted").now()
        : current.inTime(
            waiters
                .await(() -> log.decidedAt(member))
                .thenCompose(position -> proveForMember(200, position)));
  }

  CompletableFuture<Response> closeEntry() {
    return log.closePosition() == LogIndex.UNDECIDED
        ? whenCurrent(this::ownCloseEntry)
        : current.inTime(ownCloseEntry());
  }

  private CompletableFuture<Response> ownCloseEntry() {
    return log.closePosition() == LogIndex.UNDECIDED
        ? Response.text(404, "the board is open").now()
        : waiters.await(log::closePosition).thenCompose(position -> prove(200, position));
  }

  private CompletableFuture<Response> whenCurrent(Supplier<CompletableFuture<Response>> answer) {
    return current.small(answer);
  }

  /** A stale answer could let a registrar hand out a spare twice. */
  CompletableFuture<Response> credentialStates() {
    return current.large();
  }

  /** Its "not activated" may be stale. */
  CompletableFuture<Response> activation(int spare) {
    long position = log.activationOf(spare);
    return position == LogIndex.UNDECIDED
        ? Response.text(404, "this spare has not been activated").now()
        : current.inTime(waiters.await(() -> position).thenCompose(covered -> prove(200, covered)));
  }

  /**
   * One that may not be the latest has 203. It is not withheld, since in an outage its reader would
   * fall back on the first deadline.
   */
  CompletableFuture<Response> latestExtension() {
    if (log.extensionPosition() == LogIndex.UNDECIDED) {
      return whenCurrent(() -> ownExtension(200));
    }
    if (log.closePosition() != LogIndex.UNDECIDED) {
      return current.inTime(ownExtension(200));
    }
    return current.inTime(
        whenCurrent(() -> ownExtension(200))
            .completeOnTimeout(
                Response.busy(RETRY), CONFIRM_EXTENSION.toMillis(), TimeUnit.MILLISECONDS)
            .thenCompose(reply -> reply.status() == 200 ? reply.now() : ownExtension(203)));
  }

  private CompletableFuture<Response> ownExtension(int status) {
    long position = log.extensionPosition();
    return position == LogIndex.UNDECIDED
        ? Response.text(404, "the deadline has not been moved").now()
        : waiters.await(() -> position).thenCompose(covered -> prove(status, covered));
  }

  /**
   * What passes the slow lane is remembered as valid, so the main queue does not verify it again.
   */
  private CompletableFuture<Verdict> verify(
      Candidate candidate, ConnectionAllowance.Account account) {
    CompletableFuture<Verdict> verdict =
        account.enter()
            ? queue.submitOwn(candidate).whenComplete((_, _) -> account.leave())
            : slow.submit(candidate)
                .thenCompose(
                    first ->
                        first.admitted()
                            ? queue.submitOwn(candidate)
                            : CompletableFuture.completedFuture(first));
    return verdict.thenApply(
        judged -> {
          account.judged(judged);
          return judged;
        });
  }

  private CompletableFuture<Response> refuse(Item.Kind kind, Verdict verdict) {

    if (verdict.kind() == Verdict.Kind.EARLY) {
      boolean tryAgain = kind == Item.Kind.BALLOT || kind == Item.Kind.AMENDMENT;
      return (tryAgain
              ? Response.busy(RETRY, verdict.cause())
              : Response.text(409, verdict.cause()))
          .withHeader(BallotPoster.EARLY, "1")
          .now();
    }
    invalid.increment();
    return Response.text(422, verdict.cause()).now();
  }

  private CompletableFuture<Response> outcome(Item item) {
    CompletableFuture<Long> covered = waiters.await(() -> log.decidedAt(item));
    sender.ifGivenBack(
        item, () -> covered.completeExceptionally(new Overloaded("the way to the other replicas")));
    return covered.thenCompose(position -> answer(item, position));
  }

  private CompletableFuture<Response> answer(Item item, long position) {
    if (log.holds(position, item)) {
      return new Response(200, Response.TEXT, receipt(position), Map.of()).now();
    }
    return switch (item.kind()) {
      case BALLOT -> proveForMember(409, position);
      default -> Response.text(log.isOverLimit(item) ? 403 : 409, log.fit(item).cause()).now();
    };
  }

  /** The entry that decides a member's vote: her ballot, her revocation or the close. */
  private CompletableFuture<Response> proveForMember(int statusOfBallot, long position) {
    return prove(
        position,
        entry ->
            switch (Entry.kind(entry)) {
              case CLOSE -> 410;
              case AMENDMENT -> 403;
              default -> statusOfBallot;
            });
  }

  private CompletableFuture<Response> prove(int status, long position) {
    return prove(position, _ -> status);
  }

  private CompletableFuture<Response> prove(long position, ToIntFunction<byte[]> status) {
    return store
        .entry(position)
        .thenApply(
            entry ->
                Response.bytes(
                    status.applyAsInt(entry), new Proven(entry, receipt(position)).encode()));
  }

  private byte[] receipt(long position) {
    return Objects.requireNonNull(log.receipt(position));
  }

  @Override
  public void close() {
    current.close();
    slow.close();
    groups.close();
  }
}
