package org.quorate.client.casting;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.client.casting.ClientTotals.Event;
import org.quorate.client.casting.HedgedRequest.Ruling;
import org.quorate.client.reading.WorkerChoice;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.Manifest;
import org.quorate.tlog.Policy;

/** What a member asks of the board. Every call blocks her own thread. */
record BoardClient(
    Manifest manifest,
    Policy policy,
    Network network,
    ForkWatch forks,
    WorkerChoice workers,
    RetryBudget retries,
    ClientTotals counters) {

  /** Checks a replica's table entries; gives the clear slots, or empty if a path is wrong. */
  @FunctionalInterface
  interface StandbyCheck {
    Optional<List<Integer>> take(byte[] proofs) throws InterruptedException;
  }

  /** A board of which nothing is known yet. It is cheap to make. */
  BoardClient(
      Manifest manifest, Policy policy, Network network, ForkWatch forks, ClientTotals counters) {
    this(
        manifest,
        policy,
        network,
        forks,
        WorkerChoice.of(manifest.definition(), network),
        new RetryBudget(System::nanoTime),
        counters);
  }

  BoardClient over(Network other) {
    return new BoardClient(manifest, policy, other, forks, workers, retries, counters);
  }

  /** The preferred replica, unless this client finds it slow, or another much less loaded. */
  int firstChoice(int preferred) {
    int choice = workers.firstChoice(preferred);
    if (choice != preferred) {
      counters.count(Event.SPILLED_POSTS);
    }
    return choice;
  }

  /**
   * The verdict in a reply that somebody passed on, if the reply proves it by itself.
   *
   * @param ballot what was posted, or null if the reply is to a look-up
   */
  Optional<Verdict> proven(int member, byte @Nullable [] ballot, Response reply) {
    boolean revoked = reply.status() == 403;
    if (!revoked && reply.status() != 200 && (ballot == null || reply.status() != 409)) {
      return Optional.empty();
    }
    ReplyJudge judge = new ReplyJudge(manifest, policy, forks, member);
    try {
      if (revoked) {
        return Optional.of(judge.revoked(reply));
      }
      return Optional.of(ballot == null ? judge.herBallot(reply) : judge.logged(ballot, reply));
    } catch (IllegalArgumentException unproven) {
      return Optional.empty();
    }
  }

  Verdict post(int member, byte[] ballot, int replica) throws InterruptedException {
    ReplyJudge judge = new ReplyJudge(manifest, policy, forks, member);
    return hedged(member, replica, Request.post("/ballots", ballot))
        .settle(reply -> judge.onPost(ballot, reply));
  }

  /** Posts, and leaves the reply unread. */
  void postUnheard(int member, byte[] ballot, int replica) throws InterruptedException {
    hedged(member, replica, Request.post("/ballots", ballot)).tryOnce(Ruling.Final::new);
  }

  Optional<Verdict> lookUp(int member, int replica) throws InterruptedException {
    return hedged(member, replica, Request.get("/members/" + member))
        .settle(new ReplyJudge(manifest, policy, forks, member)::onLookUp);
  }

  /** A look-up that is empty too when the board does not answer soon. */
  Optional<Verdict> glance(int member) throws InterruptedException {
    return hedged(member, anyReplica(), Request.get("/members/" + member))
        .tryOnce(new ReplyJudge(manifest, policy, forks, member)::onLookUp)
        .orElse(Optional.empty());
  }

  List<Integer> standby(int member, Set<Integer> authorities, StandbyCheck check)
      throws InterruptedException {
    String list = authorities.stream().map(String::valueOf).collect(Collectors.joining(","));
    return hedged(member, anyReplica(), Request.get("/standby/" + member + "/" + list))
        .settle(
            reply -> {
              Optional<List<Integer>> clear =
                  reply.status() == 200 ? check.take(reply.body()) : Optional.empty();
              return clear.isPresent() ? new Ruling.Final<>(clear.get()) : new Ruling.Useless<>();
            });
  }

  int anyReplica() {
    return 1 + ThreadLocalRandom.current().nextInt(manifest.definition().replicas().size());
  }

  private HedgedRequest hedged(int member, int replica, Request request) {
    return new HedgedRequest(this, member, replica, request);
  }
}
