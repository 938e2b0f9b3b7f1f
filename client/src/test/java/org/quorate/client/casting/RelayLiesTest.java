package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.group.Scalar;
import org.quorate.net.Response;
import org.quorate.protocol.CastingRequest;
import org.quorate.protocol.Delivery;
import org.quorate.protocol.MaskReply;
import org.quorate.protocol.Slot;

/** What a sealer, as her relay, and other authorities' reports cannot make a member do. */
class RelayLiesTest extends HomeFixture {
  enum Meddling {
    DROP(_ -> new TreeMap<>()),
    SWAP(
        notes -> {
          SortedMap<Integer, byte[]> swapped = new TreeMap<>();
          notes.forEach((j, note) -> swapped.put(1 + j % 7, note));
          return swapped;
        }),
    SPOIL(
        notes -> {
          notes.forEach((j, note) -> note[j * 181] ^= 1);
          return notes;
        }),
    CUT(
        notes -> {
          notes.replaceAll((j, _) -> new byte[j]);
          return notes;
        });

    @SuppressWarnings("ImmutableEnumChecker")
    final UnaryOperator<SortedMap<Integer, byte[]>> change;

    Meddling(UnaryOperator<SortedMap<Integer, byte[]>> change) {
      this.change = change;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aMissingOrUnreadableNoteBlamesNobodyAndSheAsksInTheSameSession(Meddling meddling) {
    cluster.conduct =
        (call, honest) -> {
          if (!call.is("/open")) {
            return honest.get().now();
          }
          Delivery real =
              Delivery.decode(parameters, CastingRequest.Step.OPEN, honest.get().body());
          return Response.ok(real.withNotes(meddling.change.apply(real.notes())).encode()).now();
        };
    assertEquals(7, slots(receipt(arrive(0)), Slot.Kind.FRESH).size());
    assertEquals(1, client.counters().get("opens"));
    assertEquals(0, client.counters().get("lies_caught"));
  }

  @Test
  void anAuthorityThatWrapsRubbishDisqualifiesNoSealer() {
    cluster.conduct =
        (call, honest) ->
            (call.is("/relay") || call.is("/mask")) && call.node() == 5
                ? Response.ok(new byte[1400]).now()
                : call.is("/ready") && call.node() == 5 ? FakeCluster.dead() : honest.get().now();
    assertEquals(Set.of(5), slots(receipt(arrive(0)), Slot.Kind.STANDBY));
    assertEquals(1, client.counters().get("opens"));
  }

  @Test
  void threeReportsAreNotEnoughAndFourSpareHerTheWait() {
    cluster.conduct =
        (call, honest) ->
            call.node() == 7 && (call.is("/relay") || call.is("/ready"))
                ? FakeCluster.dead()
                : honest.get().now();
    cluster.reports = j -> j <= 3 ? List.of(7) : List.of();
    assertEquals(7, slots(receipt(arrive(0)), Slot.Kind.FRESH).size());

    cluster.calls.clear();
    cluster.reports = j -> j <= 4 ? List.of(7) : List.of();
    assertEquals(Set.of(7), slots(receipt(arrive(1)), Slot.Kind.STANDBY));
    assertTrue(hers().noneMatch(call -> call.is("/mask")));
  }

  @Test
  void aValidNoteOverridesAllReports() {
    cluster.conduct =
        (call, honest) ->
            call.is("/ready") && call.node() != 1 ? FakeCluster.dead() : honest.get().now();
    cluster.reports = j -> j == 1 ? List.of() : List.of(7);
    assertEquals(7, slots(receipt(arrive(0)), Slot.Kind.FRESH).size());
  }

  @Test
  void threeLiarsAndOneBadLinkDoNotStopHer() {
    // Authority 4 cannot reach 7, and is the only sealer that she can reach.
    cluster.conduct =
        (call, honest) ->
            call.is("/ready") && call.node() != 4 ? FakeCluster.dead() : honest.get().now();
    cluster.reports = j -> j <= 4 ? List.of(7) : List.of();
    cluster.masks =
        (j, m) ->
            j > 3
                ? m
                : new MaskReply(
                    m.serial(), m.mask(), m.rho().add(Scalar.ONE), m.commitment(), m.signature());
    assertEquals(Set.of(1, 2, 3), slots(receipt(arrive(0)), Slot.Kind.STANDBY));
  }

  @Test
  void reportsCountInHerFirstRoundOnly() {
    // Every sealer fails her once. Then all report 7, which they cannot reach and she can.
    AtomicInteger hellos = new AtomicInteger();
    cluster.conduct =
        (call, honest) ->
            (call.is("/ready") && hellos.incrementAndGet() <= 7)
                    || (call.node() == 7 && (call.is("/relay") || call.is("/ready")))
                ? FakeCluster.dead()
                : honest.get().now();
    cluster.reports = _ -> List.of(7);
    assertEquals(7, slots(receipt(arrive(0)), Slot.Kind.FRESH).size());
    assertEquals(1, client.counters().get("rounds_failed"));
  }

  @Test
  void inABoothReportsSpareVotersTheWaitForAPausedAuthority() {
    cluster.reports = _ -> List.of(3);
    cluster.conduct =
        (call, honest) ->
            call.toAuthority() && call.node() == 3 ? cluster.silentForGood() : honest.get().now();
    for (int member = 0; member < 20; member++) {
      assertEquals(Set.of(3), slots(cast(member).ballot(), Slot.Kind.STANDBY));
    }
    assertTrue(cluster.calls.stream().filter(c -> c.is("/open") && c.node() == 3).count() <= 1);
    assertTrue(hers().noneMatch(call -> call.is("/standby")), "the sealer gave the proofs");
  }

  @Test
  void aBoothGetsMasksThroughTheSealerFromAnAuthorityThatAnswersOnlyItsPeers() {
    cluster.conduct =
        (call, honest) ->
            call.toAuthority() && call.node() == 3 && !call.is("/relay")
                ? cluster.silentForGood()
                : honest.get().now();
    cast(0);
    assertEquals(7, slots(cast(1).ballot(), Slot.Kind.FRESH).size());
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 409, 410, 422, 503})
  void aRelayedRefusalNeverCounts(int status) {
    // The sealer and two replicas refuse, and three that agree would be final.
    Set<Integer> liars = ConcurrentHashMap.newKeySet();
    cluster.conduct =
        (call, honest) -> {
          if (call.is("/ballots") && !call.toAuthority() && liars.size() < 2) {
            liars.add(call.node());
          }
          return call.is("/ballots") && (call.toAuthority() || liars.contains(call.node()))
              ? Response.text(status, "invalid").now()
              : honest.get().now();
        };
    receipt(arrive(0));
    assertEquals(1, cluster.distinctBallots());
  }

  @Test
  void aSealerThatSitsOnHerBallotIsPassedBy() {
    cluster.conduct =
        (call, honest) ->
            call.is("/ballots") && call.toAuthority()
                ? cluster.silentForGood()
                : honest.get().now();
    receipt(arrive(0));
  }

  @Test
  void someMembersCompareHeadsWithAReplicaOfTheirOwnChoice() {
    cluster.helloTakes = Duration.ZERO;
    cluster.conduct =
        (call, honest) ->
            call.is("/checkpoint")
                ? Response.ok(cluster.board.forkedHead()).now()
                : honest.get().now();
    for (int turn = 0; client.forks().isEmpty(); turn++) {
      VotingClient hers = client.atHome(cluster);
      hers.vote(election.credentials.get(turn % 100), TestElection.answers(), 1).join();
      hers.quiet().join();
    }
    assertTrue(client.forks().getFirst().isFork());
  }
}
