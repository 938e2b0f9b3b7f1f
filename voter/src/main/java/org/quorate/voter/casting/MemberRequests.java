package org.quorate.voter.casting;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.BoardSearch;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.net.Endpoint;
import org.quorate.net.Entrance;
import org.quorate.net.Heartbeats;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.escrow.MarkedSession;
import org.quorate.protocol.line.CastAck;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.OpenHeaders;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.voter.casting.ClientTotals.Event;
import org.quorate.voter.casting.SessionSteps.Exchange;
import org.quorate.voter.visit.Answer;
import org.quorate.voter.visit.Ask;
import org.quorate.voter.visit.Try;
import org.quorate.voter.visit.Verdict;

/** Makes one task's requests over real connections, and checks their answers. */
final class MemberRequests {
  /**
   * What a request brought, once her device has checked it.
   *
   * @param answer null if the connection failed
   */
  record Reply(@Nullable Answer answer, @Nullable Ticket ticket, boolean foundNoBallot) {
    static Reply of(@Nullable Answer answer) {
      return new Reply(answer, null, false);
    }
  }

  /** The task gives up first. This only frees a request whose task is asleep. */
  private static final Duration TIMEOUT = Duration.ofHours(1);

  private static final Response NO_REPLY = Response.text(0, "");

  private final ClientParts parts;
  private final ReplyJudge judge;
  private final @Nullable Credential credential;
  private final Supplier<CompletableFuture<Optional<Verdict>>> beforePost;
  private final Map<Integer, SessionSteps> sessions = new HashMap<>(2);

  /** Requests to replicas since one last answered. */
  private final AtomicInteger unanswered = new AtomicInteger();

  private @Nullable CompletableFuture<MemberKey> key;

  /**
   * The credential is for a task that makes a ballot.
   *
   * @param beforePost each post waits for this check, and a verdict from it is the post's answer
   */
  MemberRequests(
      ReplyJudge judge,
      @Nullable Credential credential,
      Supplier<CompletableFuture<Optional<Verdict>>> beforePost) {
    this.parts = judge.parts();
    this.judge = judge;
    this.credential = credential;
    this.beforePost = beforePost;
  }

  static CompletableFuture<Optional<Verdict>> noCheck() {
    return completedFuture(Optional.empty());
  }

  /** Any beat of a replica says that it holds her post. An ack that does not decode says no. */
  static boolean isWorking(Try request, byte[] beat) {
    try {
      return !request.to.isAuthority() || CastAck.decode(beat) == CastAck.WORKING;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  ClientParts parts() {
    return parts;
  }

  /** It runs {@code sent} when the request leaves, and {@code landed} when its answer is in. */
  CompletableFuture<Reply> make(Try request, Heartbeats hold, Runnable sent, Runnable landed) {
    var earlier = request.ask instanceof Ask.Post ? beforePost.get() : noCheck();
    if (!earlier.isDone()) {
      hold.onLeave(() -> earlier.cancel(false));
    }
    return earlier
        .thenCompose(
            known ->
                known.isPresent()
                    ? completedFuture(Reply.of(new Answer.Settled(known.get())))
                    : exchange(request).thenCompose(it -> send(request, hold, it, sent, landed)))
        .exceptionallyCompose(
            failure ->
                Futures.cause(failure) instanceof SessionSteps.Spoiled spoiled
                    ? completedFuture(Reply.of(spoiled.answer))
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Exchange> exchange(Try request) {
    int number = request.to.number();
    return switch (request.ask) {
      case Ask.Hello _ -> plain(request, Event.HELLOS, Request.get("/hello/" + judge.member()));
      case Ask.Open open ->
          sessions
              .computeIfAbsent(open.session(), _ -> new SessionSteps(parts))
              .open(key(open.ahead()), number, open);
      case Ask.Fetch fetch -> session(fetch.session()).fetch(number, fetch);
      case Ask.Commit commit -> session(commit.session()).commit(commit);
      case Ask.Respond respond -> session(respond.session()).respond(respond);
      case Ask.Post _ ->
          plain(
              request,
              request.to.isAuthority() ? null : Event.DIRECT_POSTS,
              Request.post("/ballots", Objects.requireNonNull(judge.ballot())));
      case Ask.LookUp _ ->
          plain(request, Event.DIRECT_LOOK_UPS, Request.get("/members/" + judge.member()));
    };
  }

  private CompletableFuture<Exchange> plain(Try request, @Nullable Event event, Request wire) {
    if (event != null) {
      parts.totals().count(event);
    }
    return completedFuture(new Exchange(wire, body -> judged(request, Response.ok(body))));
  }

  private CompletableFuture<Reply> send(
      Try request, Heartbeats hold, Exchange exchange, Runnable sent, Runnable landed) {
    if (hold.hasLeft()) {
      return completedFuture(Reply.of(null));
    }
    sent.run();
    return parts
        .network()
        .send(endpoint(request.to), onWire(request, exchange.request()).withHold(hold), TIMEOUT)
        .exceptionally(_ -> NO_REPLY)
        .thenCompose(
            response -> {
              if (hold.hasLeft() || response.equals(NO_REPLY)) {
                noteReplica(request.to, false);
                return completedFuture(Reply.of(null));
              }
              noteReplica(request.to, true);
              landed.run();
              return read(request, exchange, response);
            });
  }

  /**
   * If she presses Cast while her open is being made, it leaves as {@code /open}. That has no
   * look-up. A request that expected an open connection goes first if it has to make one.
   */
  private Request onWire(Try request, Request plain) {
    Request wire =
        request.looksUp && !plain.path().equals("/open")
            ? new Request(
                plain.method(),
                plain.path() + OpenHeaders.LOOK_UP,
                plain.body(),
                plain.headers(),
                plain.caller())
            : plain;
    return !parts.isAtHome()
        ? wire.withHeader(Request.SHARED, "1")
        : wire.through(request.way == Try.Way.IN_LINE ? Entrance.MEMBER : Entrance.CAST);
  }

  private CompletableFuture<Reply> read(Try request, Exchange exchange, Response response) {
    if (response.status() != 200) {
      boolean isEarly = response.status() == OpenHeaders.TOO_EARLY;
      boolean isLate = response.status() == 410 && response.type().equals(Response.TEXT);
      return request.ask instanceof Ask.Open && (isEarly || isLate)
          ? completedFuture(Reply.of(new Answer.OutOfHours(isEarly)))
          : judged(request, response).thenApply(Reply::of);
    }
    boolean noBallot =
        request.looksUp
            && Greeting.NO_BALLOT.equals(response.headers().get(Greeting.LOOK_UP_HEADER));
    CompletableFuture<Answer> answer = exchange.read().apply(response.body());
    if (request.ask instanceof Ask.Hello) {
      return answer.thenCompose(
          greeting ->
              greeting instanceof Answer.Greeted greeted
                  ? ifHers(greeted.ticket())
                      .thenApply(
                          hers ->
                              hers.map(ticket -> new Reply(greeting, ticket, noBallot))
                                  .orElse(Reply.of(new Answer.Failed())))
                  : completedFuture(Reply.of(greeting)));
    }
    return answer.thenCombine(
        ticketOn(request, response),
        (checked, ticket) -> new Reply(checked, ticket.orElse(null), noBallot));
  }

  private CompletableFuture<Optional<Ticket>> ticketOn(Try request, Response response) {
    String value = response.headers().get(OpenHeaders.TICKET);
    try {
      return value != null && request.ask instanceof Ask.Open
          ? ifHers(OpenHeaders.ticket(parts.manifest().parameters(), value))
          : completedFuture(Optional.empty());
    } catch (IllegalArgumentException malformed) {
      return completedFuture(Optional.empty());
    }
  }

  private CompletableFuture<Optional<Ticket>> ifHers(Ticket ticket) {
    return parts
        .common()
        .curve()
        .verify
        .run(ticket.claim(parts.manifest(), judge.member()), false)
        .thenApply(hers -> hers ? Optional.of(ticket) : Optional.empty());
  }

  private CompletableFuture<Answer> judged(Try request, Response response) {
    return parts.common().curve().judge.run(() -> judge.judge(request.ask, response), false);
  }

  /** Where no replica answers, all may have moved. */
  private void noteReplica(Peer node, boolean answered) {
    if (node.isAuthority()) {
      return;
    }
    if (answered) {
      unanswered.set(0);
    } else if (unanswered.incrementAndGet() % parts.manifest().definition().replicas().size()
        == 0) {
      var _ = BoardSearch.askAuthorities(parts.network(), parts.manifest().definition());
    }
  }

  /** She has pressed Cast. */
  void hurry() {
    sessions.values().forEach(SessionSteps::hurry);
  }

  void forget(int session) {
    SessionSteps steps = sessions.remove(session);
    if (steps != null) {
      steps.end();
    }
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
