package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.net.Response;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.masking.RelayFrame;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Observer;
import org.quorate.voter.visit.Verdict;

/** What a sealer, as her relay, and other authorities' reports cannot make a member do. */
class RelayLiesTest extends ClientFixture {
  @Test
  void aValidNoteOverridesAllReports() {
    cluster.conduct =
        (call, honest) ->
            call.is("/relay") ? cluster.giveMasks(call, List.of(7), m -> m) : honest.get();
    assertAllFresh(receipt(arriveAt(1, 0)));
  }

  @Test
  void threeLiarsAndOneBadLinkDoNotStopHer() {
    // Authority 4 cannot reach 7, and the liars say that they cannot either.
    cluster.conduct =
        (call, honest) ->
            call.from() == 4 && call.isTo(Set.of(7))
                ? Cluster.dead()
                : !call.isTo(Set.of(1, 2, 3))
                    ? honest.get()
                    : call.is("/relay")
                        ? cluster.giveMasks(call, List.of(7), Parties::spoiled)
                        : Cluster.dead();
    assertEquals(Set.of(1, 2, 3), absent(receipt(arriveAt(4, 0))));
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
              : honest.get();
        };
    receipt(arriveAt(1, 0));
    assertEquals(1, cluster.distinctBallots());
  }

  @Test
  void aSealerThatSitsOnHerBallotIsPassedBy() {
    cluster.conduct =
        (call, honest) ->
            call.is("/ballots") && call.toAuthority() ? Cluster.silent() : honest.get();
    receipt(arriveAt(1, 0));
  }

  @Test
  void someMembersCompareHeadsWithAReplicaOfTheirOwnChoice() {
    Prepared made = client.prepare(parties.credential(0), Parties.answers()).join();
    cluster.conduct =
        (call, _) ->
            call.is("/checkpoint")
                ? Response.ok(cluster.board.forkedHead()).now()
                : cluster.board.handle(call.request()).now();
    while (client.forks().isEmpty()) {
      VotingClient hers = client.atHome(cluster.from(0));
      hers.post(0, made).join();
      hers.quiet().join();
    }
    assertTrue(client.forks().getFirst().isFork());
  }

  @Test
  void anAuthorityThatWrapsRubbishDisqualifiesNoSealer() {
    cluster.conduct =
        (call, honest) ->
            !call.isTo(Set.of(5))
                ? honest.get()
                : call.is("/relay")
                    ? cluster.giveNotes(call, List.of(), _ -> new byte[1200])
                    : Cluster.dead();
    byte[] ballot = receipt(arriveAt(1, 0, Duration.ofMillis(500), Observer.NONE));
    assertEquals(Set.of(5), absent(ballot));
    assertTrue(hers("/open").stream().allMatch(call -> call.node() == 1));
    assertEquals(0, count("lies_caught"));
  }

  /** Neither liar is named by t authorities, and no honest sealer has both their masks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoLiarsWhoWithholdFromDifferentSealersDoNotStopCasting(boolean refusing) {
    cluster.conduct =
        (call, honest) -> {
          boolean withholds =
              call.isTo(Set.of(6, 7))
                  && (call.from() == 0 || call.node() == (call.from() <= 3 ? 6 : 7));
          if (!withholds) {
            return honest.get();
          }
          return !refusing
              ? Cluster.silent()
              : call.is("/relay")
                      && RelayFrame.decode(parameters, call.request().body()).jobs().isEmpty()
                  ? honest.get()
                  : Cluster.dead();
        };
    IntStream.rangeClosed(1, 5)
        .mapToObj(sealer -> arriveAt(sealer, sealer).cast(Parties.answers()))
        .toList()
        .forEach(
            verdict -> {
              byte[] ballot = assertInstanceOf(Verdict.Receipt.class, verdict.join()).ballot();
              assertTrue(slots(ballot, Slot.Kind.FRESH).containsAll(List.of(1, 2, 3, 4, 5)));
            });
  }
}
