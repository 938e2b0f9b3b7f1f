package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.authority.Attempt;
import org.quorate.authority.issuing.CastingServer;
import org.quorate.base.Json;
import org.quorate.boardclient.health.UnfinishedStatus;
import org.quorate.group.Point;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.net.Caller;
import org.quorate.net.Heartbeats;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.escrow.EscrowCommitReply;
import org.quorate.protocol.line.CastAck;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;

/** A session's rules, with time in the test's hands. Authority 1 is the sealer. */
class SessionTest extends ClusterFixture {
  private static final int CAPACITY = 16;
  private static final int SESSIONS_PER_MEMBER = 4;
  static final int REQUEST_BURST = 40;

  @Override
  CastingServer.Capacity capacity() {
    return new CastingServer.Capacity(4, CAPACITY, 1L << 30);
  }

  @Test
  void aSessionYieldsAValidBallotAndLeavesNothingBehind() {
    Attempt voter = attempt(3);
    byte[] opened = voter.ask("/ahead/open", voter.openRequest());
    byte[] committed = voter.ask("/ahead/commit", voter.commitRequest(opened));
    byte[] ballot = voter.finish(voter.ask("/respond", voter.respondRequest(committed)));
    var verifier = BallotScheme.of(parties.manifest).verifier(parties.folder);
    assertEquals(3, verifier.verify(List.of(ballot)).getFirst().value().member());
    assertEquals(0, gauge("booth.sessions"));

    assertEquals(200, status("/ballots", ballot));
    assertEquals(200, status("/ballots", ballot));
    assertEquals(1, cluster.board.ballots());
  }

  @Test
  void aSealBuysOnePostThatIsNotVerified() {
    Attempt voter = attempt(3);
    byte[] committed = voter.ask("/commit", voter.commitRequest(open(voter)));
    byte[] junk = forged(voter.finish(voter.ask("/respond", voter.respondRequest(committed))));
    assertEquals(422, status("/ballots", junk), "the board's refusal");
    assertEquals(421, status("/ballots", junk), "the sealer's own");
  }

  /** B733. Anybody can spoil a ballot from the log, and post it. */
  @Test
  void aFalseBallotNowAndThenDoesNotHoldUpTheOfficersClose() {
    Attempt voter = attempt(3);
    byte[] committed = voter.ask("/commit", voter.commitRequest(open(voter)));
    byte[] junk = forged(voter.finish(voter.ask("/respond", voter.respondRequest(committed))));
    for (int i = 0; i < 3; i++) {
      assertEquals(421, post(2, "/ballots", junk).status());
      cluster.pass(Duration.ofSeconds(8));
    }
    byte[] said = cluster.handle(2, Request.get(UnfinishedStatus.PATH)).join().body();
    long waited = Json.read(said, UnfinishedStatus.class).longestWaitMs();
    assertTrue(waited < 16_000, "the posts count as one member's wait of " + waited + " ms");
  }

  /** An exception that is no refusal would fail every request in its round. */
  @Test
  void aDamagedStepThatSheSignsGetsAnAnswerOfItsOwn() {
    Random random = new Random(1);
    Set<Integer> statuses = new TreeSet<>();
    for (int i = 0; i < 120; i++) {
      Attempt voter = attempt(3);
      byte[] commit = voter.commitRequest(open(voter));
      boolean commits = i % 3 > 0;
      byte[] step = commits ? commit : voter.respondRequest(voter.ask("/commit", commit));
      int signed = step.length - Sizes.SIGNATURE;
      byte[] damaged = Arrays.copyOf(step, i % 5 > 0 ? signed : signed + 32 - random.nextInt(64));
      damaged[random.nextInt(damaged.length)] ^= (byte) (1 + random.nextInt(255));
      var drafts = List.of(new MemberMessage.Draft(parties.key(3), damaged));
      byte[] request = MemberMessage.all(parties.manifest, Label.REQUEST, drafts).getFirst();
      statuses.add(status(commits ? "/commit" : "/respond", request));
      cluster.pass(Duration.ofSeconds(2));
    }
    assertTrue(statuses.containsAll(Set.of(400, 422)), statuses.toString());
    assertTrue(Set.of(200, 400, 403, 404, 422).containsAll(statuses), statuses.toString());
  }

  @Test
  void anotherServerCarriesHerBallotButNoFalseOneEvenIfSheSignsIt() {
    Attempt voter = attempt(3);
    byte[] committed = voter.ask("/commit", voter.commitRequest(open(voter)));
    byte[] ballot = voter.finish(voter.ask("/respond", voter.respondRequest(committed)));
    BallotScheme scheme = BallotScheme.of(parties.manifest);
    byte[] spoiled = ballot.clone();
    spoiled[scheme.decode(ballot).unsigned().length - 20] ^= 1;
    byte[] signed = scheme.decode(spoiled).sign(parties.manifest, parties.key(3));
    assertEquals(421, post(2, "/ballots", spoiled).status());
    assertEquals(421, post(2, "/ballots", signed).status());
    assertEquals(0, cluster.board.ballots());

    assertEquals(200, post(2, "/ballots", ballot).status());
    assertEquals(1, cluster.board.ballots());
  }

  @Test
  void aSealerThatReachesNoReplicaSaysSoAndKeepsHerPost() {
    Attempt voter = attempt(3);
    byte[] opened = voter.ask("/open", voter.openRequest());
    byte[] committed = voter.ask("/commit", voter.commitRequest(opened));
    byte[] ballot = voter.finish(voter.ask("/respond", voter.respondRequest(committed)));
    cluster.serversReachBoard = false;
    cluster.conduct = (call, honest) -> call.toAuthority() ? honest.get() : Cluster.dead();
    List<CastAck> beats = new CopyOnWriteArrayList<>();
    Heartbeats hold = new Heartbeats(beat -> beats.add(CastAck.decode(beat)));
    var reply = cluster.handle(1, Request.post("/ballots", ballot).withHold(hold));
    assertFalse(reply.isDone());
    assertEquals(CastAck.NO_BOARD, beats.getFirst());
    cluster.conduct = Cluster.HONEST;
    assertEquals(200, reply.join().status());
  }

  @Test
  void aReplayedOrHeldBackOpenEndsNoSessionOfHersAndSpendsNothing() {
    List<byte[]> heldBack = Stream.generate(() -> attempt(3).openRequest()).limit(20).toList();
    Attempt voter = attempt(3);
    byte[] request = voter.openRequest();
    byte[] reply = voter.ask("/open", request);
    for (int i = 0; i < 2 * REQUEST_BURST; i++) {
      assertEquals(409, status("/open", request));
    }
    heldBack.forEach(late -> assertTrue(Set.of(200, 409).contains(status("/open", late))));
    heldBack.forEach(again -> assertEquals(409, status("/open", again)));
    assertEquals(SESSIONS_PER_MEMBER, gauge("booth.sessions"));
    voter.finishFrom(reply);
  }

  @Test
  void copiesOfOneOpenMakeOneSession() {
    byte[] request = attempt(3).openRequest();
    assertEquals(1, accepted("/open", Collections.nCopies(50, request)).size());
  }

  @Test
  void oneSessionTooManyEndsHerEarliest() {
    Attempt first = attempt(3);
    byte[] firstCommit = first.commitRequest(open(first));
    Attempt second = attempt(3);
    byte[] opened = open(second);
    for (int more = 2; more <= SESSIONS_PER_MEMBER; more++) {
      open(attempt(3));
    }
    assertEquals(404, status("/commit", firstCommit));
    second.finishFrom(opened);
  }

  /** From a snapshot, it would give k of a session that its lost run had sealed. */
  @Test
  void aStepOnHerOwnConnectionWaitsForThePeersToo() {
    Attempt voter = attempt(3);
    byte[] forK = voter.commitRequest(spoilOne(voter.takeOpen(open(voter))));
    CompletableFuture<Boolean> healed = new CompletableFuture<>();
    cluster.conduct = (_, honest) -> healed.thenCompose(_ -> honest.get());
    var answer = cluster.handle(1, Request.post("/commit", forK));
    eventually("the step is served", () -> gauge("booth.sessions") == 0);
    cluster.pass(Duration.ofMillis(500));
    assertFalse(answer.isDone(), "no peer has answered");
    healed.complete(true);
    assertEquals(200, answer.join().status());
  }

  @Test
  void theAnswerToAStepIsWithheldIfNoPeerCanShowThatTheServerIsNoOldCopy() {
    Attempt voter = attempt(3);
    byte[] forK = voter.commitRequest(spoilOne(voter.takeOpen(open(voter))));
    CompletableFuture<Boolean> restarted = new CompletableFuture<>();
    cluster.conduct =
        (_, honest) ->
            restarted
                .thenCompose(_ -> honest.get())
                .thenApply(reply -> reply.withHeader(Request.MARK, "another-run"));

    var answer = cluster.handle(1, Request.post("/commit", forK));
    eventually("the step is served", () -> gauge("booth.sessions") == 0);
    restarted.complete(true);
    cluster.runClock();
    assertEquals(404, answer.join().status());
  }

  @Test
  void neverBothASealAndTheSessionKey() {
    Random random = new Random(1);
    for (int member = 0; member < 30; member++) {
      Attempt honest = attempt(member);
      byte[] opened = open(honest);
      Map<Integer, MaskNote> notes = honest.takeOpen(opened);
      Attempt fishing = attempt(member);
      fishing.openRequest();
      fishing.takeOpen(opened);
      List<byte[]> commits = new ArrayList<>(Collections.nCopies(4, honest.commitRequest(notes)));
      commits.addAll(Collections.nCopies(4, fishing.commitRequest(spoilOne(notes))));
      Collections.shuffle(commits, random);

      List<byte[]> replies = accepted("/commit", commits);
      assertEquals(1, replies.size());
      if (!(commitReply(replies.getFirst()) instanceof CommitReply.Mismatch)) {
        byte[] response = honest.respondRequest(replies.getFirst());
        commits.forEach(commit -> assertEquals(404, status("/commit", commit)));
        List<byte[]> seals = accepted("/respond", Collections.nCopies(8, response));
        assertEquals(1, seals.size());
        honest.finish(seals.getFirst());
      }
      assertEquals(List.of(), accepted("/commit", commits));
      assertEquals(0, gauge("booth.sessions"));
    }
  }

  @Test
  void aWrongMaskRevealsTheKeyAndEndsTheSession() {
    Attempt voter = attempt(3);
    byte[] reply = voter.ask("/commit", voter.commitRequest(spoilOne(voter.takeOpen(open(voter)))));
    assertInstanceOf(CommitReply.Mismatch.class, commitReply(reply));
    assertEquals(0, gauge("booth.sessions"));
  }

  @Test
  void aSpoiledResponseGetsNothingBackAndNoSecondTry() {
    Attempt voter = attempt(3);
    CommitReply real = commitReply(voter.ask("/commit", voter.commitRequest(open(voter))));
    byte[] spoiled = voter.respondRequest(withOtherChallenge(real).encode());
    Response reply = post(1, "/respond", spoiled);
    assertEquals(422, reply.status());
    assertEquals(Response.TEXT, reply.type());
    assertEquals(404, status("/respond", spoiled));
  }

  @Test
  void anOpenMustWantItsSealersMaskEnoughOthersAndAllWrapped() {
    for (MaskOrder order :
        List.of(
            attempt(3).order(List.of(2, 3, 4, 5)),
            attempt(3).order(List.of(1, 2, 3)),
            Unwrapped.order(1))) {
      assertEquals(400, status("/open", attempt(3).openRequest(order, null)));
    }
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
    assertEquals(400, status(path.equals("/open") ? "/commit" : "/open", request));
    assertEquals(400, post(2, path, request).status());
    assertEquals(400, status(path, Arrays.copyOf(request, 80)));
    assertEquals(400, status(path, new byte[0]));
  }

  @Test
  void aSessionOutlastsASlowReaderAndThenExpires() {
    Attempt reader = attempt(3);
    byte[] opened = open(reader);
    Attempt absent = attempt(4);
    byte[] commit = absent.commitRequest(open(absent));

    cluster.pass(Duration.ofMinutes(29));
    cluster.doChores();
    reader.finishFrom(opened);
    cluster.pass(Duration.ofMinutes(2));
    assertEquals(404, status("/commit", commit));
    cluster.doChores();
    assertEquals(0, gauge("booth.sessions"));
  }

  @Test
  void abandonedSessionsStayBounded() {
    for (int member = 10; member < 10 + 5 * CAPACITY; member++) {
      open(attempt(member));
      assertTrue(gauge("booth.sessions") <= CAPACITY);
    }
    Attempt honest = attempt(3);
    honest.finishFrom(open(honest));
  }

  @Test
  void aHotCredentialsOpensAreHeldToItsRateWhileOthersVote() {
    Map<Integer, Long> statuses = new TreeMap<>();
    for (int i = 0; i < 2 * REQUEST_BURST; i++) {
      statuses.merge(status("/open", attempt(9).openRequest()), 1L, Long::sum);
    }
    assertEquals(Map.of(200, (long) REQUEST_BURST, 429, (long) REQUEST_BURST), statuses);
    Attempt honest = attempt(3);
    honest.finishFrom(open(honest));
    cluster.pass(Duration.ofSeconds(1));
    open(attempt(9));
  }

  @Test
  void noMaskIsHandedOutTwice() {
    Attempt voter = attempt(3);
    voter.takeOpen(open(voter));
    byte[] request = voter.fetchRequest(1, List.of(2));
    MaskReply first = mask(voter.takeFetched(voter.ask("/mask", request)), 2);
    MaskReply second = mask(voter.takeFetched(voter.ask("/mask", request)), 2);
    assertFalse(Arrays.equals(first.serial(), second.serial()));
    assertTrue(Collections.disjoint(first.mask(), second.mask()));
  }

  @Test
  void aHotCredentialsFetchesAreHeldToItsRateWhileOthersVote() {
    Attempt hot = attempt(9);
    hot.takeOpen(open(hot));
    byte[] request = hot.fetchRequest(2, List.of(2));
    var flood = IntStream.range(0, 1000).mapToObj(_ -> send(2, "/mask", request)).toList();
    Attempt honest = attempt(3);
    honest.finishFrom(open(honest));

    Map<Integer, Long> statuses = statuses(flood);
    assertEquals(Set.of(200, 429), statuses.keySet());
    assertEquals(REQUEST_BURST, statuses.get(200));
    cluster.pass(Duration.ofSeconds(1));
    assertEquals(200, post(2, "/mask", request).status());
  }

  @Test
  void aFloodOfForgeriesTakesTheSlowLaneAndCostsItsVictimNothing() {
    // The others' probes would count as a large round.
    cluster.close();
    cluster = new Cluster(parties, capacity(), "a1:1"::equals);
    byte[] forgery = forged(attempt(3).openRequest());
    for (int i = 0; i < 40; i++) {
      assertEquals(403, send(1, "/open", forgery).join().status());
    }
    var flood = IntStream.range(0, 20_000).mapToObj(_ -> send(1, "/open", forgery)).toList();
    Attempt victim = attempt(3);
    victim.finishFrom(open(victim));

    assertEquals(Set.of(403, 503), statuses(flood).keySet());
    var rounds = cluster.metrics(1).registry().get("quorate.booth.batch").summary();
    assertTrue(rounds.max() <= 4, "a round holds two forgeries, her request and her mask at most");
    // An honest voter who shares that connection is slowed, and still served.
    assertEquals(200, send(1, "/open", attempt(4).openRequest()).join().status());
  }

  /** On another connection than an attempt's. */
  CompletableFuture<Response> send(int to, String path, byte[] body) {
    return cluster.handle(to, new Request("POST", path, body, Map.of(), new Caller(99, null)));
  }

  private Map<Integer, MaskNote> spoilOne(Map<Integer, MaskNote> notes) {
    Map<Integer, MaskNote> changed = new TreeMap<>(notes);
    changed.put(2, Unwrapped.note(Parties.spoiled(mask(notes, 2))));
    return changed;
  }

  MaskReply mask(Map<Integer, MaskNote> notes, int authority) {
    return MaskReply.decode(
        parameters.allPapers(), Objects.requireNonNull(notes.get(authority)).mask());
  }

  /** Sends them all at once. */
  private List<byte[]> accepted(String path, List<byte[]> requests) {
    return requests.parallelStream()
        .map(body -> cluster.handle(1, Request.post(path, body)))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .filter(reply -> reply.status() == 200)
        .map(Response::body)
        .toList();
  }

  static Map<Integer, Long> statuses(List<CompletableFuture<Response>> replies) {
    return replies.stream()
        .collect(Collectors.groupingBy(reply -> reply.join().status(), Collectors.counting()));
  }

  /** The reply to a commit whose slots are all fresh. */
  CommitReply commitReply(byte[] bytes) {
    return EscrowCommitReply.decode(parameters.allPapers(), 0, bytes);
  }

  CommitReply withOtherChallenge(CommitReply reply) {
    EscrowCommitReply real = (EscrowCommitReply) reply;
    List<byte[]> first = List.of(real.first().get(0), real.first().get(1), Point.BASE.encode());
    return new EscrowCommitReply(real.shares(), first, real.checkCom(), real.o(), real.checkLink());
  }

  private static byte[] forged(byte[] request) {
    byte[] copy = request.clone();
    copy[copy.length - 20] ^= 1;
    return copy;
  }
}
