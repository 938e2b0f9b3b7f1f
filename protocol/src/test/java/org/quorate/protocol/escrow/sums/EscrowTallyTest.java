package org.quorate.protocol.escrow.sums;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.escrow.sums.CountedElection.ROOT;
import static org.quorate.protocol.escrow.sums.CountedElection.SIZE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.lab.fixture.memory.WrongOpenings;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.tally.CountFinder;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;
import org.quorate.protocol.tally.Tally;
import org.quorate.protocol.tally.Teller;

/** Counting an election of version 3 that has one section. */
class EscrowTallyTest {
  /** One ballot for each of the 64 sets of authorities that may be in escrow. */
  private static final CountedElection ALL_SETS = election(64);

  private static final List<EscrowOpening> OPENINGS;

  static {
    for (int size = 0; size <= 3; size++) {
      subsets(size).forEach(absent -> ALL_SETS.cast(ALL_SETS.ballots.size(), absent));
    }
    OPENINGS = ALL_SETS.openings();
  }

  @Test
  void all35SetsOfFourCountAll64EscrowSets() {
    assertEquals(64, ALL_SETS.ballots.size());
    assertEverySetOfFourCounts(ALL_SETS);
  }

  @Test
  void anAuthorityWithNoFreshSlotAndOneWithNoEscrowSlotOpenLikeAnyOther() {
    CountedElection election = election(3);
    election.cast(0, Set.of(1));
    election.cast(1, Set.of(1, 2));
    election.cast(2, Set.of(1, 3, 6));
    assertEverySetOfFourCounts(election);
  }

  @Test
  void anElectionWithNoBallotsCountsZero() {
    CountedElection election = election(3);
    assertEquals(Collections.nCopies(5, 0L), election.expected());
    assertEverySetOfFourCounts(election);
  }

  @Test
  void noThreeGiveATallyEvenIfEachPostsTwice() {
    List<Opening> posted = new ArrayList<>(OPENINGS.subList(2, 5));
    posted.addAll(ALL_SETS.openings(4));
    posted.addAll(OPENINGS.subList(2, 5));
    Tally tally = ALL_SETS.tally(posted);
    assertNull(tally.yes());
    assertEquals(List.of(1, 2, 6, 7), tally.waitingFor());
  }

  @Test
  void wrongOpeningsAreNamedAndExcluded() {
    List<Opening> posted = new ArrayList<>(OPENINGS);
    posted.set(0, WrongOpenings.withWrongSum(OPENINGS.get(0)));
    posted.set(1, WrongOpenings.withWrongProof(OPENINGS.get(1)));
    posted.set(2, WrongOpenings.renamed(OPENINGS.get(3), 3, SIZE, ROOT));
    assertEquals(List.of(7), ALL_SETS.tally(posted.subList(0, 6)).waitingFor());

    Tally tally = ALL_SETS.tally(posted);
    assertEquals(ALL_SETS.expected(), tally.yes());
    assertEquals(List.of(4, 5, 6, 7), tally.used());
    assertEquals(List.of(1, 2, 3), tally.excluded().stream().map(e -> e.authority()).toList());
  }

  @Test
  void aProofHoldsForOneHeadOnly() {
    Opening moved = WrongOpenings.renamed(OPENINGS.getFirst(), 1, SIZE + 1, ROOT);
    assertFalse(ALL_SETS.sums().finish().isOpenedBy(moved));
  }

  @Test
  void provingAgainUsesNewNoncesAndOpensTheSamePoints() {
    EscrowOpening again = ALL_SETS.openings(1).getFirst();
    assertTrue(again.opensTheSameAs(OPENINGS.getFirst()));
    assertNotEquals(OPENINGS.getFirst().proof().eo(), again.proof().eo());
  }

  @Test
  void anOpeningIsBoundToItsAuthorAndEveryByte() {
    byte[] entry = OPENINGS.getFirst().sign(ALL_SETS.manifest, ALL_SETS.election.secrets(1));
    assertEquals(ALL_SETS.scheme.maxOpeningBytes(), entry.length);
    assertEquals(1, Entry.authority(entry));
    for (int at = 0; at < entry.length; at++) {
      byte[] changed = entry.clone();
      changed[at] ^= 1;
      assertThrows(IllegalArgumentException.class, () -> ALL_SETS.scheme.opening(changed));
    }
    byte[] framed = OPENINGS.getFirst().sign(ALL_SETS.manifest, ALL_SETS.election.secrets(2));
    assertThrows(IllegalArgumentException.class, () -> ALL_SETS.scheme.opening(framed));
  }

  @Test
  void sumsSurviveSplittingSavingAndMerging() {
    List<VerifiedBallot> ballots = ALL_SETS.ballots;
    AuthoritySecrets secrets = ALL_SETS.election.secrets(2);
    PublicSums merged = ALL_SETS.scheme.publicSums();
    PrivateSums own = ALL_SETS.scheme.privateSums(2, secrets);
    for (var range :
        List.of(ballots.subList(1, 5), ballots.subList(0, 1), ballots.subList(5, 64))) {
      PublicSums some = ALL_SETS.scheme.publicSums();
      some.add(range);
      merged.merge(ALL_SETS.scheme.publicSums(some.encode()));
      PrivateSums masks = ALL_SETS.scheme.privateSums(2, secrets);
      masks.add(range);
      own.merge(ALL_SETS.scheme.privateSums(2, secrets, masks.encode()));
    }
    assertArrayEquals(ALL_SETS.sums().encode(), merged.encode());
    assertTrue(own.open(merged, SIZE, ROOT).getFirst().opensTheSameAs(OPENINGS.get(1)));
  }

  @Test
  void anAuthorityThatSkippedOneBallotAndDoubledAnotherWillNotOpen() {
    PrivateSums own = ALL_SETS.scheme.privateSums(7, ALL_SETS.election.secrets(7));
    own.add(ALL_SETS.ballots.subList(1, 64));
    own.add(ALL_SETS.ballots.subList(1, 2));
    assertFalse(own.opens(ALL_SETS.sums()));
    assertThrows(IllegalStateException.class, () -> own.open(ALL_SETS.sums(), SIZE, ROOT));
  }

  @Test
  void aRightHintSparesTheSearch() {
    assertEquals(0, searchedWith(List.of(ALL_SETS.expected())));
  }

  @Test
  void aWrongHintIsIgnored() {
    assertEquals(1, searchedWith(List.of(changed(4, 1, 4, 0))));
    assertEquals(3, searchedWith(List.of()));
    assertEquals(2, searchedWith(List.of(ALL_SETS.expected().subList(0, 3), List.of())));
    assertEquals(3, searchedWith(List.of(Collections.nCopies(9, Long.MIN_VALUE))));
  }

  /** Each of these gives the right point. */
  @Test
  void aClaimedCountCannotBorrowFromItsNeighbour() {
    long base = 1L << ALL_SETS.manifest.parameters().digitBits();
    assertEquals(1, searchedWith(List.of(changed(0, base, 1, -1))));
    assertEquals(1, searchedWith(List.of(changed(0, -base, 1, 1))));
  }

  @ParameterizedTest
  @CsvSource({"2,2,1,1", "3,2,5,2", "5,5,3,3", "7,4,18,1", "7,4,3,9", "10,7,20,7"})
  void otherShapesCountExactly(int authorities, int threshold, int questions, int perLane) {
    int members = 7;
    Parameters parameters =
        new Parameters(authorities, threshold, BallotLayout.plain(questions), perLane, members, 3);
    CountedElection election = new CountedElection(parameters);
    for (int member = 0; member < members; member++) {
      // A whole roll of "yes" fills a digit to its top, where a carry would show.
      boolean[] answers = new boolean[questions];
      Arrays.fill(answers, 0, (questions + 1) / 2, true);
      answers[questions - 1] |= member % 2 == 0;
      int absent = Math.min(member, parameters.maxAbsent());
      election.cast(
          member, answers, IntStream.rangeClosed(1, absent).boxed().collect(Collectors.toSet()));
    }
    List<EscrowOpening> all = election.openings();
    assertEquals(election.expected(), election.tally(all).yes());
    assertEquals(election.expected(), election.tally(all.reversed()).yes());
    assertNull(election.tally(all.subList(0, threshold - 1)).yes());
  }

  private static List<Long> changed(int first, long by, int second, long secondBy) {
    List<Long> counts = new ArrayList<>(ALL_SETS.expected());
    counts.set(first, counts.get(first) + by);
    counts.set(second, counts.get(second) + secondBy);
    return counts;
  }

  /** B1065. */
  @Test
  void nobodyIsAwaitedOnceEnoughHaveOpenedThoughTheCountsAreNotFoundYet() {
    Teller teller = new Teller(ALL_SETS.sums().finish(), SIZE, ROOT);
    List<Tally.Logged> four = CountedElection.logged(OPENINGS.subList(0, 4));
    four.subList(0, 3).forEach(teller::take);
    assertEquals(List.of(4, 5, 6, 7), teller.withoutSearch().waitingFor());
    teller.take(four.getLast());
    assertEquals(
        new Tally(ALL_SETS.ballots.size(), null, List.of(), List.of(), List.of()),
        teller.withoutSearch());
  }

  /** How many cells are searched for, given this hint. The counts must be right. */
  private static long searchedWith(List<List<Long>> hint) {
    Teller teller = new Teller(ALL_SETS.sums().finish(), SIZE, ROOT);
    CountedElection.logged(OPENINGS.subList(0, 4)).forEach(teller::take);
    CountFinder finder = new CountFinder(ALL_SETS.manifest.parameters(), 1);
    assertEquals(ALL_SETS.expected(), teller.tally(finder, () -> hint).yes());
    return finder.searched();
  }

  private static void assertEverySetOfFourCounts(CountedElection election) {
    List<EscrowOpening> all = election.openings();
    assertEquals(35, subsets(4).size());
    for (Set<Integer> set : subsets(4)) {
      Tally tally = election.tally(all.stream().filter(o -> set.contains(o.authority())).toList());
      assertEquals(election.expected(), tally.yes());
      assertEquals(set, Set.copyOf(tally.used()));
      assertEquals(List.of(), tally.excluded());
      assertEquals(election.ballots.size(), tally.ballots());
    }
  }

  /** Lanes of two, two and one answers. */
  private static CountedElection election(int members) {
    return new CountedElection(new Parameters(7, 4, BallotLayout.plain(5), 2, members, 3));
  }

  private static List<Set<Integer>> subsets(int size) {
    return IntStream.range(0, 1 << 7)
        .filter(bits -> Integer.bitCount(bits) == size)
        .mapToObj(
            bits ->
                IntStream.rangeClosed(1, 7)
                    .filter(j -> (bits >> (j - 1) & 1) == 1)
                    .boxed()
                    .collect(Collectors.toSet()))
        .toList();
  }
}
