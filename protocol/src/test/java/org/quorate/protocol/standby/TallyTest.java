package org.quorate.protocol.standby;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.quorate.protocol.standby.Fixtures.ELECTION;
import static org.quorate.protocol.standby.Fixtures.MANIFEST;
import static org.quorate.protocol.standby.Fixtures.STANDARD;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.standby.sums.StandbyOpening;
import org.quorate.protocol.standby.sums.StandbyPrivateSums;
import org.quorate.protocol.standby.sums.StandbyPublicSums;
import org.quorate.protocol.tally.Tally;

class TallyTest {
  private static final long SIZE = 14;
  private static final byte[] ROOT = new byte[32];
  private static final List<boolean[]> ANSWERS = Fixtures.answers(12, 18, 2);
  private static final List<byte[]> BALLOTS = castWithOutages();
  private static final List<VerifiedBallot> VERIFIED = Fixtures.verified(ELECTION, BALLOTS);
  private static final StandbyPublicSums SUMS = sums(STANDARD, VERIFIED);
  private static final List<StandbyOpening> OPENINGS = openings(ELECTION, BALLOTS);

  @Test
  void all35SetsOfFourGiveTheSameTally() {
    List<List<StandbyOpening>> sets = subsets(4);
    assertEquals(35, sets.size());
    for (List<StandbyOpening> set : sets) {
      Tally tally = tally(SUMS, set);
      assertEquals(Fixtures.count(ANSWERS), tally.yes());
      assertEquals(set.stream().map(StandbyOpening::authority).toList(), tally.used());
      assertEquals(List.of(), tally.excluded());
      assertEquals(12, tally.ballots());
    }
  }

  @Test
  void noThreeGiveATallyEvenIfEachPostsTwice() {
    for (List<StandbyOpening> set : subsets(3)) {
      List<StandbyOpening> twice = new ArrayList<>(set);
      twice.addAll(set);
      Tally tally = tally(SUMS, twice);
      assertNull(tally.yes());
      assertEquals(4, tally.waitingFor().size());
    }
  }

  @Test
  void wrongOpeningsAreNamedAndExcluded() {
    StandbyOpening first = OPENINGS.get(0);
    StandbyOpening second = OPENINGS.get(1);
    StandbyOpening third = OPENINGS.get(2);
    List<StandbyOpening> posted = new ArrayList<>(OPENINGS);
    List<Scalar> otherMasks = Fixtures.shifted(first.masks(), 1, Scalar.ONE);
    posted.set(0, new StandbyOpening(1, SIZE, ROOT, otherMasks, first.blinding()));
    posted.set(
        1, new StandbyOpening(2, SIZE, ROOT, second.masks(), second.blinding().add(Scalar.ONE)));
    posted.set(2, new StandbyOpening(3, SIZE - 1, ROOT, third.masks(), third.blinding()));

    Tally waiting = tally(SUMS, posted.subList(0, 6));
    assertNull(waiting.yes());
    assertEquals(List.of(7), waiting.waitingFor());

    Tally tally = tally(SUMS, posted);
    assertEquals(Fixtures.count(ANSWERS), tally.yes());
    assertEquals(List.of(4, 5, 6, 7), tally.used());
    assertEquals(List.of(1, 2, 3), tally.excluded().stream().map(e -> e.authority()).toList());
    assertEquals(
        List.of(SIZE, SIZE + 1, SIZE + 2),
        tally.excluded().stream().map(e -> e.position()).toList());
  }

  @Test
  void aLaterWrongOpeningCannotTakeBackAResult() {
    List<StandbyOpening> posted = new ArrayList<>(OPENINGS.subList(0, 4));
    posted.add(new StandbyOpening(1, SIZE, ROOT, OPENINGS.get(1).masks(), Scalar.ONE));
    Tally tally = tally(SUMS, posted);
    assertEquals(Fixtures.count(ANSWERS), tally.yes());
    assertEquals(1, tally.excluded().getFirst().authority());
  }

  @Test
  void anOpeningIsBoundToItsAuthorAndEveryByte() {
    byte[] entry = OPENINGS.getFirst().sign(MANIFEST, ELECTION.secrets(1));
    assertEquals(1, Entry.authority(entry));
    for (int at = 0; at < entry.length; at++) {
      byte[] changed = Fixtures.flipped(entry, at);
      assertThrows(IllegalArgumentException.class, () -> StandbyOpening.decode(MANIFEST, changed));
    }
    byte[] framed = OPENINGS.getFirst().sign(MANIFEST, ELECTION.secrets(2));
    assertThrows(IllegalArgumentException.class, () -> StandbyOpening.decode(MANIFEST, framed));
  }

  @Test
  void sumsSurviveSplittingSavingAndMerging() {
    StandbyPublicSums merged =
        StandbyPublicSums.decode(STANDARD, sums(STANDARD, VERIFIED.subList(5, 12)).encode());
    merged.merge(sums(STANDARD, VERIFIED.subList(0, 5)));
    assertArrayEquals(SUMS.encode(), merged.encode());

    AuthoritySecrets secrets = ELECTION.secrets(2);
    StandbyPrivateSums early = new StandbyPrivateSums(MANIFEST, 2, secrets);
    early.add(VERIFIED.subList(0, 5));
    StandbyPrivateSums late = new StandbyPrivateSums(MANIFEST, 2, secrets);
    late.add(VERIFIED.subList(5, 12));
    StandbyPrivateSums whole = StandbyPrivateSums.decode(MANIFEST, 2, secrets, late.encode());
    whole.merge(early);
    assertEquals(
        OPENINGS.get(1).masks(),
        ((StandbyOpening) whole.open(merged, SIZE, ROOT).getFirst()).masks());
  }

  @Test
  void anAuthorityThatSkippedOneBallotAndDoubledAnotherWillNotOpen() {
    StandbyPrivateSums own = new StandbyPrivateSums(MANIFEST, 2, ELECTION.secrets(2));
    own.add(VERIFIED.subList(1, 12));
    own.add(VERIFIED.subList(1, 2));
    assertThrows(IllegalStateException.class, () -> own.open(SUMS, SIZE, ROOT));
  }

  @Test
  void aWrongOrUndecodableTableEntryLeadsToAClearSlotThatCounts() {
    byte[] undecodable = new byte[32 * STANDARD.members()];
    Arrays.fill(undecodable, (byte) 0xff);
    Rehearsal election = ELECTION.withTable(1, undecodable).withTable(3, ELECTION.table(4));
    List<boolean[]> answers = List.of(Fixtures.answers(1));
    List<byte[]> ballots = election.ballots(1, answers, Set.of(1, 3, 4));
    List<Slot> slots = StandbyBallot.decode(STANDARD, ballots.getFirst()).slots();
    assertEquals(List.of(1, 3), Slot.authorities(slots, Slot.Kind.CLEAR));
    StandbyPublicSums sums = sums(STANDARD, Fixtures.verified(election, ballots));
    assertEquals(Fixtures.count(answers), tally(sums, openings(election, ballots)).yes());
  }

  @Test
  void anElectionWithNoBallotsCountsZero() {
    Tally tally = tally(new StandbyPublicSums(STANDARD), openings(ELECTION, List.of()));
    assertEquals(Collections.nCopies(18, 0L), tally.yes());
  }

  @ParameterizedTest
  @CsvSource({"2,2,1,1", "3,2,5,2", "5,5,3,3", "7,4,18,1", "7,4,18,18", "10,7,40,13", "4,3,90,84"})
  void otherShapesCountExactly(int authorities, int threshold, int questions, int perLane) {
    int members = 7;
    Parameters parameters =
        new Parameters(authorities, threshold, BallotLayout.plain(questions), perLane, members, 2);
    Rehearsal election = Rehearsal.create(parameters, new Random(questions));
    List<boolean[]> answers = Fixtures.answers(members, questions, threshold);
    // A whole roll of "yes" fills a digit to its top, where a carry would show.
    answers.forEach(each -> Arrays.fill(each, 0, (questions + 1) / 2, true));
    Set<Integer> absent =
        IntStream.rangeClosed(1, parameters.maxAbsent()).boxed().collect(Collectors.toSet());
    List<byte[]> ballots = new ArrayList<>(election.ballots(0, answers.subList(0, 4)));
    ballots.addAll(election.ballots(4, answers.subList(4, members), absent));
    assertEquals(parameters.maxBallotBytes(), ballots.getFirst().length);

    StandbyPublicSums sums = sums(parameters, Fixtures.verified(election, ballots));
    List<StandbyOpening> all = openings(election, ballots);
    assertEquals(Fixtures.count(answers), tally(sums, all).yes());
    assertEquals(Fixtures.count(answers), tally(sums, all.reversed()).yes());
    assertNull(tally(sums, all.subList(0, threshold - 1)).yes());
  }

  private static List<byte[]> castWithOutages() {
    List<byte[]> ballots = new ArrayList<>(ELECTION.ballots(0, ANSWERS.subList(0, 4)));
    ballots.addAll(ELECTION.ballots(4, ANSWERS.subList(4, 8), Set.of(1, 2, 3)));
    ballots.addAll(ELECTION.ballots(8, ANSWERS.subList(8, 12), Set.of(2, 7)));
    return ballots;
  }

  static StandbyPublicSums sums(Parameters parameters, List<VerifiedBallot> ballots) {
    StandbyPublicSums sums = new StandbyPublicSums(parameters);
    sums.add(ballots);
    return sums;
  }

  static List<StandbyOpening> openings(Rehearsal election, List<byte[]> ballots) {
    return election.openings(ballots, SIZE, ROOT).stream()
        .map(entry -> StandbyOpening.decode(election.manifest(), entry))
        .toList();
  }

  static Tally tally(StandbyPublicSums sums, List<StandbyOpening> openings) {
    List<Tally.Logged> logged = new ArrayList<>();
    openings.forEach(opening -> logged.add(new Tally.Logged(SIZE + logged.size(), opening)));
    return Tally.of(sums, SIZE, ROOT, logged);
  }

  private static List<List<StandbyOpening>> subsets(int size) {
    return IntStream.range(0, 1 << 7)
        .filter(bits -> Integer.bitCount(bits) == size)
        .mapToObj(b -> OPENINGS.stream().filter(o -> (b >> (o.authority() - 1) & 1) == 1).toList())
        .toList();
  }
}
