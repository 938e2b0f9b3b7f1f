package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.authority.Attempt;
import org.quorate.authority.issuing.CastingServer;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Endpoint;
import org.quorate.net.Heartbeats;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.line.Waiting;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.RelayFrame;
import org.quorate.protocol.masking.WrapKey;

/** Authority 1's line: tickets, hours, leaving, and what its operator sees. */
class LineTest extends ClusterFixture {
  private static final int PLACES = 8;
  private static final int OPENING = 96;
  private static final int POSTING = 128;

  /** The gate lets nobody in at this time. */
  private static final Instant SHUT = Parties.CLOSES.plus(Parties.GRACE);

  /** A request that the server may hold. */
  private record Sent(Heartbeats hold, CompletableFuture<Response> reply, Deque<Beat> beats) {
    void awaitBeat(Beat.Cause cause) {
      eventually("a beat for " + cause, () -> !beats.isEmpty() && beats.getLast().cause() == cause);
    }

    int status() {
      return reply.join().status();
    }
  }

  @Override
  CastingServer.Capacity capacity() {
    return new CastingServer.Capacity(1, 1000, PLACES, 1L << 30);
  }

  @BeforeEach
  void runClock() {
    cluster.runClock();
  }

  @Test
  void theOldestTicketGoesFirstAndABadOneCountsAsArrivingNow() {
    Ticket oldest = ticketAt(10, 2, 15);
    Ticket older = ticketAt(20, 7, 14);
    Ticket old = ticketAt(30, 1, 13);
    Ticket own = ticketAt(40, 2, 11);
    Ticket backdated = new Ticket(own.authority(), oldest.time() - 1, own.signature());
    cluster.clock.now = SHUT;
    List<Sent> line =
        List.of(
            join(10, null),
            join(11, backdated),
            join(12, oldest),
            join(13, old),
            join(14, older),
            join(15, oldest));
    line.forEach(sent -> sent.awaitBeat(Beat.Cause.LATE));

    cluster.clock.now = Parties.OPENS;
    line.forEach(sent -> assertEquals(200, sent.status()));
    assertEquals(List.of(15, 14, 13, 10, 11, 12), ordered());
  }

  @Test
  void aTicketCountsFromTheOpeningAtTheEarliest() {
    Ticket weekOld = ticketAt(-7 * 86_400, 2, 10);
    Ticket onTime = ticketAt(0, 2, 11);
    cluster.clock.now = SHUT;
    Sent first = join(11, onTime);
    first.awaitBeat(Beat.Cause.LATE);
    Sent second = join(10, weekOld);
    second.awaitBeat(Beat.Cause.LATE);

    cluster.clock.now = Parties.OPENS;
    assertEquals(List.of(200, 200), List.of(first.status(), second.status()));
    assertEquals(List.of(11, 10), ordered());
  }

  @Test
  void anOldTicketDoesNotLetOneCredentialGoFirstAgainAndAgain() {
    Ticket old = ticketAt(10, 2, 20);
    int first = 0;
    for (int turn = 0; turn < 16; turn++) {
      cluster.calls.clear();
      Ticket younger = ticketAt(20, 2, turn);
      cluster.clock.now = SHUT;
      List<Sent> line = List.of(join(turn, younger), join(20, old));
      line.forEach(sent -> sent.awaitBeat(Beat.Cause.LATE));
      cluster.clock.now = Parties.OPENS;
      line.forEach(sent -> assertEquals(200, sent.status()));
      first += ordered().getFirst() == 20 ? 1 : 0;
    }
    assertTrue(first >= 8 && first < 16, "she went first " + first + " times");

    cluster.clock.now = Parties.CLOSES;
    assertEquals(200, join(20, old).status(), "it still shows that she came in time");
  }

  @Test
  void aTicketSignsNothingButHerIndexAndTheTime() {
    Ticket ticket = ticketAt(5, 2, 3);
    assertEquals(Parties.OPENS.plusSeconds(5).toEpochMilli(), ticket.time());
    assertTrue(ticket.isFor(parties.manifest, 3));
    assertFalse(ticket.isFor(parties.manifest, 4));
    for (String path : List.of("/hello/200", "/hello/-1", "/hello/3/anything", "/hello/")) {
      assertEquals(400, cluster.handle(2, Request.get(path)).join().status(), path);
    }
  }

  @Test
  void onlyHerOwnTicketFromBeforeTheDeadlineLetsHerStartInTheGracePeriod() {
    cluster.clock.now = Parties.CLOSES.minusMillis(1);
    Ticket inTime = ticket(2, 3);
    Attempt started = attempt(8);
    byte[] opened = open(started);
    Attempt slow = attempt(9);
    byte[] slowCommit = slow.commitRequest(open(slow));

    cluster.clock.now = Parties.CLOSES;
    Ticket late = ticket(2, 5);
    cluster.clock.now = Parties.CLOSES.plusSeconds(1);
    Ticket backdated = new Ticket(2, inTime.time(), ticket(2, 6).signature());
    List<Sent> held = List.of(join(4, inTime), join(5, late), join(6, backdated), join(7, null));
    held.forEach(sent -> sent.awaitBeat(Beat.Cause.LATE));
    Attempt voter = attempt(3);
    voter.finishFrom(voter.ask("/open", voter.openRequest(voter.order(Parties.ALL), inTime)));
    started.finishFrom(opened);
    assertEquals(List.of(8, 9, 3), ordered());

    cluster.clock.now = Parties.CLOSES.plus(Parties.GRACE);
    join(3, inTime).awaitBeat(Beat.Cause.LATE);
    assertEquals(410, status("/commit", slowCommit));
    cluster.doChores();
    assertEquals(0, gauge("booth.sessions"));
  }

  @Test
  void aServerThatStoodStillAtTheDeadlineLetsInThoseWithNoTicket() {
    cluster.atOnce(
        () -> {
          cluster.clock.now = Parties.CLOSES.plusSeconds(1);
          cluster.pass(Duration.ofSeconds(5));
        });
    Sent ungreeted = join(7, null);
    eventually("her session", ungreeted.reply::isDone);
    assertEquals(200, ungreeted.status());
    cluster.clock.now = SHUT;
    join(8, null).awaitBeat(Beat.Cause.LATE);
  }

  @Test
  void aServerThatRefusedAHelloBeforeTheDeadlineLetsInThoseWithNoTicket() {
    cluster.clock.now = Parties.CLOSES.minusSeconds(1);
    cluster.atOnce(
        () ->
            assertTrue(
                Stream.generate(() -> cluster.handle(1, Request.get("/hello/7")).join())
                    .limit(40_000)
                    .anyMatch(reply -> reply.status() == 503)));
    cluster.pass(Duration.ofMillis(CastingLimits.TICK));
    cluster.clock.now = Parties.CLOSES.plusSeconds(1);
    Sent ungreeted = join(7, null);
    eventually("her session", ungreeted.reply::isDone);
    assertEquals(200, ungreeted.status());
  }

  @Test
  void aGreetingAsksForARestOnlyWhileThereIsALine() {
    Supplier<Duration> rest = () -> cluster.handle(1, Request.get("/hello/5")).join().retryAfter();
    assertEquals(Duration.ZERO, rest.get());
    cluster.conduct = (_, _) -> Cluster.silent();
    cluster.clock.now = SHUT;
    join(4, null);
    eventually("its word", () -> rest.get().isPositive());
  }

  @Test
  void oneRoundOfAskingFindsTheCloseThoughReplicasAreSilent() {
    cluster.conduct =
        (call, honest) ->
            call.is("/close") && call.node() <= parties.manifest.policy().faults()
                ? Cluster.silent()
                : honest.get();
    cluster.board.close();
    cluster.doChores();
    for (int j : Parties.ALL) {
      eventually(
          "authority " + j + " knowing of the close",
          () -> cluster.handle(j, Request.get("/hello/5")).join().status() == 410);
    }
  }

  /** Its clock may be fast, or it may not have heard of an extension yet. */
  @Test
  void aServerGivesItsPeersMasksUntilTheCloseIsCertified() {
    cluster.clock.now = SHUT.plusSeconds(3_600);
    assertEquals(200, orderFromTheSecond(1));
    cluster.board.close();
    cluster.doChores();
    eventually("its refusal", () -> orderFromTheSecond(1) == 410);
  }

  @Test
  void aServerGivesMasksBeforeItsOwnOpeningOnlyWhileFourOthersHaveOpened() {
    cluster.clock.now = Parties.OPENS.minusSeconds(60);
    for (int j : List.of(1, 3, 4)) {
      setFast(j, true);
      assertEquals(410, orderFromTheSecond(j));
    }
    setFast(5, true);
    eventually("its masks", () -> orderFromTheSecond(1) == 200);
    setFast(5, false);
    eventually("its refusal", () -> orderFromTheSecond(1) == 410);
  }

  @Test
  void clocksThatAreFastInTurnOpenNothing() {
    cluster.clock.now = Parties.OPENS.minusSeconds(60);
    for (int j : List.of(3, 4, 5, 6, 1)) {
      setFast(j, true);
      assertEquals(410, orderFromTheSecond(j));
      setFast(j, false);
    }
  }

  @Test
  void fastClocksThatHaveSinceFallenSilentOpenNothing() {
    cluster.clock.now = Parties.OPENS.minusSeconds(60);
    List.of(1, 3, 4, 5).forEach(j -> setFast(j, true));
    eventually("its masks", () -> orderFromTheSecond(1) == 200);
    cluster.conduct = (call, honest) -> call.from() > 2 ? Cluster.silent() : honest.get();
    eventually("its refusal", () -> orderFromTheSecond(1) == 410);
  }

  /** Returns once all have had that authority's next probe. */
  private void setFast(int authority, boolean fast) {
    cluster.fast.put(authority, Duration.ofHours(fast ? 1 : 0));
    cluster.await(Duration.ofMillis(3L * CastingLimits.PEER_PROBE_EVERY));
  }

  private int orderFromTheSecond(int sender) {
    WrapKey key = attempt(3).key.wrapKey();
    byte[] frame =
        new RelayFrame(sender, List.of(new MaskJob(3, sender, key.group(), key))).encode();
    Endpoint second = new AddressBook(parties.manifest.definition()).server(2, 0);
    Request request = Request.post("/relay", frame).allowingAnswerOf(Request.LONGEST_ANSWER);
    return cluster.from(sender).send(second, request, Duration.ofMinutes(1)).join().status();
  }

  @Test
  void theCloseIsProvenAtOnceToAllWhoWaitAtTheGateOrForMasks() {
    cluster.conduct = (call, honest) -> call.toAuthority() ? Cluster.silent() : honest.get();
    Sent admitted = join(3, null);
    admitted.awaitBeat(Beat.Cause.AUTHORITIES);
    cluster.clock.now = Parties.OPENS.minusSeconds(1);
    Sent held = join(4, null);
    held.awaitBeat(Beat.Cause.EARLY);

    cluster.board.close();
    cluster.doChores();
    Response hello = held.reply.thenCompose(_ -> cluster.handle(1, Request.get("/hello/5"))).join();
    for (Response reply :
        List.of(admitted.reply.join(), held.reply.join(), join(5, null).reply.join(), hello)) {
      assertEquals(410, reply.status());
      assertEquals(1, Proven.decode(reply.body()).verify(parties.manifest.policy()).index());
    }
  }

  @Test
  void aMemberWhoLeavesTheLineCostsNoMaskAndACredentialHasOnePlace() {
    cluster.clock.now = Parties.OPENS.minusSeconds(1);
    Sent leaver = join(3, null);
    Sent replaced = join(4, null);
    awaitWaiting(2);
    Sent stayer = join(4, null);
    assertEquals(409, replaced.status());
    leaver.hold.leave();
    awaitWaiting(1);

    cluster.clock.now = Parties.OPENS;
    assertEquals(200, stayer.status());
    assertEquals(List.of(4), ordered());
  }

  @Test
  void aRequestWhoseMemberHasLeftIsSkipped() {
    Attempt voter = attempt(3);
    byte[] commit = voter.commitRequest(open(voter));
    Heartbeats gone = new Heartbeats();
    gone.leave();
    var skipped = cluster.handle(1, Request.post("/commit", commit).withHold(gone));
    voter.ask("/commit", commit);
    assertFalse(skipped.isDone());
  }

  @Test
  void pastItsSocketsTheYoungestIsToldWhenToComeBackAndHerOpenStillServes() {
    Ticket old = ticketAt(10, 2, 50);
    cluster.clock.now = SHUT;
    IntStream.range(1, PLACES).forEach(member -> join(member, null));
    byte[] open = attempt(40).openRequest();
    Sent youngest = send("/open", open);
    awaitWaiting(PLACES);
    join(50, old);

    assertEquals(Beat.COME_BACK, youngest.status());
    int absence = Beat.decode(youngest.reply.join().body()).returnIn();
    assertTrue(
        absence >= CastingLimits.SHORTEST_ABSENCE && absence <= CastingLimits.LONGEST_ABSENCE);
    eventually("the report", () -> cluster.line(1).away() == 1 && gauge("line.away") == 1);
    assertTrue(cluster.line(1).shortOfSockets());
    cluster.clock.now = Parties.OPENS;
    awaitWaiting(0);
    assertEquals(200, status("/open", open));
  }

  @Test
  void missingMasksShutTheGateAndEachMemberWhoLeavesFreesHerSlot() {
    cluster.conduct = (_, _) -> Cluster.silent();
    for (int wave = 1; wave <= 2; wave++) {
      List<Sent> admitted = new ArrayList<>();
      for (int member = 0; member < OPENING; member++) {
        double before = admitted();
        admitted.add(join(member, null));
        eventually("her admission", () -> admitted() > before);
      }
      Sent next = join(OPENING, null);
      assertShortOf("authorities", next, Beat.Cause.AUTHORITIES, () -> 1);
      assertEquals(wave * OPENING, admitted());
      next.hold.leave();
      admitted.forEach(sent -> sent.hold.leave());
    }
  }

  @Test
  void aStalledBoardShutsTheGateAndAPostThatIsLeftOpensIt() {
    List<byte[]> ballots =
        IntStream.range(0, POSTING / PLACES)
            .boxed()
            .flatMap(
                batch ->
                    IntStream.range(batch * PLACES, (batch + 1) * PLACES)
                        .parallel()
                        .mapToObj(this::attempt)
                        .map(voter -> voter.finishFrom(open(voter)))
                        .toList()
                        .stream())
            .toList();
    cluster.conduct = (call, honest) -> call.toAuthority() ? honest.get() : Cluster.silent();
    List<Sent> posts = ballots.stream().map(ballot -> send("/ballots", ballot)).toList();
    // Now and then one is let in, to try the board.
    List<Sent> line =
        IntStream.range(POSTING, POSTING + PLACES).mapToObj(i -> join(i, null)).toList();
    assertShortOf(
        "board", line.getLast(), Beat.Cause.BOARD, () -> POSTING + PLACES - (int) admitted());
    posts.getFirst().awaitBeat(Beat.Cause.BOARD);

    cluster.atOnce(
        () -> {
          posts.getFirst().hold.leave();
          line.forEach(next -> assertEquals(200, next.status()));
        });
    posts.forEach(post -> post.hold.leave());
    eventually(
        "the board's copies being withdrawn",
        () ->
            cluster.calls.stream()
                .filter(call -> call.is("/ballots"))
                .allMatch(call -> call.request().hold().hasLeft()));
    eventually("the end of the line", () -> cluster.line(1).shortOf().isEmpty());
  }

  private void assertShortOf(String what, Sent waiting, Beat.Cause cause, IntSupplier held) {
    waiting.awaitBeat(cause);
    eventually(
        "a line that stands still",
        () -> cluster.line(1).shortOf().equals(what) && cluster.line(1).quotedWaitMs() == -1);
    eventually(
        "a count of just those who wait",
        () ->
            cluster.line(1).waiting() == held.getAsInt()
                && gauge("line.waiting") == held.getAsInt());
    assertTrue(cluster.line(1).longestWaitMs() > 0);
    String metrics = cluster.handle(1, Request.get("/metrics")).join().text();
    assertTrue(metrics.contains("quorate_line_short{of=\"" + what + "\"} 1"), metrics);
    assertTrue(metrics.contains("quorate_line_short{of=\"cpu\"} 0"), metrics);
    assertTrue(gauge("line.waiting") > 0);
    assertTrue(gauge("line.longest.wait.seconds") > 0);
  }

  private double admitted() {
    return cluster.metrics(1).registry().get("quorate.line.admitted").counter().count();
  }

  private void awaitWaiting(int members) {
    eventually(members + " in the line", () -> cluster.line(1).waiting() == members);
  }

  private Ticket ticketAt(int secondsFromOpening, int authority, int member) {
    cluster.clock.now = Parties.OPENS.plusSeconds(secondsFromOpening);
    return ticket(authority, member);
  }

  private Ticket ticket(int authority, int member) {
    Response reply = cluster.handle(authority, Request.get("/hello/" + member)).join();
    return Greeting.decode(parameters, reply.body()).ticket();
  }

  private Sent join(int member, @Nullable Ticket ticket) {
    Attempt voter = attempt(member);
    return send("/open", voter.openRequest(voter.order(Parties.ALL), ticket));
  }

  private Sent send(String path, byte[] body) {
    Deque<Beat> beats = new ConcurrentLinkedDeque<>();
    Heartbeats hold =
        new Heartbeats(
            bytes -> {
              if (Waiting.inBeat(parameters, bytes).isEmpty()) {
                beats.add(Beat.decode(bytes));
              }
            });
    return new Sent(hold, cluster.handle(1, Request.post(path, body).withHold(hold)), beats);
  }

  /** The members whose masks the sealer has ordered from authority 2, in order. */
  private List<Integer> ordered() {
    return cluster.calls.stream()
        .filter(call -> call.from() == 1 && call.isTo(Set.of(2)))
        .flatMap(call -> RelayFrame.decode(parameters, call.request().body()).jobs().stream())
        .map(MaskJob::member)
        .toList();
  }
}
