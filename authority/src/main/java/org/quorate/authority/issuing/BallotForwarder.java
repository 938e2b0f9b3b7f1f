package org.quorate.authority.issuing;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.line.BodyRoom;
import org.quorate.authority.line.CarriedPosts;
import org.quorate.authority.line.Rounds.Lane;
import org.quorate.base.Futures;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.scheme.BallotScheme;

/**
 * Takes members' ballots to the board. Each seal that this server gave buys one post at once, while
 * there is room. Any other ballot is verified first, so that nobody can spend the server's standing
 * with the replicas on junk. Thread-safe.
 */
final class BallotForwarder {
  static final Response NOT_VALID =
      Response.text(421, "this server finds that ballot invalid; ask a replica");

  private static final Response NOT_CARRIED =
      Response.text(421, "this server does not carry that ballot; ask a replica");

  private final BallotScheme scheme;
  private final BallotVerifier verifier;
  private final BoardRelay board;
  private final NotCastProofs notCast;
  private final WorkLoop work;
  private final FrontDoor door;
  private final RecentSeals seals;
  private final UnfinishedMembers unfinished;
  private final RateLimit forgeries;
  private final LongSupplier uptime;
  private final CarriedPosts<Job.Carried> carried;
  private final Semaphore sealedPosts;

  BallotForwarder(
      Authority self,
      BoardRelay board,
      NotCastProofs notCast,
      WorkLoop work,
      FrontDoor door,
      RecentSeals seals,
      UnfinishedMembers unfinished,
      RateLimit forgeries,
      int cores,
      BodyRoom room,
      LongSupplier uptime) {
    this.board = board;
    this.notCast = notCast;
    this.work = work;
    this.door = door;
    this.seals = seals;
    this.unfinished = unfinished;
    this.forgeries = forgeries;
    this.uptime = uptime;
    scheme = BallotScheme.of(self.manifest());
    verifier = scheme.verifier(self.election());
    carried = new CarriedPosts<>(cores, room.carriedPosts());
    sealedPosts = new Semaphore(room.sealedPosts());
  }

  /** It may run on an event loop. */
  void take(Request http, HeldRequest waiting) {
    Ballot ballot = scheme.decode(http.body());
    unfinished.post(ballot.member(), waiting);
    if (sealedPosts.tryAcquire()) {
      if (seals.spend(ballot.seal())) {
        postSealed(ballot.member(), http.body(), waiting);
        return;
      }
      sealedPosts.release();
    }
    long connection = http.caller().connection();
    Lane lane = forgeries.isEmpty(connection) ? Lane.SUSPECT : Lane.CARRIED;
    if (!work.add(lane, new Job.Carried(ballot.member(), http.body(), connection, waiting))) {
      waiting.answer(NOT_CARRIED);
    }
  }

  private void postSealed(int member, byte[] ballot, HeldRequest waiting) {
    long since = uptime.getAsLong();
    door.posting(since);
    Futures.then(
        post(member, ballot, waiting),
        (reply, _) -> {
          sealedPosts.release();
          door.posted(since, reply != null);
        });
  }

  /** Verifies a round's ballots of other sealers, and carries the valid ones. */
  void verify(List<Job.Carried> posts) {
    if (posts.isEmpty()) {
      return;
    }
    try {
      var verdicts = verifier.verify(posts.stream().map(Job.Carried::ballot).toList());
      for (int i = 0; i < posts.size(); i++) {
        Job.Carried post = posts.get(i);
        if (verdicts.get(i).ok()) {
          keep(post).ifPresent(displaced -> displaced.waiting().answer(NOT_CARRIED));
          post.waiting().whenOver(() -> forget(post));
        } else {
          forgeries.charge(post.connection());
          post.waiting().answer(NOT_VALID);
        }
      }
    } catch (RuntimeException damagedRoll) {
      posts.forEach(post -> post.waiting().reply.completeExceptionally(damagedRoll));
    }
    sendCarried();
  }

  /** Call it at every tick. */
  void sendCarried() {
    long now = uptime.getAsLong();
    for (Job.Carried post : takeDue(door.isBoardStalled(), now)) {
      var _ = post(post.member(), post.ballot(), post.waiting());
    }
  }

  private synchronized Optional<Job.Carried> keep(Job.Carried post) {
    return carried.add(post.member(), post);
  }

  private synchronized void forget(Job.Carried post) {
    carried.remove(post.member(), post);
  }

  private synchronized List<Job.Carried> takeDue(boolean boardIsStalled, long now) {
    return carried.takeDue(boardIsStalled, now);
  }

  /** Gives the board's verdict, which is cancelled if her request ends first. */
  private CompletableFuture<Response> post(int member, byte[] ballot, HeldRequest waiting) {
    CompletableFuture<Response> verdict = board.poster().apply(member, ballot);
    Futures.then(
        verdict.thenCompose(reply -> notCast.prove(member, reply)),
        (reply, _) -> waiting.answer(reply == null ? CastingSteps.FULL : reply.thenClose()));
    waiting.whenOver(() -> verdict.cancel(false));
    return verdict;
  }
}
