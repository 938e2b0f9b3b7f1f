package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.Attempt;
import org.quorate.authority.Fixture;
import org.quorate.authority.MemoryNetwork;
import org.quorate.authority.TestClock;
import org.quorate.authority.identity.Authority;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.net.Caller;
import org.quorate.net.Metrics;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.CommitReply;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.FirstMove;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskReply;

/** Seven servers, with time in the test's hands. Authority 1 is the sealer. */
class CastingServerTest {
  private static final int CAPACITY = 16;
  private static Fixture fixture;

  private final TestClock clock = new TestClock(Fixture.OPENS);
  private final AtomicLong uptime = new AtomicLong();
  private final VotingHours hours = new VotingHours(fixture.definition, clock);
  private final List<CastingServer> servers = new ArrayList<>();
  private final List<Routes> routes = new ArrayList<>();
  private final MemoryNetwork nobody = new MemoryNetwork();
  private final Metrics sealerMetrics = new Metrics();

  @BeforeAll
  static void setUp(@TempDir Path folder) throws IOException {
    fixture = new Fixture(folder, 200);
  }

  @BeforeEach
  void startServers() {
    for (int j = 1; j <= 7; j++) {
      Metrics metrics = j == 1 ? sealerMetrics : new Metrics();
      Authority self = fixture.authority(j);
      AuthorityLinks peers = new AuthorityLinks(self, nobody, uptime::get);
      servers.add(new CastingServer(self, hours, peers, 4, CAPACITY, uptime::get, metrics));
      routes.add(new Routes());
      servers
          .getLast()
          .addTo(
              routes.getLast(),
              new BoardRelay((_, _) -> WorkQueue.FULL.now(), _ -> WorkQueue.FULL.now()));
    }
  }

  @AfterEach
  void stopServers() {
    servers.forEach(CastingServer::close);
    nobody.close();
  }

  @Test
  void aSessionYieldsAValidBallotAndLeavesNothingBehind() {
    Attempt voter = attempt(3);
    byte[] ballot = voter.finishFrom(open(voter));
    var verifier = new BallotVerifier(fixture.manifest, fixture.election.folder());
    assertEquals(3, verifier.verify(List.of(ballot)).getFirst().value().member());
    assertEquals(0, gauge("sessions"));
    assertEquals(0, gauge("members"));
  }

  @Test
  void aReplayedOrHeldBackOpenEndsNoSessionOfHersAndSpendsNothing() {
    List<byte[]> heldBack = Stream.generate(() -> attempt(3).openRequest()).limit(20).toList();
    Attempt voter = attempt(3);
    byte[] request = voter.openRequest();
    byte[] reply = voter.ask("/open", request);

    for (int i = 0; i < 2 * CastingSteps.REQUEST_BURST; i++) {
      assertEquals(409, status("/open", request));
    }
    heldBack.forEach(late -> assertTrue(Set.of(200, 409).contains(status("/open", late))));
    heldBack.forEach(again -> assertEquals(409, status("/open", again)));
    assertEquals(SessionTable.PER_MEMBER, gauge("sessions"));
    voter.finishFrom(reply);
  }

  @Test
  void copiesOfOneOpenMakeOneSession() {
    byte[] request = attempt(3).openRequest();
    assertEquals(1, accepted(race("/open", Collections.nCopies(50, request))).size());
  }

  @Test
  void oneSessionTooManyEndsHerEarliest() {
    Attempt first = attempt(3);
    byte[] firstCommit = first.commitRequest(open(first));
    Attempt second = attempt(3);
    byte[] opened = open(second);
    for (int more = 2; more <= SessionTable.PER_MEMBER; more++) {
      open(attempt(3));
    }
    assertEquals(404, status("/commit", firstCommit));
    second.finishFrom(opened);
  }

  @Test
  void neverBothASealAndTheSessionKey() {
    Random random = new Random(1);
    for (int member = 0; member < 30; member++) {
      Attempt honest = attempt(member);
      byte[] opened = open(honest);
      Attempt fishing = new Attempt(fixture, member, 1, this::postSpoilingMasks);
      fishing.openRequest();
      List<byte[]> commits = new ArrayList<>(Collections.nCopies(4, honest.commitRequest(opened)));
      commits.addAll(Collections.nCopies(4, fishing.commitRequest(opened)));
      Collections.shuffle(commits, random);

      List<byte[]> replies = accepted(race("/commit", commits));
      assertEquals(1, replies.size());
      if (commitReply(replies.getFirst()) instanceof CommitReply.Accepted) {
        byte[] response = honest.respondRequest(replies.getFirst());
        commits.forEach(commit -> assertEquals(404, status("/commit", commit)));
        List<byte[]> seals = accepted(race("/respond", Collections.nCopies(8, response)));
        assertEquals(1, seals.size());
        honest.finish(seals.getFirst());
      }
      assertEquals(List.of(), accepted(race("/commit", commits)));
      assertEquals(0, gauge("sessions"));
    }
  }

  @Test
  void aWrongMaskRevealsTheKeyAndEndsTheSession() {
    Attempt voter = new Attempt(fixture, 3, 1, this::postSpoilingMasks);
    byte[] reply = voter.ask("/commit", voter.commitRequest(open(voter)));
    assertInstanceOf(CommitReply.Mismatch.class, commitReply(reply));
    assertEquals(0, gauge("sessions"));
  }

  @Test
  void aSpoiledResponseGetsNothingBackAndNoSecondTry() {
    Attempt voter = attempt(3);
    var real =
        (CommitReply.Accepted) commitReply(voter.ask("/commit", voter.commitRequest(open(voter))));
    FirstMove other =
        new FirstMove(Point.BASE.encode(), real.first().x(), real.first().y(), real.first().z());
    byte[] spoiled = voter.respondRequest(new CommitReply.Accepted(other, real.n()).encode());
    Response reply = post(1, "/respond", spoiled);
    assertEquals(422, reply.status());
    assertEquals(Response.TEXT, reply.type());
    assertEquals(404, status("/respond", spoiled));
  }

  @Test
  void forgedMisdirectedAndMalformedRequestsChangeNothing() {
    Attempt voter = attempt(3);
    byte[] open = voter.openRequest();
    assertRefusals("/open", open);
    byte[] commit = voter.commitRequest(voter.ask("/open", open));
    assertRefusals("/commit", commit);
    byte[] respond = voter.respondRequest(voter.ask("/commit", commit));
    assertEquals(404, status("/commit", commit));
    assertRefusals("/respond", respond);
    voter.finish(voter.ask("/respond", respond));
  }

  private void assertRefusals(String path, byte[] request) {
    assertEquals(403, status(path, forged(request)));
    assertEquals(400, status("/mask", request));
    assertEquals(400, post(2, path, request).status());
    assertEquals(400, status(path, Arrays.copyOf(request, 80)));
    assertEquals(400, status(path, new byte[0]));
  }

  @Test
  void noMaskIsHandedOutTwice() {
    Attempt voter = attempt(3);
    byte[] request = voter.maskRequests(open(voter)).getFirst();
    var parameters = fixture.manifest.parameters();
    MaskReply first =
        MaskReply.decode(
            parameters, Attempt.noteIn(parameters, voter.ask("/mask", request)).mask());
    MaskReply second =
        MaskReply.decode(
            parameters, Attempt.noteIn(parameters, voter.ask("/mask", request)).mask());
    assertFalse(Arrays.equals(first.serial(), second.serial()));
    assertTrue(Collections.disjoint(first.mask(), second.mask()));
  }

  @Test
  void sessionsStartOnlyInHoursAndFinishInTheGracePeriod() {
    clock.now = Fixture.OPENS.minusSeconds(7);
    Response early = post(1, "/open", attempt(3).openRequest());
    assertEquals(425, early.status());
    assertEquals(Duration.ofSeconds(7), early.retryAfter());

    clock.now = Fixture.CLOSES.minusMillis(1);
    Attempt inTime = attempt(3);
    byte[] opened = open(inTime);
    Attempt slow = attempt(4);
    byte[] slowCommit = slow.commitRequest(open(slow));

    clock.now = Fixture.CLOSES;
    assertEquals(410, status("/open", attempt(5).openRequest()));
    inTime.finishFrom(opened);

    clock.now = Fixture.CLOSES.plus(Fixture.GRACE);
    assertEquals(410, status("/commit", slowCommit));
    pass(Duration.ZERO);
    assertEquals(0, gauge("sessions"));
  }

  @Test
  void aSessionOutlastsASlowReaderAndThenExpires() {
    Attempt reader = attempt(3);
    byte[] opened = open(reader);
    Attempt absent = attempt(4);
    byte[] commit = absent.commitRequest(open(absent));
    pass(Duration.ofMinutes(29));
    reader.finishFrom(opened);
    pass(Duration.ofMinutes(2));
    assertEquals(404, status("/commit", commit));
    assertEquals(0, gauge("members"));
  }

  @Test
  void abandonedSessionsStayBounded() {
    for (int member = 10; member < 10 + 5 * CAPACITY; member++) {
      open(attempt(member));
      assertTrue(gauge("sessions") <= CAPACITY);
    }
    Attempt honest = attempt(3);
    honest.finishFrom(open(honest));
  }

  @Test
  void aHotCredentialIsHeldToItsRateWhileOthersVote() {
    Attempt hot = attempt(9);
    byte[] request = hot.maskRequests(open(hot)).get(1);
    var flood = IntStream.range(0, 1000).mapToObj(_ -> send(2, "/mask", request, 5)).toList();
    Attempt honest = attempt(3);
    honest.finishFrom(open(honest));
    Map<Integer, Long> statuses = statuses(flood);
    assertEquals(Set.of(200, 429), statuses.keySet());
    assertEquals(CastingSteps.REQUEST_BURST, statuses.get(200));
    pass(Duration.ofSeconds(1));
    assertEquals(200, post(2, "/mask", request).status());
  }

  @Test
  void aFloodOfForgeriesTakesTheSlowLaneAndCostsItsVictimNothing() {
    byte[] forgery = forged(attempt(3).openRequest());
    for (int i = 0; i < 40; i++) {
      assertEquals(403, send(1, "/open", forgery, 5).join().status());
    }
    double before = batchedInMainLane();
    var flood = IntStream.range(0, 20_000).mapToObj(_ -> send(1, "/open", forgery, 5)).toList();
    Attempt victim = attempt(3);
    victim.finishFrom(open(victim));
    assertEquals(Set.of(403, 503), statuses(flood).keySet());
    assertEquals(4, batchedInMainLane() - before, "her open, mask, commit and response alone");
    // An honest voter who shares that connection is slowed, and still served.
    assertEquals(200, send(1, "/open", attempt(4).openRequest(), 5).join().status());
  }

  private Attempt attempt(int member) {
    return new Attempt(fixture, member, 1, this::post);
  }

  private byte[] open(Attempt voter) {
    return voter.ask("/open", voter.openRequest());
  }

  private CompletableFuture<Response> send(int to, String path, byte[] body, long connection) {
    return routes
        .get(to - 1)
        .handle(new Request("POST", path, body, Map.of(), new Caller(connection, null)));
  }

  private Response post(int authority, String path, byte[] body) {
    return send(authority, path, body, 1).join();
  }

  private Response postSpoilingMasks(int authority, String path, byte[] body) {
    Response reply = post(authority, path, body);
    if (authority != 2) {
      return reply;
    }
    var parameters = fixture.manifest.parameters();
    MaskReply real = MaskReply.decode(parameters, Attempt.noteIn(parameters, reply.body()).mask());
    Scalar rho = real.rho().add(Scalar.ONE);
    var spoiled =
        new MaskReply(real.serial(), real.mask(), rho, real.commitment(), real.signature());
    var notes = new TreeMap<>(Map.of(authority, MaskNote.of(spoiled).encode()));
    return Response.ok(new Delivery(new byte[0], notes, new byte[0]).encode());
  }

  private int status(String path, byte[] body) {
    return post(1, path, body).status();
  }

  private List<Response> race(String path, List<byte[]> requests) {
    var replies = requests.parallelStream().map(body -> send(1, path, body, 1)).toList();
    return replies.stream().map(CompletableFuture::join).toList();
  }

  private static List<byte[]> accepted(List<Response> replies) {
    return replies.stream().filter(reply -> reply.status() == 200).map(Response::body).toList();
  }

  private static Map<Integer, Long> statuses(List<CompletableFuture<Response>> replies) {
    return replies.stream()
        .collect(Collectors.groupingBy(reply -> reply.join().status(), Collectors.counting()));
  }

  private static CommitReply commitReply(byte[] bytes) {
    return CommitReply.decode(fixture.manifest.parameters(), bytes);
  }

  private static byte[] forged(byte[] request) {
    byte[] copy = request.clone();
    copy[copy.length - 20] ^= 1;
    return copy;
  }

  private void pass(Duration time) {
    uptime.addAndGet(time.toNanos());
    servers.forEach(CastingServer::expire);
  }

  private double gauge(String name) {
    return sealerMetrics.registry().get("quorate.booth." + name).gauge().value();
  }

  private double batchedInMainLane() {
    return sealerMetrics.registry().get("quorate.booth.batch").summary().totalAmount();
  }
}
