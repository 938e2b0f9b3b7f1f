package org.quorate.voter.casting;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.group.Entropy;
import org.quorate.net.Entrance;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.tlog.ForkEvidence;
import org.quorate.voter.visit.Kept;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.Verdict;

/**
 * The members' side of an election, for one member or for thousands at once.
 *
 * <p>No method blocks unless it says so, and no voter gives up by herself: her future completes
 * with a proven outcome, or is cancelled, which stops her. A new client is a booth, whose voters
 * share connections and verified heads. {@link #atHome} gives a member her own.
 */
public final class VotingClient implements AutoCloseable {
  /** One member in so many checks that her sealer's replica shows the same log as another. */
  private static final int COMPARES_HEADS = 32;

  private final ClientParts parts;
  private final MemberTasks tasks;

  private volatile CompletableFuture<?> comparison = completedFuture(true);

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
        ClientParts.ofBooth(
            manifest,
            network,
            new VoterArithmetic(manifest, threads, choices, BallotScheme.of(manifest).voter())),
        new MemberTasks(SiteLights.NONE, null));
  }

  private VotingClient(ClientParts parts, MemberTasks tasks) {
    this.parts = parts;
    this.tasks = tasks;
  }

  /** For load generators: this same client, whose voters leave their cryptography to that. */
  public VotingClient computingBy(StandIn standIn) {
    return new VotingClient(parts.with(standIn), tasks);
  }

  /** This same client, whose voters read lights there. */
  public VotingClient readingLights(SiteLights site) {
    return new VotingClient(parts, new MemberTasks(site, tasks.home()));
  }

  /** This client at home after a reload: it has new connections, and only what a page keeps. */
  public VotingClient reloaded(Network own) {
    ClientParts anew = parts.atHome(own, parts.roundTrip());
    return new VotingClient(anew, tasks.reloaded(anew));
  }

  /** For a drill that crowds some sealers: this client at home tries it first. */
  public void preferSealer(int authority) {
    tasks.preferSealer(authority);
  }

  /** This same client, with its voters' requests going through other connections. */
  public VotingClient over(Network other) {
    return new VotingClient(parts.over(other), tasks);
  }

  /** This same client, which does not verify again a head's signature that the other has. */
  public VotingClient checkingHeadsWith(VotingClient other) {
    return new VotingClient(parts.with(other.parts.policy()), tasks);
  }

  /** As {@link #atHome(Network, Duration)}, on a quick link. */
  public VotingClient atHome(Network own) {
    return atHome(own, Duration.ZERO);
  }

  /**
   * A client for one member on her own device, which sends what the voting page sends. It is cheap
   * to make, and shares only this client's arithmetic and totals.
   *
   * @param roundTrip what she knows of her link beforehand
   */
  public VotingClient atHome(Network own, Duration roundTrip) {
    return atHome(own, roundTrip, Kept.drawPlace(MemberPage::draw));
  }

  /** For load generators: the same, with her {@link Kept#place} already drawn. */
  public VotingClient atHome(Network own, Duration roundTrip, double place) {
    ClientParts hers = parts.atHome(own, (int) roundTrip.toMillis());
    return new VotingClient(hers, tasks.atHome(hers, place));
  }

  /** A member arrives, and begins to read. */
  public Visit arrive(Credential credential, Observer observer) {
    return arrive(credential, observer, null);
  }

  /** The same, with a ticket of hers from an earlier visit, which the caller has checked. */
  public Visit arrive(Credential credential, Observer observer, @Nullable Ticket earlier) {
    return visit(credential, observer, earlier, null);
  }

  /** Makes one ballot and posts it. */
  public CompletableFuture<Verdict> vote(Credential credential, boolean[] answers) {
    return visit(credential, Observer.NONE, null, answers).cast(answers);
  }

  /** Makes a ballot without posting it, and without asking whether she has one already. */
  public CompletableFuture<Prepared> prepare(Credential credential, boolean[] answers) {
    return visit(credential, Observer.NONE, null, answers).prepared();
  }

  /** As {@link #post(int, Prepared, Observer)}, telling nobody of delays. */
  public CompletableFuture<Verdict> post(int member, Prepared made) {
    return post(member, made, Observer.NONE);
  }

  /** Posts a ballot that was just made, through its sealer, until the verdict is final. */
  public CompletableFuture<Verdict> post(int member, Prepared made, Observer observer) {
    return switch (made) {
      case Prepared.Refused(Verdict verdict) -> completedFuture(verdict);
      case Prepared.Ballot(byte[] ballot, var sealer) -> {
        CompletableFuture<Verdict> verdict =
            sure(tasks.post(judge(member, ballot), looksUpFirst(ballot), observer, sealer));
        yield linked(verdict, verdict.thenApply(known -> compareHeads(member, known)));
      }
    };
  }

  /** Posts a ballot that was saved before. Replicas are her last resort. */
  public CompletableFuture<Verdict> postSaved(int member, byte[] ballot) {
    return sure(tasks.post(judge(member, ballot), looksUpFirst(ballot), Observer.NONE, null));
  }

  /** Posts these bytes, which may be anything, to replicas, beginning with this one. */
  public CompletableFuture<Verdict> post(int member, byte[] ballot, int replica) {
    checkReplica(replica);
    return sure(tasks.postTo(judge(member, ballot), looksUpFirst(ballot), replica));
  }

  /** Already voted, revoked or closed; empty when f + 1 replicas are open and have no ballot. */
  public CompletableFuture<Optional<Verdict>> lookUp(int member, int replica) {
    checkReplica(replica);
    return tasks.lookUp(judge(member, null), replica);
  }

  /** Completes when the authorities have said where the replicas are, or have had their time. */
  public CompletableFuture<?> findBoard() {
    return parts.network().askAuthorities();
  }

  /** Blocks. Another election's replicas may have the same keys, and only a head tells. */
  public boolean boardShowsAHead(Duration patience) throws IOException {
    return !new BoardQuery(parts.manifest(), parts.network())
        .ask(Request.get("/checkpoint"), head -> parts.policy().verify(head.body()), 1, patience)
        .isEmpty();
  }

  /** Completes when this client at home has no request left that could follow a receipt. */
  public CompletableFuture<?> quiet() {
    return comparison;
  }

  /** A replica chosen at random, for a member who prefers none. */
  public int anyReplica() {
    return 1 + ThreadLocalRandom.current().nextInt(replicas());
  }

  /** Totals of opens, slots that are not fresh and the like, by name. */
  public Map<String, Long> counters() {
    return parts.totals().snapshot();
  }

  /** For load generators: how long the oldest step that awaits an arithmetic thread has waited. */
  public Duration arithmeticLag() {
    return parts.common().curve().lag();
  }

  /** Conflicting certified heads found so far among those that this client has been shown. */
  public List<ForkEvidence> forks() {
    return parts.common().forks().evidence();
  }

  /** Blocks for a few seconds at most, to compare her head with every replica's; see forks. */
  public void compareHeads() throws IOException {
    parts.common().forks().compareWithAllReplicas();
  }

  /** Cancels every voter, those of {@link #over} and {@link #atHome} too. */
  @Override
  public void close() {
    ClientParts.Common common = parts.common();
    common.closed().set(true);
    common.running().forEach(voter -> voter.cancel(false));
    common.forks().close();
    common.curve().close();
  }

  /** Makes cancelling a derived future cancel its source too. */
  static <T> CompletableFuture<T> linked(
      CompletableFuture<?> source, CompletableFuture<T> derived) {
    Futures.then(derived, (_, _) -> source.cancel(false));
    return derived;
  }

  /** One task after another. Cancelling the result stops whichever is running. */
  static <T, U> CompletableFuture<U> thenCompose(
      CompletableFuture<T> first, Function<T, CompletableFuture<U>> next) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    CompletableFuture<U> both =
        first.thenCompose(
            value -> {
              CompletableFuture<U> second = next.apply(value);
              Futures.then(over, (_, _) -> second.cancel(false));
              return second;
            });
    Futures.then(both, (_, _) -> over.complete(true));
    return linked(first, both);
  }

  private Visit visit(
      Credential credential,
      Observer observer,
      @Nullable Ticket earlier,
      boolean @Nullable [] cast) {
    int member = credential.member();
    var layout = parts.manifest().parameters().shape(member).layout();
    boolean[] chosen = cast == null ? null : layout.check(cast.clone());
    return new Visit(
        this, member, layout, tasks.seal(parts, credential, observer, earlier, chosen));
  }

  /**
   * A member's standby masks hide one ballot in version 1, and three in version 2. One more would
   * show how they differ. She may vote elsewhere at any time, so she looks herself up before each
   * post.
   */
  private boolean looksUpFirst(byte[] ballot) {
    return parts.manifest().definition().version() <= 2 && hasStandby(ballot);
  }

  private ReplyJudge judge(int member, byte @Nullable [] ballot) {
    return new ReplyJudge(parts, member, ballot);
  }

  /** A post always ends with a verdict. */
  private static CompletableFuture<Verdict> sure(CompletableFuture<Optional<Verdict>> verdict) {
    return linked(verdict, verdict.thenApply(Optional::get));
  }

  private Verdict compareHeads(int member, Verdict verdict) {
    if (verdict instanceof Verdict.Receipt
        && ThreadLocalRandom.current().nextInt(COMPARES_HEADS) == 0) {
      var worker = parts.network().book().publicPort(anyReplica(), member);
      Request head = Request.get("/checkpoint");
      comparison =
          parts
              .network()
              .send(
                  worker,
                  parts.isAtHome() ? head.through(Entrance.MEMBER) : head,
                  Duration.ofMillis(CastingLimits.GIVE_UP))
              .thenAcceptAsync(
                  theirs -> parts.common().forks().saw(parts.policy().verify(theirs.body())),
                  Thread::startVirtualThread)
              .handle((_, _) -> true);
    }
    return verdict;
  }

  private boolean hasStandby(byte[] ballot) {
    try {
      return !BallotScheme.of(parts.manifest()).decode(ballot).slots().stream()
          .allMatch(Slot::isFresh);
    } catch (IllegalArgumentException noBallot) {
      return false;
    }
  }

  private int replicas() {
    return parts.manifest().definition().replicas().size();
  }

  private void checkReplica(int replica) {
    if (replica < 1 || replica > replicas()) {
      throw new IllegalArgumentException("replicas are numbered from 1 to " + replicas());
    }
  }
}
