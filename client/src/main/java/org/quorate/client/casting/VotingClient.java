package org.quorate.client.casting;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.quorate.base.Futures;
import org.quorate.group.Entropy;
import org.quorate.net.Network;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Manifest;
import org.quorate.tlog.ForkEvidence;

/**
 * The members' side of an election, for one member or for thousands at once.
 *
 * <p>No method blocks unless it says so, and no voter gives up by herself: her future completes
 * with a proven outcome, or is cancelled, which stops her. Each runs on her own virtual thread. A
 * new client is a booth, whose voters share connections, CPU, verified heads and measures of load.
 * {@link #atHome} gives a member her own.
 */
public final class VotingClient implements AutoCloseable {
  private final ClientParts parts;
  private final Set<CompletableFuture<?>> running;
  private final AtomicBoolean closed;

  /**
   * Starts a client. The caller closes the network.
   *
   * @param manifest already checked against the election id that the member trusts
   * @param threads for curve arithmetic
   */
  public VotingClient(Manifest manifest, Network network, int threads) {
    this(manifest, network, threads, Entropy.secure());
  }

  /**
   * For recording a transcript: draws the voters' choices, once at each commit, from a thread-safe
   * generator. Whoever knows its output and a ballot's casting messages can read the answers.
   */
  public VotingClient(Manifest manifest, Network network, int threads, RandomGenerator choices) {
    this(
        ClientParts.ofBooth(manifest, network, new VoterArithmetic(manifest, threads, choices)),
        ConcurrentHashMap.newKeySet(),
        new AtomicBoolean());
  }

  private VotingClient(ClientParts parts, Set<CompletableFuture<?>> running, AtomicBoolean closed) {
    this.parts = parts;
    this.running = running;
    this.closed = closed;
  }

  /** This same client, with its voters' requests going through other connections. */
  public VotingClient over(Network other) {
    return new VotingClient(parts.over(other), running, closed);
  }

  /** As {@link #atHome(Network, Route, Duration)}, through her sealer and on a quick link. */
  public VotingClient atHome(Network own) {
    return atHome(own, Route.RELAY, Duration.ZERO);
  }

  /**
   * A client for one member on her own device, which sends what the voting page sends. It is cheap
   * to make. It shares this client's arithmetic and totals, and no connection or measure of load.
   *
   * @param roundTrip what she knows of her link beforehand
   */
  public VotingClient atHome(Network own, Route route, Duration roundTrip) {
    long known = Math.min(roundTrip.toNanos(), SessionTiming.LONGEST_ROUND_TRIP);
    VoterSetting home = new VoterSetting(true, route == Route.RELAY, known);
    return new VotingClient(parts.apart(own, home), running, closed);
  }

  /** A member arrives. Her session opens and her masks are gathered while she reads. */
  public Visit arrive(Credential credential, Observer observer) {
    Intent intent = new Intent();
    return new Visit(
        intent,
        this::checked,
        make(credential, intent, observer),
        ballot -> start(() -> postFirst(credential.member(), ballot, anyReplica())));
  }

  /**
   * Makes one ballot and posts it, starting at the preferred replica (from 1) unless this client's
   * other voters have crowded it.
   */
  public CompletableFuture<Verdict> vote(Credential credential, boolean[] answers, int replica) {
    return vote(credential, answers, replica, SaveHook.NONE);
  }

  /** Makes one ballot, has it saved, and posts those same bytes until the verdict is final. */
  public CompletableFuture<Verdict> vote(
      Credential credential, boolean[] answers, int replica, SaveHook save) {
    checkReplica(replica);
    Intent intent = Intent.toCast(checked(answers));
    return start(
        () ->
            switch (new BallotMaker(parts, credential, intent, Observer.NONE, _ -> {}).make()) {
              case Prepared.Refused(Verdict verdict) -> verdict;
              case Prepared.Ballot(byte[] ballot) -> {
                Futures.await(save.save(ballot.clone()));
                yield postFirst(credential.member(), ballot, replica);
              }
            });
  }

  /** Makes a ballot without posting it. The board is asked about her only if authorities fail. */
  public CompletableFuture<Prepared> prepare(Credential credential, boolean[] answers) {
    return make(credential, Intent.toCast(checked(answers)), Observer.NONE);
  }

  /** Posts these bytes, which may be anything, until the verdict is final. */
  public CompletableFuture<Verdict> post(int member, byte[] ballot, int replica) {
    checkReplica(replica);
    return start(() -> parts.posting().post(member, ballot, replica));
  }

  /** For drills: as {@link #post}, by a member who never reads the first reply. */
  public CompletableFuture<Verdict> postLosingFirstReply(int member, byte[] ballot, int replica) {
    checkReplica(replica);
    return start(
        () -> {
          Optional<Verdict> earlier = parts.posting().earlier(member, ballot, replica);
          if (earlier.isPresent()) {
            return earlier.get();
          }
          parts.board().postUnheard(member, ballot, replica);
          return parts.board().post(member, ballot, replica);
        });
  }

  /** For drills: opens a session, takes masks, commits half of the time, and walks away. */
  public CompletableFuture<Void> abandon(Credential credential) {
    Intent intent = new Intent();
    if (ThreadLocalRandom.current().nextBoolean()) {
      intent.review(parts.manifest().parameters().layout().unmarked());
    }
    CompletableFuture<Prepared> made =
        make(credential, intent, _ -> intent.awaited().complete(true));
    return CompletableFuture.anyOf(made, intent.awaited()).thenRun(() -> made.cancel(false));
  }

  /** Completes when this client at home has no request left that could follow a receipt. */
  public CompletableFuture<?> quiet() {
    return parts.posting().compared();
  }

  /** Already voted, or closed; empty when f + 1 replicas have no ballot of hers and are open. */
  public CompletableFuture<Optional<Verdict>> lookUp(int member, int replica) {
    checkReplica(replica);
    return start(() -> parts.board().lookUp(member, replica));
  }

  /** A replica chosen at random, for a member who prefers none. */
  public int anyReplica() {
    return parts.board().anyReplica();
  }

  /** Totals of opens, restarts, standby slots, hedges and the like, by name. */
  public Map<String, Long> counters() {
    return parts.counters().snapshot();
  }

  /** Conflicting certified heads found so far among those that this client has been shown. */
  public List<ForkEvidence> forks() {
    return parts.board().forks().evidence();
  }

  /** Blocks for a few seconds at most, to compare her head with every replica's; see forks. */
  public void compareHeads() throws IOException {
    parts.board().forks().compareWithAllReplicas();
  }

  /** Cancels every voter, those of {@link #over} views too. */
  @Override
  public void close() {
    closed.set(true);
    running.forEach(voter -> voter.cancel(false));
    parts.board().forks().close();
    parts.curve().close();
  }

  private CompletableFuture<Prepared> make(
      Credential credential, Intent intent, Observer observer) {
    CompletableFuture<Prepared> result = new CompletableFuture<>();
    Consumer<Verdict> onVoted = earlier -> result.complete(new Prepared.Refused(earlier));
    return start(
        result, () -> new BallotMaker(parts, credential, intent, observer, onVoted).make());
  }

  private Verdict postFirst(int member, byte[] ballot, int preferred) throws InterruptedException {
    long began = System.nanoTime();
    Verdict verdict = parts.posting().post(member, ballot, parts.board().firstChoice(preferred));
    parts.counters().time(ClientTotals.Event.POST_US, began);
    return verdict;
  }

  private boolean[] checked(boolean[] answers) {
    return parts.manifest().parameters().layout().check(answers.clone());
  }

  private void checkReplica(int replica) {
    int replicas = parts.manifest().definition().replicas().size();
    if (replica < 1 || replica > replicas) {
      throw new IllegalArgumentException("replicas are numbered from 1 to " + replicas);
    }
  }

  private <T> CompletableFuture<T> start(Callable<T> voter) {
    return start(new CompletableFuture<>(), voter);
  }

  /** Runs a voter on her own thread, which stops if anything else completes her result. */
  // The callback only cleans up, and futures are told apart by identity.
  @SuppressWarnings({"FutureReturnValueIgnored", "UndefinedEquals"})
  private <T> CompletableFuture<T> start(CompletableFuture<T> result, Callable<T> voter) {
    running.add(result);
    Thread thread =
        Thread.ofVirtual()
            .start(
                () -> {
                  try {
                    result.complete(voter.call());
                  } catch (Throwable failure) {
                    result.completeExceptionally(failure);
                  }
                });
    result.whenComplete(
        (_, _) -> {
          running.remove(result);
          if (!thread.equals(Thread.currentThread())) {
            thread.interrupt();
          }
        });
    if (closed.get()) {
      result.cancel(false);
    }
    return result;
  }
}
