package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.authority.Attempt;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Caller;
import org.quorate.net.Endpoint;
import org.quorate.net.Heartbeats;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.line.Greeting;
import org.quorate.protocol.line.OpenHeaders;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.RelayFrame;
import org.quorate.protocol.masking.WrapKey;

/** Authority 1's line: tickets, hours, leaving, and what its operator sees. */
class LineTest extends ClusterFixture {
  private static final int BATCH = 8;

  /** No more opens may await their masks on one core. */
  private static final int OPENING = 96;

  private static final int POSTING = 128;

  /** The grace period is over. */
  private static final Instant SHUT = Parties.CLOSES.plus(Parties.GRACE);

  /** A request that the server may hold. */
  private record Sent(Heartbeats hold, CompletableFuture<Response> reply) {
    int status() {
      return reply.join().status();
    }
  }

  private final AtomicInteger callers = new AtomicInteger();

  @BeforeEach
  void runClock() {
    cluster.runClock();
  }

  @Test
  void aTicketSignsNothingButHerIndexAndTheTime() {
    cluster.clock.now = Parties.OPENS.plusSeconds(5);
    Ticket ticket = ticket(2, 3);
    assertEquals(Parties.OPENS.plusSeconds(5).toEpochMilli(), ticket.time());
    assertTrue(ticket.isFor(parties.manifest, 3));
    assertFalse(ticket.isFor(parties.manifest, 4));
    for (String path : List.of("/hello/200", "/hello/-1", "/hello/3/anything", "/hello/")) {
      assertEquals(400, cluster.handle(2, Request.get(path)).join().status(), path);
    }
  }

  @Test
  void onlyHerOwnTicketFromBeforeTheDeadlineLetsHerStartInTheGracePeriod() {
    cluster.clock.now = Parties.OPENS.minusMillis(1);
    assertEquals(OpenHeaders.TOO_EARLY, join(3, null).status());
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
    held.forEach(sent -> assertEquals(410, sent.status()));
    Attempt voter = attempt(3);
    voter.finishFrom(voter.ask("/open", voter.openRequest(voter.order(Parties.ALL), inTime)));
    started.finishFrom(opened);
    assertEquals(List.of(8, 9, 3), cluster.orderedBy(1));

    cluster.clock.now = Parties.CLOSES.plus(Parties.GRACE);
    assertEquals(410, join(3, inTime).status());
    assertEquals(410, status("/commit", slowCommit));
    cluster.doChores();
    assertEquals(0, gauge("booth.sessions"));
    assertEquals(0, gauge("door.seats.taken"));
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
    assertEquals(410, join(8, null).status());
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
  void missingMasksStopTheLineAndEachMemberWhoLeavesFreesHerSeat() {
    cluster.conduct = (_, _) -> Cluster.silent();
    for (int wave = 1; wave <= 2; wave++) {
      double before = admitted();
      List<Sent> all = IntStream.rangeClosed(0, OPENING).mapToObj(i -> join(i, null)).toList();
      assertShortOf("authorities", () -> all.size() - (int) (admitted() - before));
      assertTrue(admitted() > before && admitted() <= before + OPENING, admitted() + " let in");
      all.reversed().forEach(sent -> sent.hold.leave());
      eventually("free seats", () -> gauge("door.seats.taken") == 0);
    }
  }

  @Test
  void aStalledBoardStopsTheLineAndPostsThatAreLeftStartIt() {
    List<byte[]> ballots =
        IntStream.range(0, POSTING / BATCH)
            .boxed()
            .flatMap(
                batch ->
                    IntStream.range(batch * BATCH, (batch + 1) * BATCH)
                        .parallel()
                        .mapToObj(this::attempt)
                        .map(voter -> voter.finishFrom(open(voter)))
                        .toList()
                        .stream())
            .toList();
    cluster.conduct = (call, honest) -> call.toAuthority() ? honest.get() : Cluster.silent();
    List<Sent> posts = ballots.stream().map(ballot -> send("/ballots", ballot)).toList();
    eventually("no free seat", () -> gauge("door.seats.taken") >= gauge("door.seats") - 1);
    // Now and then one is let in, to try the board.
    List<Sent> line =
        IntStream.range(POSTING, POSTING + BATCH).mapToObj(i -> join(i, null)).toList();
    assertShortOf("board", () -> POSTING + BATCH - (int) admitted());

    posts.forEach(post -> post.hold.leave());
    line.forEach(next -> assertEquals(200, next.status()));
    eventually(
        "the board's copies being withdrawn",
        () ->
            cluster.calls.stream()
                .filter(call -> call.is("/ballots"))
                .allMatch(call -> call.request().hold().hasLeft()));
    eventually("the end of the line", () -> cluster.line(1).shortOf().isEmpty());
  }

  private void assertShortOf(String what, IntSupplier held) {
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

  private Ticket ticket(int authority, int member) {
    Response reply = cluster.handle(authority, Request.get("/hello/" + member)).join();
    return Greeting.decode(parameters, reply.body()).ticket();
  }

  private Sent join(int member, @Nullable Ticket ticket) {
    Attempt voter = attempt(member);
    return send("/open", voter.openRequest(voter.order(Parties.ALL), ticket));
  }

  /** Each comes from a source of its own. */
  private Sent send(String path, byte[] body) {
    Heartbeats hold = new Heartbeats();
    int caller = callers.incrementAndGet();
    Request request =
        new Request("POST", path, body, Map.of(), new Caller(caller, null, caller, false));
    return new Sent(hold, cluster.handle(1, request.withHold(hold)));
  }
}
