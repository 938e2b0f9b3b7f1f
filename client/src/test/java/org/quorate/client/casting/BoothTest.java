package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.client.casting.FakeCluster.Call;
import org.quorate.client.member.Observer.Delay;
import org.quorate.group.Scalar;
import org.quorate.net.Response;
import org.quorate.protocol.CastingRequest;
import org.quorate.protocol.CommitReply;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskNote;
import org.quorate.protocol.MaskReply;
import org.quorate.protocol.RelayFrame;
import org.quorate.protocol.SealReply;
import org.quorate.protocol.Slot;

/** The member against faulty authorities. */
class BoothTest extends ClientFixture {

  enum Fault {
    DEAD,
    STALLS,
    STALLS_AT_COMMIT,
    GARBAGE,
    BAD_MASK_AND_WRONG_K,
    SPOILED_SEAL,
    SAYS_CLOSED,
    SAYS_BUSY_FOR_A_DAY,
    FORGETS_SESSIONS,
    CALLS_OPENS_STALE
  }

  @ParameterizedTest
  @EnumSource
  void castsWithAnyThreeFaultyAuthorities(Fault fault) {
    List<Set<Integer>> triples = new ArrayList<>();
    for (int a = 1; a <= 7; a++) {
      for (int b = a + 1; b <= 7; b++) {
        for (int c = b + 1; c <= 7; c++) {
          triples.add(Set.of(a, b, c));
        }
      }
    }
    cluster.conduct =
        (call, honest) ->
            call.toAuthority()
                    && !call.is("/ready")
                    && triples.get(memberOf(call)).contains(call.node())
                ? misbehave(fault, call, honest)
                : honest.get().now();
    List<CompletableFuture<Verdict>> votes = new ArrayList<>();
    for (int member = 0; member < triples.size(); member++) {
      votes.add(vote(member));
    }
    votes.forEach(vote -> assertInstanceOf(Verdict.Receipt.class, vote.join()));
    assertEquals(35, cluster.board.ballots());
    assertEquals(35, cluster.distinctBallots());
    assertEquals(0, client.counters().get("clear_slots"));
  }

  @Test
  void oneMembersTroubleIsNotHeldAgainstAnAuthorityByAnother() {
    cluster.conduct = deadAuthorities(Set.of(1, 4, 7));
    assertEquals(Set.of(1, 4, 7), slots(cast(0).ballot(), Slot.Kind.STANDBY));
    cluster.conduct = FakeCluster.HONEST;
    assertEquals(7, slots(cast(1).ballot(), Slot.Kind.FRESH).size());
  }

  @Test
  void slownessEverywherePutsNobodyOnStandbyAndRestartsNothing() {
    // Each delay is past the least wait for the last masks, and past that for a sealer's reply.
    cluster.conduct =
        (call, honest) -> {
          long millis = !call.toAuthority() ? 0 : 750 + 100L * call.node();
          return CompletableFuture.supplyAsync(
              honest, CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS));
        };
    assertEquals(7, slots(cast(0).ballot(), Slot.Kind.FRESH).size());
    assertEquals(0, client.counters().get("restarts"));
  }

  @Test
  void slowSealersGetFourOpensAndALateReplyIsStillUsed() throws InterruptedException {
    CompletableFuture<Void> release = new CompletableFuture<>();
    CountDownLatch four = new CountDownLatch(4);
    cluster.conduct =
        (call, honest) -> {
          if (!call.is("/open")) {
            return honest.get().now();
          }
          four.countDown();
          return release.thenApply(_ -> honest.get());
        };
    CompletableFuture<Verdict> vote = vote(0);
    four.await();
    Thread.sleep(Duration.ofMillis(900));
    release.complete(null);
    assertInstanceOf(Verdict.Receipt.class, vote.join());
    assertEquals(4, client.counters().get("opens"));
  }

  @Test
  void hedgesWaitLongerOnlyWhileMostExchangesAreSlow() {
    MedianTime pace = new MedianTime(SessionTiming.NEXT_SERVER);
    long second = Duration.ofSeconds(1).toNanos();
    for (int i = 0; i < 700; i++) {
      pace.took(i % 7 < 3 ? 60 * second : second / 100);
    }
    assertEquals(SessionTiming.NEXT_SERVER, pace.silence());
    for (int i = 0; i < 100; i++) {
      pace.took(second);
    }
    assertTrue(pace.silence() > 3 * second);
    for (int i = 0; i < 100; i++) {
      pace.took(second / 100);
    }
    assertEquals(SessionTiming.NEXT_SERVER, pace.silence());
  }

  @Test
  void oneBusyReplyAtEachStepIsNoFailure() {
    Set<String> shed = ConcurrentHashMap.newKeySet();
    cluster.conduct =
        (call, honest) ->
            call.toAuthority() && !call.is("/open") && shed.add(call.node() + call.request().path())
                ? Response.busy(Duration.ofMillis(5)).now()
                : honest.get().now();
    assertEquals(7, slots(cast(0).ballot(), Slot.Kind.FRESH).size());
    assertEquals(0, client.counters().get("restarts"));
  }

  @ParameterizedTest
  @ValueSource(ints = {TestElection.WRONG_ENTRY, TestElection.UNDECODABLE_ENTRY})
  void aWrongTableEntryLeadsToAClearSlot(int member) {
    cluster.conduct = deadAuthorities(Set.of(2, 3));
    byte[] ballot = cast(member).ballot();
    assertEquals(Set.of(2), slots(ballot, Slot.Kind.CLEAR));
    assertEquals(Set.of(3), slots(ballot, Slot.Kind.STANDBY));
  }

  @Test
  void anotherMembersTableEntryMakesNoSlotClear() {
    AtomicBoolean lied = new AtomicBoolean();
    cluster.conduct =
        (call, honest) ->
            call.is("/standby") && !lied.getAndSet(true)
                ? Response.ok(election.standbyProofs(0, 1, List.of(3))).now()
                : deadAuthorities(Set.of(3)).answer(call, honest);
    assertEquals(Set.of(3), slots(cast(0).ballot(), Slot.Kind.STANDBY));
    assertTrue(lied.get());
  }

  @Test
  void waitsOutTheLossOfFourAuthorities() {
    cluster.conduct = deadAuthorities(Set.of(1, 2, 3, 4));
    CompletableFuture<Delay> told = new CompletableFuture<>();
    var prepared =
        client.arrive(election.credentials.get(0), told::complete).seal(TestElection.answers());
    assertEquals(Delay.TOO_FEW_AUTHORITIES, told.join());
    assertFalse(prepared.isDone());
    cluster.conduct = deadAuthorities(Set.of(1, 2, 3));
    assertInstanceOf(Prepared.Ballot.class, prepared.join());
  }

  @Test
  void closedIsProvenByTheBoardWhenAuthoritiesRefuseOrAreGone() {
    long position = cast(0).position();
    cluster.board.close();
    cluster.conduct =
        (call, honest) -> (call.is("/open") ? Response.text(410, "closed") : honest.get()).now();
    assertEquals(new Verdict.Closed(position + 1), vote(1).join());
    assertEquals(position, assertInstanceOf(Verdict.AlreadyVoted.class, vote(0).join()).position());
    cluster.conduct = deadAuthorities(Set.of(1, 2, 3, 4, 5, 6, 7));
    assertEquals(new Verdict.Closed(position + 1), vote(2).join());
  }

  @Test
  void closedIsProvenWithoutWaitingForSilentSealers() {
    long position = cast(0).position();
    cluster.board.close();
    cluster.conduct =
        (call, honest) ->
            call.is("/open") && call.node() <= 3
                ? new CompletableFuture<>()
                : (call.is("/open") ? Response.text(410, "closed") : honest.get()).now();
    List<CompletableFuture<Verdict>> votes = List.of(vote(1), vote(2), vote(3));
    votes.forEach(
        vote ->
            assertEquals(
                new Verdict.Closed(position + 1), vote.orTimeout(60, TimeUnit.SECONDS).join()));
  }

  @Test
  void abandoningPostsNothingAndUsesNothingUp() {
    client.abandon(election.credentials.get(0)).join();
    assertTrue(cluster.calls.stream().anyMatch(call -> call.is("/mask")));
    assertTrue(cluster.calls.stream().noneMatch(c -> c.is("/respond") || c.is("/ballots")));
    cast(0);
  }

  @Test
  void refusesTheWrongNumberOfAnswersBeforeSendingAnything() {
    assertThrows(
        IllegalArgumentException.class,
        () -> client.vote(election.credentials.get(0), new boolean[2], 1));
    assertTrue(cluster.calls.isEmpty());
  }

  private CompletableFuture<Response> misbehave(Fault fault, Call call, Supplier<Response> honest) {
    return switch (fault) {
      case DEAD -> FakeCluster.dead();
      case STALLS -> FakeCluster.silent();
      case STALLS_AT_COMMIT -> call.is("/commit") ? FakeCluster.silent() : honest.get().now();
      case GARBAGE -> Response.ok(new byte[] {1, 2, 3}).now();
      case BAD_MASK_AND_WRONG_K -> badMaskAndWrongK(call, honest.get()).now();
      case SPOILED_SEAL -> (call.is("/respond") ? spoil(honest.get()) : honest.get()).now();
      case SAYS_CLOSED -> Response.text(410, "closed").now();
      case SAYS_BUSY_FOR_A_DAY -> Response.busy(Duration.ofDays(1)).now();
      case FORGETS_SESSIONS ->
          (call.is("/commit") ? Response.text(404, "expired") : honest.get()).now();
      case CALLS_OPENS_STALE ->
          (call.is("/open") ? Response.text(409, "stale") : honest.get()).now();
    };
  }

  private Response badMaskAndWrongK(Call call, Response honest) {
    if (call.is("/mask") || call.is("/open")) {
      Delivery delivery = Delivery.decode(parameters, decode(call).step(), honest.body());
      byte[] mask = MaskNote.decode(parameters, delivery.notes().get(call.node())).mask();
      MaskReply r = MaskReply.decode(parameters, mask);
      Scalar rho = r.rho().add(Scalar.ONE);
      var bad =
          MaskNote.of(new MaskReply(r.serial(), r.mask(), rho, r.commitment(), r.signature()));
      return Response.ok(
          delivery.withNotes(new TreeMap<>(Map.of(call.node(), bad.encode()))).encode());
    }
    return call.is("/commit") ? Response.ok(new CommitReply.Mismatch(Scalar.ONE).encode()) : honest;
  }

  private Response spoil(Response honest) {
    SealReply r = SealReply.decode(parameters, honest.body());
    Scalar u = r.u().add(Scalar.ONE);
    return Response.ok(new SealReply(r.responses(), u, r.tau(), r.delta(), r.seal()).encode());
  }

  private static FakeCluster.Conduct deadAuthorities(Set<Integer> dead) {
    return (call, honest) ->
        call.toAuthority() && dead.contains(call.node()) ? FakeCluster.dead() : honest.get().now();
  }

  private CastingRequest decode(Call call) {
    return CastingRequest.decode(parameters, call.request().body());
  }

  private int memberOf(Call call) {
    return call.is("/relay")
        ? RelayFrame.decode(parameters, call.request().body()).jobs().getFirst().member()
        : decode(call).member();
  }
}
