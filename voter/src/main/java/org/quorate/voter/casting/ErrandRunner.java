package org.quorate.voter.casting;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.BoardSearch;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Heartbeats;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.escrow.MarkedSession;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.voter.casting.ClientTotals.Event;
import org.quorate.voter.casting.SessionSteps.Exchange;
import org.quorate.voter.member.Answer;
import org.quorate.voter.member.Ask;
import org.quorate.voter.member.Carriers;
import org.quorate.voter.member.Errand;
import org.quorate.voter.member.Observer;
import org.quorate.voter.member.Verdict;
import org.quorate.voter.member.World;

/** The real world for one errand: a clock, sockets and cryptography. */
final class ErrandRunner<E extends Errand<?>> implements World {
  /** The errand gives up first. This only frees a request whose errand is asleep. */
  private static final Duration TIMEOUT = Duration.ofMillis(2L * CastingLimits.GIVE_UP);

  /** Before a request that got no reply is sent again, if its errand wants that. */
  private static final Duration RESEND_GAP = Duration.ofMillis(500);

  private static final Response NO_REPLY = Response.text(0, "");

  private static final long EPOCH = System.currentTimeMillis() - System.nanoTime() / 1_000_000;

  /** A draw for each call, since an errand's calls come on any thread. */
  private static final RandomGenerator RANDOM = () -> ThreadLocalRandom.current().nextLong();

  /** Empty if she has not voted. Completing or cancelling it ends the errand. */
  final CompletableFuture<Optional<Prepared>> result = new CompletableFuture<>();

  /** The time on the first ticket that she is given. */
  final CompletableFuture<Instant> greeted = new CompletableFuture<>();

  /** Completes when she has first had a ballot sealed. */
  final CompletableFuture<Boolean> sealed = new CompletableFuture<>();

  private final ClientParts parts;
  private final ReplyJudge judge;
  private final Observer observer;
  private final @Nullable Credential credential;
  private final Mailbox mailbox = new Mailbox(result::completeExceptionally);
  private final Map<Ask, Heartbeats> holds = new HashMap<>(2);
  private final Map<Integer, SessionSteps> sessions = new HashMap<>(2);

  /** Requests to replicas since one last answered. */
  private final AtomicInteger unanswered = new AtomicInteger();

  private final E errand;
  private Supplier<CompletableFuture<Optional<Verdict>>> beforePost = ErrandRunner::noVerdict;
  private @Nullable CompletableFuture<MemberKey> key;
  private Cancel alarm = () -> {};

  /** The last server that she said hello to, if it greeted her and did not ask for a rest. */
  private volatile @Nullable Peer withRoom;

  /** The ms that it asked her to leave between hellos, or 0. */
  private volatile int hoursGap;

  /** The credential is for an errand that makes a ballot. */
  ErrandRunner(
      ReplyJudge judge,
      @Nullable Credential credential,
      Observer observer,
      Function<World, E> errand) {
    this.parts = judge.parts();
    this.judge = judge;
    this.credential = credential;
    this.observer = observer;
    this.errand = errand.apply(this);
  }

  /** Has each post wait for this check. A verdict from it ends the errand. Call it before start. */
  void checkBeforeEachPost(Supplier<CompletableFuture<Optional<Verdict>>> check) {
    beforePost = check;
  }

  private static CompletableFuture<Optional<Verdict>> noVerdict() {
    return completedFuture(Optional.empty());
  }

  @SuppressWarnings("UndefinedEquals") // Futures are told apart by identity.
  ErrandRunner<E> start() {
    ClientParts.Common common = parts.common();
    common.running().add(result);
    Futures.then(
        result,
        (_, _) -> {
          common.running().remove(result);
          mailbox.put(
              () -> {
                errand.end();
                alarm.cancel();
              });
        });
    if (common.closed().get()) {
      result.cancel(false);
    }
    tell(Errand::wake);
    return this;
  }

  void tell(Consumer<? super E> news) {
    mailbox.put(() -> news.accept(errand));
  }

  void hurry() {
    mailbox.put(() -> sessions.values().forEach(SessionSteps::hurry));
  }

  /** Says hello again at each gap, for as long as the errand runs and her sealer has room. */
  void watchHours() {
    watchHours(0, CastingLimits.HOURS_GAP);
  }

  /** Her first greeting, which says how long the gap is, comes after she has begun to wait. */
  private void watchHours(int waited, int gap) {
    Runnable due =
        () -> {
          Peer sealer = withRoom;
          if (sealer == null || result.isDone()) {
            return;
          }
          if (hoursGap > gap) {
            watchHours(gap, hoursGap);
            return;
          }
          parts.totals().count(Event.HELLOS);
          Request hello = Request.get("/hello/" + judge.member());
          Futures.then(
              parts.network().send(endpoint(sealer), hello, TIMEOUT),
              (reply, _) -> saidHello(sealer, reply == null ? NO_REPLY : reply));
          watchHours();
        };
    Cancel timer = parts.network().after(Duration.ofMillis((long) gap - waited), due);
    Futures.then(result, (_, _) -> timer.cancel());
  }

  private void saidHello(Peer sealer, Response reply) {
    hoursGap = Math.min(reply.millis(Greeting.HOURS_GAP_HEADER), CastingLimits.CROWDED_HOURS_GAP);
    withRoom = reply.status() == 200 && reply.retryAfter().isZero() ? sealer : null;
  }

  @Override
  public void send(Ask ask) {
    Heartbeats hold = new Heartbeats(new BeatReader(parts, ask, this::now, this::tell)::read);
    holds.put(ask, hold);
    var earlier = ask.question instanceof Ask.Post ? beforePost.get() : noVerdict();
    if (!earlier.isDone()) {
      hold.onLeave(() -> earlier.cancel(false));
    }
    Futures.then(
        earlier.thenCompose(
            known ->
                known.isPresent()
                    ? completedFuture(new Answer.Settled(known.get()))
                    : exchange(ask).thenCompose(exchange -> perform(ask, hold, exchange))),
        (answer, failure) -> mailbox.put(() -> answered(ask, answer, failure)));
  }

  private CompletableFuture<Exchange> exchange(Ask ask) {
    String member = Integer.toString(judge.member());
    return switch (ask.question) {
      case Ask.Hello(boolean lookUp) ->
          plain(ask, Event.HELLOS, Request.get("/hello/" + member + (lookUp ? "/look-up" : "")));
      case Ask.Open open ->
          sessions
              .computeIfAbsent(open.session(), _ -> new SessionSteps(parts))
              .open(key(open.ahead()), ask.to.number(), open);
      case Ask.Fetch fetch -> session(fetch.session()).fetch(ask.to.number(), fetch);
      case Ask.Commit commit -> session(commit.session()).commit(commit);
      case Ask.Respond respond -> session(respond.session()).respond(respond);
      case Ask.Post _ ->
          plain(
              ask,
              ask.to.isAuthority() ? null : Event.DIRECT_POSTS,
              Request.post("/ballots", Objects.requireNonNull(judge.ballot())));
      case Ask.LookUp _ -> plain(ask, Event.DIRECT_LOOK_UPS, Request.get("/members/" + member));
    };
  }

  private CompletableFuture<Exchange> plain(Ask ask, @Nullable Event event, Request request) {
    if (event != null) {
      parts.totals().count(event);
    }
    return completedFuture(new Exchange(request, body -> judged(ask, Response.ok(body))));
  }

  private CompletableFuture<Answer> perform(Ask ask, Heartbeats hold, Exchange exchange) {
    if (hold.hasLeft()) {
      return completedFuture(new Answer.Failed());
    }
    Request request = exchange.request().withHold(hold);
    tell(hers -> hers.sent(ask));
    return deliver(ask, hold, parts.home() == null ? request.withHeader("shared", "1") : request)
        .thenCompose(
            reply -> {
              tell(hers -> hers.landed(ask));
              if (!ask.to.isAuthority()) {
                heardFromReplica(!reply.equals(NO_REPLY));
              } else if (ask.question instanceof Ask.Hello && !hold.hasLeft()) {
                saidHello(ask.to, reply);
              }
              if (reply.equals(NO_REPLY) || hold.hasLeft()) {
                return completedFuture(new Answer.Failed());
              }
              return reply.status() == 200
                  ? exchange.read().apply(reply.body())
                  : judged(ask, reply);
            });
  }

  private CompletableFuture<Response> deliver(Ask ask, Heartbeats hold, Request request) {
    return parts
        .network()
        .send(endpoint(ask.to), request, TIMEOUT)
        .exceptionally(_ -> NO_REPLY)
        .thenCompose(
            reply ->
                reply.equals(NO_REPLY) && ask.question instanceof Ask.Respond
                    ? deliverAgain(ask, hold, request)
                    : completedFuture(reply));
  }

  private CompletableFuture<Response> deliverAgain(Ask ask, Heartbeats hold, Request request) {
    CompletableFuture<Boolean> isDue = new CompletableFuture<>();
    tell(
        hers -> {
          if (hers.repeats(ask)) {
            var _ = parts.network().after(RESEND_GAP, () -> isDue.complete(!hold.hasLeft()));
          } else {
            isDue.complete(false);
          }
        });
    return isDue.thenCompose(due -> due ? deliver(ask, hold, request) : completedFuture(NO_REPLY));
  }

  private void heardFromReplica(boolean answered) {
    if (answered) {
      unanswered.set(0);
    } else if (unanswered.incrementAndGet() % sizes().replicas() == 0 && !result.isDone()) {
      var _ = BoardSearch.askAuthorities(parts.network(), parts.manifest().definition());
    }
  }

  private CompletableFuture<Answer> judged(Ask ask, Response reply) {
    VoterArithmetic curve = parts.common().curve();
    return curve
        .judge
        .run(() -> judge.judge(ask.question, reply), false)
        .thenCompose(
            answer ->
                answer instanceof Answer.Greeted(Ticket ticket, var _, var _)
                    ? curve
                        .verify
                        .run(ticket.claim(parts.manifest(), judge.member()), false)
                        .thenApply(hers -> hers ? answer : new Answer.Failed())
                    : completedFuture(answer));
  }

  private void answered(Ask ask, @Nullable Answer answer, @Nullable Throwable failure) {
    if (holds.remove(ask) == null) {
      return;
    }
    Answer known = failure instanceof SessionSteps.Spoiled spoiled ? spoiled.answer : answer;
    if (known == null) {
      result.completeExceptionally(Objects.requireNonNull(failure));
      return;
    }
    errand.answered(ask, known);
    switch (known) {
      case Answer.Greeted(Ticket ticket, var _, var _) -> {
        observer.greeted(ticket);
        greeted.complete(Instant.ofEpochMilli(ticket.time()));
      }
      case Answer.Sealed _ -> sealed.complete(true);
      case Answer.ComeBack _ -> parts.totals().count(Event.COME_BACKS);
      default -> {}
    }
  }

  @Override
  public void cancel(Ask ask) {
    Heartbeats hold = holds.remove(ask);
    if (hold != null) {
      parts.totals().count(Event.CANCELLED);
      hold.leave();
    }
  }

  @Override
  public void forget(int session) {
    SessionSteps steps = sessions.remove(session);
    if (steps != null) {
      steps.end();
    }
  }

  @Override
  public void made(byte[] ballot, Carriers carriers) {
    result.complete(Optional.of(new Prepared.Ballot(ballot, carriers)));
  }

  @Override
  public void settled(Verdict verdict) {
    result.complete(Optional.of(new Prepared.Refused(verdict)));
  }

  @Override
  public void notVoted() {
    result.complete(Optional.empty());
  }

  @Override
  public void delayed(Delay delay, int quote) {
    observer.delayed(delay, quote);
  }

  @Override
  public Sizes sizes() {
    Definition definition = parts.manifest().definition();
    Parameters parameters = parts.manifest().parameters();
    return new Sizes(
        parameters.authorities(),
        parameters.threshold(),
        parameters.maxAbsent(),
        definition.replicas().size(),
        definition.faults());
  }

  @Override
  public long now() {
    return EPOCH + System.nanoTime() / 1_000_000;
  }

  @Override
  public void wakeAt(long time) {
    alarm.cancel();
    alarm = parts.network().after(Duration.ofMillis(time - now()), () -> tell(Errand::wake));
  }

  @Override
  public RandomGenerator random() {
    return RANDOM;
  }

  @Override
  public int roundTrip() {
    return parts.roundTrip();
  }

  @Override
  public int ballotBytes() {
    byte[] ballot = judge.ballot();
    return ballot == null ? 0 : ballot.length;
  }

  @Override
  public long opens() {
    return parts.manifest().definition().opens().toEpochMilli();
  }

  @Override
  public long deadline() {
    return Objects.requireNonNull(parts.deadline().get()).toEpochMilli();
  }

  @Override
  public long votingEnds() {
    return deadline() + parts.manifest().definition().grace().toMillis();
  }

  @Override
  public int servers(int authority) {
    return parts.network().book().servers(authority).size();
  }

  @Override
  public int workers(int replica) {
    return parts.network().book().publicPorts(replica).size();
  }

  HeldSession held(Peer sealer, int number) {
    return new HeldSession(
        new MarkedSession(parts.manifest(), session(number).session()),
        parts.network(),
        endpoint(sealer));
  }

  private SessionSteps session(int number) {
    return Objects.requireNonNull(sessions.get(number));
  }

  private CompletableFuture<MemberKey> key(boolean ahead) {
    if (key == null) {
      key = parts.common().curve().derive.run(Objects.requireNonNull(credential), ahead);
    }
    return key;
  }

  /** A notice may have removed a server since she chose it. */
  private Endpoint endpoint(Peer peer) {
    var book = parts.network().book();
    List<Endpoint> all =
        peer.isAuthority() ? book.servers(peer.number()) : book.publicPorts(peer.number());
    return all.get(peer.index() % all.size());
  }
}
