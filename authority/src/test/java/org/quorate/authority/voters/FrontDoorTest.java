package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.authority.Attempt;
import org.quorate.base.Json;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.health.UnfinishedStatus;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Caller;
import org.quorate.net.Heartbeats;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.line.CastAck;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.OpenHeaders;
import org.quorate.protocol.line.Ticket;

/** Authority 1 behind its door: acks, seats, hours, and what rides on an open. */
class FrontDoorTest extends ClusterFixture {
  /** More than an idle server has. */
  private static final int SEATS = 80;

  private static final Duration TICK = Duration.ofMillis(50);

  private record Sent(Heartbeats hold, CompletableFuture<Response> reply, List<CastAck> acks) {
    int status() {
      return reply.join().status();
    }

    @Nullable String header(String name) {
      return reply.join().headers().get(name);
    }
  }

  private CompletableFuture<Boolean> released = new CompletableFuture<>();

  @Override
  @BeforeEach
  void startCluster() {
    released = new CompletableFuture<>();
    super.startCluster();
  }

  /** Each member has a source and a connection of her own. */
  private Sent send(int member, String path, byte[] body, boolean hasWaited) {
    List<CastAck> acks = new CopyOnWriteArrayList<>();
    Heartbeats hold = new Heartbeats(beat -> acks.add(CastAck.decode(beat)));
    Request request =
        new Request("POST", path, body, Map.of(), new Caller(member, null, member, hasWaited));
    return new Sent(hold, cluster.handle(1, request.withHold(hold)), acks);
  }

  private Sent open(int member, String path, @Nullable Ticket ticket, boolean hasWaited) {
    Attempt voter = attempt(member);
    return send(member, path, voter.openRequest(voter.order(Parties.ALL), ticket), hasWaited);
  }

  private Sent open(int member, @Nullable Ticket ticket) {
    return open(member, "/open", ticket, true);
  }

  private byte[] ballot(int member) {
    Attempt voter = attempt(member);
    return voter.finishFrom(send(member, "/open", voter.openRequest(), true).reply.join().body());
  }

  private Ticket ticket(int authority, int member) {
    Response hello = cluster.handle(authority, Request.get("/hello/" + member)).join();
    return Greeting.decode(parameters, hello.body()).ticket();
  }

  /** Moves the clock on, since a round may have to gather. */
  private boolean hasAdmitted(int sessions) {
    cluster.pass(Duration.ofMillis(5));
    return cluster.metrics(1).registry().get("quorate.line.admitted").counter().count() >= sessions;
  }

  private void awaitTaken(int seats) {
    eventually(seats + " seats taken", () -> gauge("door.seats.taken") == seats);
  }

  /** Opens whose masks do not come take every seat. */
  private List<Sent> fillSeats() {
    cluster.conduct = (call, honest) -> call.is("/relay") ? held(honest.get()) : honest.get();
    List<Sent> inside = IntStream.range(100, 100 + SEATS).mapToObj(i -> open(i, null)).toList();
    eventually("their sessions", () -> gauge("booth.sessions") == SEATS);
    awaitTaken(SEATS);
    return inside;
  }

  /** The members whose masks the sealer has ordered from authority 2, but for those above. */
  private List<Integer> ordered() {
    return cluster.orderedBy(1).stream().filter(member -> member < 100).toList();
  }

  private CompletableFuture<Response> held(CompletableFuture<Response> reply) {
    return released.thenCompose(_ -> reply);
  }

  @Test
  void anOpenAfterCastGetsOneAckAndNoOtherStepGetsAny() {
    List<Sent> inside = fillSeats();
    Sent ahead = open(3, "/ahead/open", null, true);
    for (int i = 0; i < 10; i++) {
      cluster.pass(TICK);
    }
    released.complete(true);
    cluster.runClock();
    assertEquals(200, ahead.status());
    assertEquals(List.of(), ahead.acks);
    for (Sent sent : inside) {
      assertEquals(200, sent.status());
      assertEquals(List.of(CastAck.WORKING), sent.acks);
    }
    awaitTaken(0);
  }

  @Test
  void aWholeVisitLeavesNoSeatTakenAndNorDoRefusalsOrThoseWhoLeave() {
    cluster.runClock();
    byte[] ballot = ballot(3);
    assertEquals(200, send(3, "/ballots", ballot, false).status());
    byte[] forged = attempt(4).openRequest();
    forged[forged.length - 40] ^= 1;
    assertTrue(List.of(400, 403).contains(send(4, "/open", forged, true).status()));
    byte[] once = attempt(5).openRequest();
    assertEquals(200, send(5, "/open", once, true).status());
    assertEquals(409, send(5, "/open", once, true).status());
    IntStream.range(10, 40).forEach(i -> open(i, "/open", null, i % 2 == 0).hold.leave());
    awaitTaken(0);
  }

  @Test
  void anOpenOnAConnectionThatExistsWaitsInTheLineAndCountsForTheOfficer() {
    fillSeats();
    Sent leaver = open(3, "/open", null, false);
    Sent booth = open(4, "/open", null, false);
    assertEquals(List.of(CastAck.WORKING), booth.acks);
    assertEquals(2, gauge("door.waiting"));
    leaver.hold.leave();
    assertEquals(1, gauge("door.waiting"));
    Response status = cluster.handle(1, Request.get(UnfinishedStatus.PATH)).join();
    assertTrue(Json.read(status.body(), UnfinishedStatus.class).members() > SEATS);
    assertEquals(SEATS, gauge("booth.sessions"));
    released.complete(true);
    cluster.runClock();
    assertEquals(200, booth.status());
  }

  @Test
  void opensGoInTheOrderOfTheirComingWhateverTheirTicketsAndOneWhoLeftCostsNoMask() {
    cluster.clock.now = Parties.OPENS.minus(Duration.ofDays(7));
    Ticket weekOld = ticket(2, 12);
    cluster.clock.now = Parties.OPENS;
    Ticket old = ticket(2, 13);
    cluster.clock.now = Parties.OPENS.plusSeconds(60);
    List<Sent> inside = fillSeats();
    open(10, "/open", null, false);
    open(11, "/open", null, false).hold.leave();
    open(12, "/open", weekOld, false);
    open(13, "/open", old, false);
    assertEquals(3, gauge("door.waiting"));
    inside.forEach(sent -> sent.hold.leave());
    Eventually.sees("their orders", this::ordered, members -> members.size() >= 3);
    assertEquals(List.of(10, 12, 13), ordered());
  }

  @Test
  void anOpenWhoseHandshakeWentAheadWaitsInTheLineAndIsAckedOnlyWithItsSeat() {
    List<Sent> inside = fillSeats();
    List<byte[]> acks = new CopyOnWriteArrayList<>();
    Caller caller = new Caller(3, null, 3, false, true);
    Request open = new Request("POST", "/open", attempt(3).openRequest(), Map.of(), caller);
    var _ = cluster.handle(1, open.withHold(new Heartbeats(acks::add)));
    assertEquals(1, gauge("door.waiting"));
    assertEquals(0, acks.size());
    inside.forEach(sent -> sent.hold.leave());
    Eventually.sees("her order", this::ordered, members -> members.contains(3));
    assertEquals(1, acks.size());
  }

  /** Were each of its opens to earn credit, it could pay for all of these places. */
  @Test
  void oneCodeThatTakesManyPlacesInTheLineKeepsNobodyOut() {
    List<Sent> inside = fillSeats();
    for (int i = 1; i <= 30; i++) {
      Sent earning = open(3, null);
      int sessions = SEATS + i;
      eventually("its session", () -> hasAdmitted(sessions));
      earning.hold.leave();
    }
    byte[] again = attempt(3).openRequest();
    List<Sent> places =
        IntStream.range(0, 400).mapToObj(_ -> send(3, "/open", again, false)).toList();
    places.subList(0, 200).forEach(sent -> sent.hold.leave());
    assertEquals(200, gauge("door.untrusted"));
    open(10, "/open", null, false);
    assertEquals(1, gauge("door.waiting"));
    inside.forEach(sent -> sent.hold.leave());
    Eventually.sees("her order", this::ordered, members -> members.contains(10));
  }

  /** B2201. */
  @Test
  void theWaitAtHomeCountsForTheOperatorAndForTheOfficersClose() {
    cluster.server(1).callsAfter(90_000);
    cluster.pass(TICK);
    assertEquals(90_000, cluster.line(1).quotedWaitMs());
    assertEquals(90, gauge("line.longest.wait.seconds"));
    Response status = cluster.handle(1, Request.get(UnfinishedStatus.PATH)).join();
    assertEquals(90_000, Json.read(status.body(), UnfinishedStatus.class).longestWaitMs());
  }

  /** B2961. */
  @Test
  void theTimeForWhichTheCallStandsStillCountsOnceForOneInTheLine() {
    cluster.server(1).callsAfter(20_000);
    var _ = fillSeats();
    var _ = open(10, "/open", null, false);
    cluster.pass(Duration.ofSeconds(1));
    cluster.server(1).callsAfter(21_000);
    cluster.pass(TICK);
    assertEquals(21_050, cluster.line(1).longestWaitMs());
  }

  @Test
  void aPostTakesASeatOnceItIsASecondOldAndItsAckSaysIfNoReplicaAnswers() {
    cluster.runClock();
    byte[] ballot = ballot(3);
    cluster.conduct = (call, honest) -> call.is("/ballots") ? held(honest.get()) : honest.get();
    cluster.serversReachBoard = false;
    Sent post = send(3, "/ballots", ballot, false);
    assertEquals(CastAck.NO_BOARD, post.acks.getFirst());
    awaitTaken(1);
    assertTrue(cluster.load(1).boardMs() >= 1_000, cluster.load(1).toString());
    eventually("its last ack", () -> post.acks.size() == CastingLimits.ACKS);
    released.complete(true);
    assertEquals(200, post.status());
    assertEquals(CastingLimits.ACKS, post.acks.size());
    awaitTaken(0);
  }

  @Test
  void anOpenWithNoTicketGetsOneThatAnotherSealerTakesAfterTheDeadline() {
    cluster.runClock();
    cluster.clock.now = Parties.CLOSES.minusMillis(1);
    String header = Objects.requireNonNull(open(3, null).header(OpenHeaders.TICKET));
    Ticket ticket = OpenHeaders.ticket(parameters, header);
    assertNull(open(3, ticket).header(OpenHeaders.TICKET));
    cluster.clock.now = Parties.CLOSES.plusSeconds(1);
    Attempt voter = attempt(3, 2);
    assertAllFresh(
        voter.finishFrom(voter.ask("/open", voter.openRequest(voter.order(Parties.ALL), ticket))));
  }

  @Test
  void aServerThatKeptAnyoneWaitingAtTheDeadlineRefusesNobodyAsLate() {
    cluster.clock.now = Parties.CLOSES.minusMillis(1);
    fillSeats();
    Sent waited = open(3, "/open", null, false);
    cluster.clock.now = Parties.CLOSES.plusSeconds(1);
    // As one whose hello waited does. No tick has passed.
    Sent seatedLate = open(4, null);
    released.complete(true);
    cluster.runClock();
    assertEquals(List.of(200, 200), List.of(waited.status(), seatedLate.status()));
    assertEquals(Parties.CLOSES.toEpochMilli() - 1, ticket(1, 5).time());
  }

  @Test
  void aLookUpProvesHerEarlierBallotOrSaysWhetherTheBoardWasHeard() {
    cluster.runClock();
    String path = "/ahead/open" + OpenHeaders.LOOK_UP;
    assertEquals(Greeting.NO_BALLOT, open(3, path, null, true).header(Greeting.LOOK_UP_HEADER));
    assertNull(open(3, "/ahead/open", null, true).header(Greeting.LOOK_UP_HEADER));
    assertEquals(200, status("/ballots", ballot(3)));
    Response voted = open(3, path, null, true).reply.join();
    assertEquals(409, voted.status());
    assertEquals(1, Proven.decode(voted.body()).verify(parties.manifest.policy()).index());

    cluster.conduct = (call, honest) -> call.is("/hints") ? Cluster.dead() : honest.get();
    Sent unchecked = open(3, path, null, true);
    assertEquals(200, unchecked.status());
    assertNull(unchecked.header(Greeting.LOOK_UP_HEADER));
    Response hello = cluster.handle(1, Request.get("/hello/3/look-up")).join();
    assertFalse(hello.headers().containsKey(Greeting.LOOK_UP_HEADER));
  }

  /** B2523. No session is opened after the close, and seats must not fall for that. */
  @Test
  void seatsGrowWithTheMembersWhoAreToldOfTheClose() {
    cluster.board.close();
    cluster.doChores();
    eventually("the close", () -> cluster.load(1).closed());
    for (int i = 0; i < 4 * SEATS; i++) {
      assertEquals(410, cluster.handle(1, Request.get("/hello/5")).join().status());
    }
    assertTrue(gauge("door.seats") >= 2 * SEATS, gauge("door.seats") + " seats");
  }

  @Test
  void theCloseIsProvenToAllWhoWaitInTheLineOrForMasks() {
    List<Sent> inside = fillSeats();
    Sent inLine = open(3, "/open", null, false);
    cluster.board.close();
    cluster.doChores();
    cluster.runClock();
    inLine.reply.join();
    Sent hello = new Sent(new Heartbeats(), cluster.handle(1, Request.get("/hello/5")), List.of());
    for (Sent sent : List.of(inside.getFirst(), inside.getLast(), inLine, open(5, null), hello)) {
      Response reply = sent.reply.join();
      assertEquals(410, reply.status());
      assertEquals(1, Proven.decode(reply.body()).verify(parties.manifest.policy()).index());
    }
    assertTrue(cluster.load(1).closed());
    awaitTaken(0);
  }
}
