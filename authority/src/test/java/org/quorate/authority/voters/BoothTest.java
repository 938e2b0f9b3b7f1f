package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.authority.voters.Cluster.Call;
import org.quorate.group.Scalar;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.CommitReply;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.Verdict;

/** Voters in a booth against faulty authorities. */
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

  /** Each of 35 members meets another three as her sealers, helpers and givers of masks. */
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
        (call, honest) -> {
          if (call.is("/relay")) {
            return cluster.giveNotes(
                call,
                List.of(),
                job -> note(fault, call.node(), job, call.isTo(triples.get(job.member()))));
          }
          return call.toAuthority() && call.isTo(triples.get(memberOf(call)))
              ? misbehave(fault, call, honest)
              : honest.get();
        };
    IntStream.range(0, triples.size())
        .mapToObj(this::vote)
        .toList()
        .forEach(vote -> assertInstanceOf(Verdict.Receipt.class, vote.join()));
    assertEquals(35, cluster.board.ballots());
    assertEquals(35, cluster.distinctBallots());
    assertEquals(0, count("clear_slots"));
  }

  @Test
  void oneMembersTroubleIsNotHeldAgainstAnAuthorityByAnother() {
    cluster.conduct = Cluster.without(Set.of(1, 4, 7));
    assertEquals(Set.of(1, 4, 7), absent(cast(0).ballot()));
    cluster.awaitSilent(Set.of(1, 4, 7));
    cluster.conduct = Cluster.HONEST;
    cluster.awaitSilent(Set.of());
    assertAllFresh(cast(1).ballot());
  }

  @Test
  void theLightsSpareVotersTheWaitForAPausedAuthority() {
    cluster.conduct = (call, honest) -> call.isTo(Set.of(3)) ? Cluster.silent() : honest.get();
    cluster.awaitSilent(Set.of(3));
    client = client.readingLights(peak(cluster.load(1).silent()));
    for (int member = 0; member < 20; member++) {
      assertEquals(Set.of(3), absent(cast(member).ballot()));
    }
    assertTrue(hers().filter(call -> call.isTo(Set.of(3))).count() <= 1);
  }

  @Test
  void anAuthorityThatAnswersOnlyItsPeersStillGivesItsMask() {
    cluster.conduct =
        (call, honest) ->
            call.isTo(Set.of(3)) && call.from() == 0 ? Cluster.silent() : honest.get();
    assertAllFresh(receipt(arriveAt(3, 0)));
  }

  @Test
  void slownessOnAllHerLinksLeavesNoMaskOut() {
    cluster.conduct =
        (call, honest) -> {
          long millis = call.from() == 0 && call.toAuthority() ? 750 + 100L * call.node() : 0;
          return honest
              .get()
              .thenApplyAsync(
                  reply -> reply,
                  millis == 0
                      ? Runnable::run
                      : CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS));
        };
    assertAllFresh(cast(0).ballot());
  }

  @Test
  void aSlowSealersLateReplyIsStillUsed() {
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    cluster.conduct =
        (call, honest) ->
            !call.is("/open")
                ? honest.get()
                : call.node() == 1 ? release.thenCompose(_ -> honest.get()) : Cluster.silent();
    var verdict = arriveAt(1, 0).cast(Parties.answers());
    eventually("three more opens", () -> hers("/open").size() >= 4);
    release.complete(true);
    assertInstanceOf(Verdict.Receipt.class, verdict.join());
    assertEquals(1, hers("/open").stream().filter(call -> call.node() == 1).count());
  }

  @Test
  void waitsOutTheLossOfFourAuthorities() {
    cluster.conduct = Cluster.without(Set.of(1, 2, 3, 4));
    CompletableFuture<Delay> told = new CompletableFuture<>();
    var prepared =
        arriveAt(5, 0, Duration.ZERO, (delay, _) -> told.complete(delay)).seal(Parties.answers());
    assertEquals(Delay.TOO_FEW_AUTHORITIES, told.join());
    assertFalse(prepared.isDone());
    cluster.conduct = Cluster.without(Set.of(1, 2, 3));
    assertInstanceOf(Prepared.Ballot.class, prepared.join());
  }

  /** B2202. */
  @Test
  void theCloseIsProvenPastSilentSealersAndHerBallotIsStillFound() {
    long position = cast(0).position();
    cluster.board.close();
    cluster.doChores();
    for (int j : Parties.ALL) {
      eventually(
          "the close", () -> cluster.handle(j, Request.get("/hello/1")).join().status() == 410);
    }
    cluster.conduct =
        (call, honest) -> call.isTo(Set.of(1, 2, 3)) ? Cluster.silent() : honest.get();
    assertEquals(new Verdict.Closed(position + 1), vote(1).join());
    assertEquals(position, assertInstanceOf(Verdict.AlreadyVoted.class, vote(0).join()).position());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCloseIsProvenByTheBoardWhenAuthoritiesRefuseOrAreGone(boolean early, @TempDir Path folder)
      throws IOException {
    Parties closed =
        early ? parties : new Parties(folder, 3, Instant.parse("2020-01-01T00:00:00Z"));
    try (Cluster nodes = new Cluster(closed, capacity());
        VotingClient late = new VotingClient(closed.manifest, nodes.from(0), 1)) {
      nodes.board.close();
      nodes.conduct =
          (call, honest) ->
              !call.toAuthority()
                  ? honest.get()
                  : call.node() <= 3 ? Response.text(410, "closed").now() : Cluster.dead();
      assertEquals(
          new Verdict.Closed(1), late.vote(closed.credential(2), Parties.answers()).join());
    }
  }

  @Test
  void refusesTheWrongNumberOfAnswersBeforeSendingAnything() {
    assertThrows(
        IllegalArgumentException.class, () -> client.vote(parties.credential(0), new boolean[2]));
    assertEquals(0, hers().count());
  }

  private byte[] note(Fault fault, int authority, MaskJob job, boolean faulty) {
    return switch (faulty ? fault : Fault.FORGETS_SESSIONS) {
      case DEAD, STALLS, SAYS_CLOSED, SAYS_BUSY_FOR_A_DAY -> new byte[0];
      case GARBAGE -> new byte[] {1, 2, 3};
      case BAD_MASK_AND_WRONG_K -> parties.note(authority, job, List.of(), Parties::spoiled);
      default -> parties.note(authority, job, List.of(), mask -> mask);
    };
  }

  private CompletableFuture<Response> misbehave(
      Fault fault, Call call, Supplier<CompletableFuture<Response>> honest) {
    return switch (fault) {
      case DEAD -> Cluster.dead();
      case STALLS -> Cluster.silent();
      case STALLS_AT_COMMIT -> call.is("/commit") ? Cluster.silent() : honest.get();
      case GARBAGE -> Response.ok(new byte[] {1, 2, 3}).now();
      case BAD_MASK_AND_WRONG_K ->
          call.is("/commit")
              ? Response.ok(new CommitReply.Mismatch(Scalar.ONE).encode()).now()
              : honest.get();
      case SPOILED_SEAL -> call.is("/respond") ? honest.get().thenApply(this::spoil) : honest.get();
      case SAYS_CLOSED -> Response.text(410, "closed").now();
      case SAYS_BUSY_FOR_A_DAY -> Response.busy(Duration.ofDays(1)).now();
      case FORGETS_SESSIONS ->
          call.is("/commit") ? Response.text(404, "expired").now() : honest.get();
      case CALLS_OPENS_STALE -> call.is("/open") ? Response.text(409, "stale").now() : honest.get();
    };
  }

  private Response spoil(Response honest) {
    // In every version the scalar before the seal is one that only her own check reads.
    byte[] spoiled = honest.body().clone();
    spoiled[spoiled.length - Sizes.SIGNATURE - Sizes.SCALAR] ^= 1;
    return Response.ok(spoiled);
  }

  private int memberOf(Call call) {
    return call.is("/hello/")
        ? Integer.parseInt(call.request().path().split("/", -1)[2])
        : call.is("/ballots") ? Entry.member(call.request().body()) : decode(call).member();
  }
}
