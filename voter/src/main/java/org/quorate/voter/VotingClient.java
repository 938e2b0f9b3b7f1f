package org.quorate.voter;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import org.quorate.group.Entropy;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Manifest;
import org.quorate.tlog.ForkEvidence;
import org.quorate.wire.Network;

/**
 * The members' side of an election, for one member or for thousands at once.
 *
 * <p>No method blocks unless it says so, and no voter gives up by herself: her future completes
 * with a proven outcome, or is cancelled, which stops her. Each runs on her own virtual thread.
 * Voters share connections, CPU, verified heads and measures of load, but never what they saw of an
 * authority's conduct.
 */
public final class VotingClient implements AutoCloseable {
  private final Parts parts;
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
   * generator. Whoever knows its output and a ballot's booth messages can read the answers.
   */
  public VotingClient(Manifest manifest, Network network, int threads, RandomGenerator choices) {
    this(
        assemble(
            manifest,
            network,
            new Curve(manifest, threads, choices),
            new Counters(),
            new ForkWatch(manifest, network)),
        ConcurrentHashMap.newKeySet(),
        new AtomicBoolean());
  }

  private VotingClient(Parts parts, Set<CompletableFuture<?>> running, AtomicBoolean closed) {
    this.parts = parts;
    this.running = running;
    this.closed = closed;
  }

  private static Parts assemble(
      Manifest manifest, Network network, Curve curve, Counters counters, ForkWatch forks) {
    Board board = new Board(manifest, network, forks, counters);
    Booth booth = new Booth(manifest.definition(), network);
    return new Parts(
        manifest,
        curve,
        booth,
        board,
        new Pace(Timing.NEXT_SEALER),
        new RetryBudget(System::nanoTime),
        counters);
  }

  /** This same client, with its voters' requests going through other connections. */
  public VotingClient over(Network other) {
    return new VotingClient(parts.over(other), running, closed);
  }

  /**
   * A client for one member on her own device. It shares no connection, nonce or measure of load.
   */
  public VotingClient atHome(Network own) {
    return new VotingClient(
        assemble(parts.manifest(), own, parts.curve(), parts.counters(), parts.board().forks()),
        running,
        closed);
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
    var given = CompletableFuture.completedFuture(checked(answers));
    return start(
        () ->
            switch (maker(credential).make(given, Observer.NONE)) {
              case Prepared.Refused(Verdict verdict) -> verdict;
              case Prepared.Ballot(byte[] ballot) -> {
                Futures.await(save.save(ballot.clone()));
                long began = System.nanoTime();
                Board board = parts.board();
                Verdict verdict =
                    board.post(credential.member(), ballot, board.firstChoice(replica));
                parts.counters().time(Counters.Event.POST_US, began);
                yield verdict;
              }
            });
  }

  /** Makes a ballot without posting it. The board is asked about her only if the booth fails. */
  public CompletableFuture<Prepared> prepare(Credential credential, boolean[] answers) {
    return prepare(credential, CompletableFuture.completedFuture(checked(answers)), Observer.NONE);
  }

  /** Opens her session and takes her masks now, and finishes the ballot when the answers come. */
  public CompletableFuture<Prepared> prepare(
      Credential credential, CompletableFuture<boolean[]> answers, Observer observer) {
    return start(() -> maker(credential).make(answers.thenApply(this::checked), observer));
  }

  /** Posts these bytes, which may be anything, until the verdict is final. */
  public CompletableFuture<Verdict> post(int member, byte[] ballot, int replica) {
    checkReplica(replica);
    return start(() -> parts.board().post(member, ballot, replica));
  }

  /** For drills: as {@link #post}, by a member who never reads the first reply. */
  public CompletableFuture<Verdict> postLosingFirstReply(int member, byte[] ballot, int replica) {
    checkReplica(replica);
    return start(
        () -> {
          parts.board().postUnheard(member, ballot, replica);
          return parts.board().post(member, ballot, replica);
        });
  }

  /** For drills: opens a session, takes masks, commits half of the time, and walks away. */
  public CompletableFuture<Void> abandon(Credential credential) {
    return start(
        () -> {
          maker(credential).abandon();
          return null;
        });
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

  private BallotMaker maker(Credential credential) throws InterruptedException {
    return new BallotMaker(parts, credential);
  }

  private boolean[] checked(boolean[] answers) {
    int questions = parts.manifest().parameters().questions();
    if (answers.length != questions) {
      throw new IllegalArgumentException(
          "the election has " + questions + " questions, but got " + answers.length + " answers");
    }
    return answers.clone();
  }

  private void checkReplica(int replica) {
    int replicas = parts.manifest().definition().replicas().size();
    if (replica < 1 || replica > replicas) {
      throw new IllegalArgumentException("replicas are numbered from 1 to " + replicas);
    }
  }

  // The callback only cleans up, and futures are told apart by identity.
  @SuppressWarnings({"FutureReturnValueIgnored", "UndefinedEquals"})
  private <T> CompletableFuture<T> start(Callable<T> voter) {
    CompletableFuture<T> result = new CompletableFuture<>();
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
        (_, failure) -> {
          running.remove(result);
          if (failure != null) {
            thread.interrupt();
          }
        });
    if (closed.get()) {
      result.cancel(false);
    }
    return result;
  }
}
