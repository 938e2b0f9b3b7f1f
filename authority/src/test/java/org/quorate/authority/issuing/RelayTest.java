package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.Attempt;
import org.quorate.authority.Fixture;
import org.quorate.authority.MemoryNetwork;
import org.quorate.authority.TestClock;
import org.quorate.authority.identity.Authority;
import org.quorate.group.Entropy;
import org.quorate.net.Caller;
import org.quorate.net.Handler;
import org.quorate.net.Metrics;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.CastingRequest;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskJob;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskOrder;
import org.quorate.protocol.OpenRequest;
import org.quorate.protocol.RelayFrame;
import org.quorate.protocol.StandbyProofs;
import org.quorate.protocol.UnwrapKey;

/** Authority 1 as a relay to the others, with time in the test's hands. */
@Timeout(120)
class RelayTest {
  private static final List<Integer> ALL = List.of(1, 2, 3, 4, 5, 6, 7);
  private static Fixture fixture;

  private final TestClock clock = new TestClock(Fixture.OPENS);
  private final AtomicLong uptime = new AtomicLong();
  private final AtomicLong stamps = new AtomicLong();
  private final MemoryNetwork network = new MemoryNetwork();
  private final List<CastingServer> servers = new ArrayList<>();
  private final List<Routes> routes = new ArrayList<>();
  private final Queue<byte[]> posted = new ConcurrentLinkedQueue<>();
  private final UnwrapKey key = UnwrapKey.draw(1, Entropy.secure()).getFirst();
  private AuthorityLinks sealersPeers;
  private VotingHours hours;

  @BeforeAll
  static void setUp(@TempDir Path folder) throws IOException {
    fixture = new Fixture(folder, 200);
  }

  @BeforeEach
  void start() {
    hours = new VotingHours(fixture.definition, clock);
    BoardRelay board =
        new BoardRelay(
            (_, ballot) -> Response.text(200, "posted " + posted.add(ballot)).now(),
            _ -> Response.text(404, "none").now());
    for (int j : ALL) {
      Authority self = fixture.authority(j);
      AuthorityLinks peers = new AuthorityLinks(self, network, uptime::get);
      sealersPeers = j == 1 ? peers : sealersPeers;
      servers.add(new CastingServer(self, hours, peers, 2, 100, uptime::get, new Metrics()));
      Routes own = new Routes();
      routes.add(own);
      servers.getLast().addTo(own, board);
      self.listing().servers().forEach(at -> network.handlers.put(at, r -> own.handle(from(1, r))));
    }
  }

  @AfterEach
  void stop() {
    servers.forEach(CastingServer::close);
    network.close();
  }

  @Test
  void oneServerGivesHerEveryMaskAndCarriesHerBallotOnce() {
    assertEquals(421, get("/members/3").status());
    Attempt voter = attempt(3, 1);
    Map<Integer, MaskNote> notes = voter.unwrap(key, open(voter).join().body());
    assertEquals(
        List.of(404, 421), List.of(get("/members/3").status(), get("/members/3").status()));

    Map<Integer, byte[]> masks = new HashMap<>();
    notes.forEach((j, note) -> masks.put(j, note.mask()));
    byte[] committed = voter.ask("/ahead/commit", voter.commitRequest(masks));
    byte[] ballot = voter.finish(voter.ask("/respond", voter.respondRequest(committed)));
    var verifier = new BallotVerifier(fixture.manifest, fixture.election.folder());
    assertTrue(verifier.verify(List.of(ballot)).getFirst().ok());

    assertEquals(421, post(2, "/ballots", ballot).status());
    assertEquals(200, post(1, "/ballots", ballot).status());
    assertEquals(421, post(1, "/ballots", ballot).status());
    assertEquals(1, posted.size());
  }

  @Test
  void aFrameIsTakenOnlyOnItsSealersLinkAndSpendsNoneOfHerAllowance() {
    MaskJob job = new MaskJob(3, 1, key.wrapKey().group(), key.wrapKey());
    Request frame =
        Request.post(AuthorityLinks.PATH, new RelayFrame(1, Collections.nCopies(48, job)).encode());
    assertEquals(403, routes.get(1).handle(frame).join().status());
    assertEquals(403, routes.get(1).handle(from(3, frame)).join().status());
    for (int i = 0; i < 10; i++) {
      assertEquals(200, routes.get(1).handle(from(1, frame)).join().status());
    }
    Attempt voter = attempt(3, 2);
    voter.finishFrom(voter.ask("/open", voter.openRequest()));
  }

  @Test
  void aStalledAuthorityHoldsUpVotersOnlyUntilItIsFoundSilent() {
    stall(address(4, 0));
    CompletableFuture<Response> first = open(attempt(3, 1));
    watchUntil(_ -> first.isDone());
    watchUntil(peers -> peers.silent().equals(List.of(4)));

    Attempt voter = attempt(4, 1);
    byte[] reply = open(voter).join().body();
    Map<Integer, MaskNote> notes = voter.unwrap(key, reply);
    assertEquals(List.of(1, 2, 3, 5, 6, 7), List.copyOf(notes.keySet()));
    assertEquals(List.of(4), notes.get(1).silent());
    byte[] proofs = delivery(reply).standby();
    StandbyProofs.decode(proofs).verify(fixture.manifest, 4);
  }

  @Test
  void whenAllAreSlowNoneIsSilentAndSheIsNotSentToThemDirectly() {
    List.copyOf(network.handlers.keySet()).forEach(this::stall);
    var held =
        sealersPeers.ask(2, List.of(new MaskJob(3, 1, key.wrapKey().group(), key.wrapKey())));
    watchUntil(_ -> uptime.get() > 4 * AuthorityLinks.LONGEST_WAIT);
    assertFalse(held.isDone());
    assertEquals(List.of(), sealersPeers.silent());
  }

  @Test
  void anAuthorityWithOneServerLeftIsNotSilent() {
    stall(address(7, 0));
    for (int member = 0; member < 8; member++) {
      CompletableFuture<Response> reply = open(attempt(member, 1));
      watchUntil(_ -> reply.isDone());
      assertTrue(delivery(reply.join().body()).notes().containsKey(7));
    }
    network.handlers.remove(address(7, 0));
    assertTrue(delivery(open(attempt(9, 1)).join().body()).notes().containsKey(7));
    assertFalse(sealersPeers.silent().contains(7));
  }

  @Test
  void anAuthorityThatRefusesIsSilentAtOnceAndBackWithItsFirstAnswer() {
    var handler = network.handlers.remove(address(5, 0));
    assertFalse(delivery(open(attempt(3, 1)).join().body()).notes().containsKey(5));
    assertEquals(List.of(5), sealersPeers.silent());

    network.handlers.put(address(5, 0), handler);
    assertTrue(delivery(open(attempt(4, 1)).join().body()).notes().containsKey(5));
    assertEquals(List.of(), sealersPeers.silent());
  }

  @Test
  void underLoadAnAuthorityThatReturnsIsNotWaitedForUntilItHasKeptUp() {
    var handler = network.handlers.remove(address(5, 0));
    sealersPeers.issued(100 * AuthorityLinks.LOAD);
    watchUntil(_ -> uptime.get() > Duration.ofSeconds(1).toNanos());
    network.handlers.put(address(5, 0), handler);

    long back = uptime.get();
    assertTrue(delivery(open(attempt(3, 1)).join().body()).notes().containsKey(5));
    assertEquals(List.of(5), sealersPeers.silent());
    watchUntil(
        peers -> {
          peers.issued(AuthorityLinks.LOAD);
          return peers.silent().isEmpty();
        });
    assertTrue(uptime.get() - back >= PeerServer.TRIAL_UNDER_LOAD);
  }

  @Test
  void aServerThatFourOthersFindSlowSendsVotersElsewhereAndThenTakesThemGradually() {
    var calm = Map.copyOf(network.handlers);
    for (int j = 2; j <= 5; j++) {
      watchUntil(_ -> network.unanswered.get() == 0 && uptime.get() > 0);
      assertEquals(200, get("/ready").status());
      Handler honest = calm.get(address(j, 0));
      network.handlers.put(
          address(j, 0),
          r -> honest.handle(r).thenApply(ok -> ok.withHeader(AuthorityLinks.FINDS_SILENT, "1")));
      long until = uptime.get() + Duration.ofSeconds(1).toNanos();
      watchUntil(_ -> uptime.get() > until);
    }
    long welcomed = IntStream.range(0, 1000).filter(_ -> get("/ready").status() == 200).count();
    assertTrue(welcomed > 0 && welcomed < 200, "few, but never none: " + welcomed);

    network.handlers.putAll(calm);
    long back = uptime.get();
    watchUntil(
        peers -> {
          peers.issued(AuthorityLinks.LOAD);
          return peers.welcome() == 1 && uptime.get() - back > Duration.ofSeconds(2).toNanos();
        });
    assertTrue(uptime.get() - back >= AuthorityLinks.RAMP);
    assertEquals(200, get("/ready").status());
  }

  @Test
  void anAuthorityOnTrialGetsEveryFrameUntilEnoughOthersReportItToo() {
    var calm = Map.copyOf(network.handlers);
    network.handlers.remove(address(5, 0));
    sealersPeers.issued(100 * AuthorityLinks.LOAD);
    watchUntil(_ -> uptime.get() > Duration.ofSeconds(1).toNanos());
    network.handlers.putAll(calm);
    var jobs = List.of(new MaskJob(3, 1, key.wrapKey().group(), key.wrapKey()));
    assertEquals(1, sealersPeers.ask(5, jobs).join().size());

    stall(address(5, 0));
    for (int j = 2; j <= 4; j++) {
      assertFalse(sealersPeers.ask(5, jobs).isDone());
      Handler honest = calm.get(address(j, 0));
      network.handlers.put(
          address(j, 0),
          r -> honest.handle(r).thenApply(ok -> ok.withHeader(AuthorityLinks.FINDS_SILENT, "5,6")));
      assertEquals(1, sealersPeers.ask(j, jobs).join().size());
      sealersPeers.watch();
    }
    assertEquals(List.of(), sealersPeers.ask(5, jobs).getNow(null));
  }

  @Test
  void idleAuthoritiesOnTrialDoNotMakeALoadedOneLookSlow() {
    var calm = Map.copyOf(network.handlers);
    List<Integer> away = List.of(2, 4, 6);
    away.forEach(j -> network.handlers.remove(address(j, 0)));
    sealersPeers.issued(100 * AuthorityLinks.LOAD);
    watchUntil(_ -> uptime.get() > Duration.ofSeconds(1).toNanos());
    network.handlers.putAll(calm);
    var jobs = List.of(new MaskJob(3, 1, key.wrapKey().group(), key.wrapKey()));
    away.forEach(j -> assertEquals(1, sealersPeers.ask(j, jobs).join().size()));

    stall(address(3, 0));
    long began = uptime.get();
    assertFalse(sealersPeers.ask(3, jobs).isDone());
    watchUntil(peers -> peers.silent().contains(3));
    assertTrue(uptime.get() - began >= AuthorityLinks.LONGEST_WAIT + PeerServer.SILENT_AFTER / 2);
  }

  @Test
  void whenAllComeBackAtOnceNoneIsKeptOnTrial() {
    var handlers = Map.copyOf(network.handlers);
    network.handlers.clear();
    sealersPeers.issued(100 * AuthorityLinks.LOAD);
    watchUntil(_ -> uptime.get() > Duration.ofSeconds(1).toNanos());
    network.handlers.putAll(handlers);

    long back = uptime.get();
    watchUntil(peers -> peers.silent().size() <= 3);
    assertTrue(uptime.get() - back < PeerServer.RECOVERED_AFTER);
  }

  @Test
  void otherSealersFramesCanMakeAServerQueueItsOwnReaders() {
    // Each look at this clock finds 60 ms gone, so every frame seems to have queued too long.
    Authority self = fixture.authority(2);
    LongSupplier racing = () -> uptime.addAndGet(Duration.ofMillis(60).toNanos());
    Routes own = new Routes();
    AuthorityLinks peers = new AuthorityLinks(self, network, uptime::get);
    stall(address(3, 0));
    servers.add(new CastingServer(self, hours, peers, 1, 1000, racing, new Metrics()));
    servers
        .getLast()
        .addTo(own, new BoardRelay((_, _) -> WorkQueue.FULL.now(), _ -> WorkQueue.FULL.now()));
    MaskOrder order = new MaskOrder(List.of(3), key.wrapKey());
    Request probe =
        from(1, Request.post(AuthorityLinks.PATH, new RelayFrame(1, List.of()).encode()));
    for (int member = 0; ; member++) {
      byte[] open = attempt(member, 2).openRequest(new OpenRequest(1, MaskNote.NO_PASS, order));
      CompletableFuture<Response> reply = own.handle(Request.post("/ahead/open", open));
      if (reply.isDone()) {
        // It is alone in being busy, so she is better off at another sealer.
        assertEquals(503, reply.join().status());
        assertFalse(reply.join().isQueued());
        assertTrue(own.handle(probe).join().headers().containsKey(AuthorityLinks.SHEDDING));
        for (int j : List.of(1, 4, 5)) {
          for (String at : fixture.authority(j).listing().servers()) {
            Handler calm = network.handlers.get(at);
            network.handlers.put(
                at,
                r -> calm.handle(r).thenApply(ok -> ok.withHeader(AuthorityLinks.SHEDDING, "1")));
          }
        }
        while (!peers.areMostlyShedding()) {
          uptime.addAndGet(Duration.ofMillis(10).toNanos());
          peers.watch();
          LockSupport.parkNanos(1_000_000);
        }
        for (int next = member; !reply.isDone() || !reply.join().isQueued(); next++) {
          own.handle(probe).join();
          open = attempt(next, 2).openRequest(new OpenRequest(1, MaskNote.NO_PASS, order));
          reply = own.handle(Request.post("/ahead/open", open));
        }
        // She was in line at the close, so she is not told that she came too late.
        clock.now = Fixture.CLOSES;
        CompletableFuture<Response> again = own.handle(Request.post("/ahead/open", open));
        assertTrue(!again.isDone() || again.join().status() == 503);
        uptime.addAndGet(Duration.ofMinutes(1).toNanos());
        assertEquals(410, own.handle(Request.post("/ahead/open", open)).join().status());
        return;
      }
      own.handle(probe).join();
    }
  }

  @Test
  void aMemberWhoCameInTimeMayChangeSealerInTheGracePeriodAndNobodyElse() {
    Attempt first = attempt(3, 1);
    byte[] pass = first.unwrap(key, open(first).join().body()).get(2).pass();
    clock.now = Fixture.CLOSES;

    assertEquals(410, post(2, "/open", openRequest(attempt(3, 2), 2, MaskNote.NO_PASS)).status());
    assertEquals(410, post(2, "/open", openRequest(attempt(4, 2), 2, pass)).status());
    assertEquals(410, post(3, "/open", openRequest(attempt(3, 3), 3, pass)).status());
    Attempt second = attempt(3, 2);
    byte[] opened = second.ask("/open", openRequest(second, 2, pass));
    MaskNote late = MaskNote.decode(fixture.manifest.parameters(), delivery(opened).notes().get(2));
    assertTrue(IntStream.range(0, late.pass().length).allMatch(i -> late.pass()[i] == 0));
    second.finishFrom(opened);
  }

  @Test
  void aSealerWithFarMoreWaitingThanMostIsFloodingEvenWithTwoOthers() {
    LinkShares shares = new LinkShares(7, 3);
    for (int sealer = 1; sealer <= 3; sealer++) {
      assertTrue(shares.enter(sealer, LinkShares.ALLOWANCE, List.of()));
      assertFalse(shares.enter(sealer, 1, List.of()));
    }
    assertTrue(shares.enter(4, LinkShares.ALLOWANCE, List.of()));
    assertTrue(shares.enter(1, 2 * LinkShares.ALLOWANCE, List.of()));
  }

  @Test
  void sealersThatCarryTheVotersOfThreeSilentOnesAreNotFlooding() {
    LinkShares shares = new LinkShares(7, 3);
    List<Integer> silent = List.of(5, 6, 7);
    for (int turn = 0; turn < 10; turn++) {
      for (int sealer = 1; sealer <= 3; sealer++) {
        assertTrue(shares.enter(sealer, LinkShares.ALLOWANCE, silent));
      }
    }
    assertFalse(shares.enter(1, 12 * LinkShares.ALLOWANCE, silent));
  }

  @Test
  void floodersGainNothingByKeepingSilent() {
    LinkShares shares = new LinkShares(7, 3);
    List<Integer> silent = List.of(5, 6, 7);
    silent.forEach(sealer -> assertTrue(shares.enter(sealer, LinkShares.ALLOWANCE, silent)));
    silent.forEach(sealer -> assertFalse(shares.enter(sealer, 1, silent)));
  }

  @Test
  void aDistantServerIsNotSlowAndAShortPauseIsNotSilence() {
    long ms = Duration.ofMillis(1).toNanos();
    PeerServer server = new PeerServer(null);
    server.answered(200 * ms, false, 0);
    assertEquals(10 * ms, server.excess(210 * ms));

    server.judge(true, false, 0);
    server.judge(true, false, PeerServer.SILENT_AFTER - 1);
    assertFalse(server.isSilent());
    server.judge(true, false, PeerServer.SILENT_AFTER);
    server.judge(false, false, PeerServer.SILENT_AFTER + 1);
    assertTrue(server.isSilent());
    server.judge(false, false, PeerServer.SILENT_AFTER + 1 + PeerServer.RECOVERED_AFTER);
    assertFalse(server.isSilent());
  }

  /** Lets time pass, but never while a server that is going to answer is still at work. */
  private void watchUntil(Predicate<AuthorityLinks> done) {
    eventually(
        "the sealer's judgement",
        () -> {
          if (network.unanswered.get() == 0 && !done.test(sealersPeers)) {
            uptime.addAndGet(AuthorityLinks.WATCH_EVERY.toNanos());
            sealersPeers.watch();
          }
          return done.test(sealersPeers);
        });
  }

  private void stall(String address) {
    network.handlers.put(address, MemoryNetwork.STALLED);
  }

  private String address(int authority, int server) {
    return fixture.definition.authority(authority).servers().get(server);
  }

  private Delivery delivery(byte[] opened) {
    return Delivery.decode(fixture.manifest.parameters(), CastingRequest.Step.OPEN, opened);
  }

  private Attempt attempt(int member, int sealer) {
    return new Attempt(fixture, member, sealer, this::post);
  }

  private byte[] openRequest(Attempt voter, int sealer, byte[] pass) {
    return voter.openRequest(
        new OpenRequest(stamps.incrementAndGet(), pass, MaskOrder.plain(sealer)));
  }

  private CompletableFuture<Response> open(Attempt voter) {
    MaskOrder order = new MaskOrder(ALL, key.wrapKey());
    byte[] request =
        voter.openRequest(new OpenRequest(stamps.incrementAndGet(), MaskNote.NO_PASS, order));
    return routes.getFirst().handle(Request.post("/open", request));
  }

  private Response post(int authority, String path, byte[] body) {
    return routes.get(authority - 1).handle(Request.post(path, body)).join();
  }

  private Response get(String path) {
    return routes.getFirst().handle(Request.get(path)).join();
  }

  private static Request from(int authority, Request request) {
    Caller caller = new Caller(authority, Pin.of(fixture.definition.authority(authority).pin()));
    return new Request(request.method(), request.path(), request.body(), Map.of(), caller);
  }
}
