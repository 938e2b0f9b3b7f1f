package org.quorate.client.casting;

import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.quorate.client.casting.ClientTotals.Event;
import org.quorate.client.casting.ReplyQueue.Letter;
import org.quorate.client.reading.Endpoints;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.Ballot;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.Slot;

/** Takes a finished ballot to the board: through its sealer if that works, and else directly. */
final class Posting {
  /** One member in so many checks that her sealer's replica shows the same log as another. */
  private static final int COMPARES_HEADS = 32;

  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(3);

  private final Manifest manifest;
  private final Network network;
  private final BoardClient board;
  private final ClientTotals counters;

  /** The ballot that its sealer will carry, once. */
  private final AtomicReference<Attempt.Made> relayable = new AtomicReference<>();

  private volatile CompletableFuture<?> comparison = CompletableFuture.completedFuture(true);

  Posting(Manifest manifest, Network network, BoardClient board, ClientTotals counters) {
    this.manifest = manifest;
    this.network = network;
    this.board = board;
    this.counters = counters;
  }

  void mayRelay(Attempt.Made made) {
    relayable.set(made);
  }

  /** Completes when no comparison of heads is in flight. */
  CompletableFuture<?> compared() {
    return comparison;
  }

  /** Blocks until the verdict is final. */
  Verdict post(int member, byte[] ballot, int replica) throws InterruptedException {
    Optional<Verdict> verdict = earlier(member, ballot, replica);
    if (verdict.isEmpty()) {
      verdict = throughSealer(member, ballot);
    }
    return verdict.isPresent() ? verdict.get() : board.post(member, ballot, replica);
  }

  /**
   * In version 1 all of a member's ballots have the same standby masks, so a second one would show
   * how it differs from the first. She may have voted elsewhere since this one was begun.
   */
  Optional<Verdict> earlier(int member, byte[] ballot, int replica) throws InterruptedException {
    if (manifest.definition().version() > 1 || !hasStandby(ballot)) {
      return Optional.empty();
    }
    return board
        .lookUp(member, replica)
        .map(
            found ->
                found instanceof Verdict.AlreadyVoted logged
                        && Arrays.equals(logged.ballot(), ballot)
                    ? new Verdict.Receipt(logged.position(), ballot, logged.proof())
                    : found);
  }

  private boolean hasStandby(byte[] ballot) {
    try {
      return !Ballot.decode(manifest.parameters(), ballot).slots().stream().allMatch(Slot::isFresh);
    } catch (IllegalArgumentException noBallot) {
      return false;
    }
  }

  private Optional<Verdict> throughSealer(int member, byte[] ballot) throws InterruptedException {
    Attempt.Made made = relayable.getAndSet(null);
    if (made == null || !Arrays.equals(made.ballot(), ballot)) {
      return Optional.empty();
    }
    long wait = SessionTiming.forRelayedPost(made.hello());
    ReplyQueue<Response> mail = new ReplyQueue<>();
    mail.expect(
        0, network.send(made.sealer(), Request.post("/ballots", ballot), Duration.ofNanos(wait)));
    Letter<Response> letter = mail.next(System.nanoTime() + wait);
    Response reply = letter == null ? null : letter.value();
    Optional<Verdict> proven =
        reply == null ? Optional.empty() : board.proven(member, ballot, reply);
    if (proven.isEmpty()) {
      counters.count(Event.DIRECT_POSTS);
    } else if (ThreadLocalRandom.current().nextInt(COMPARES_HEADS) == 0) {
      compareHeads(member);
    }
    return proven;
  }

  private void compareHeads(int member) {
    var worker = Endpoints.worker(manifest.definition(), board.anyReplica(), member);
    comparison =
        network
            .send(worker, Request.get("/checkpoint"), HEAD_TIMEOUT)
            .thenAcceptAsync(
                head -> board.forks().saw(board.policy().verify(head.body())),
                Thread::startVirtualThread)
            .handle((_, _) -> true);
  }
}
