package org.quorate.protocol.escrow.sums;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.escrow.sums.CountedElection.ROOT;
import static org.quorate.protocol.escrow.sums.CountedElection.SIZE;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Federation;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Turnout;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.tally.CountFinder;
import org.quorate.protocol.tally.GroupCount;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.Tally;

/** Openings of elections with several sections. */
class GroupOpeningTest {
  private static final CountedElection REGIONS =
      new CountedElection(Rehearsal.standard(Federation.LAYOUT, Federation.REGIONS));

  static {
    for (int member : Federation.VOTERS) {
      REGIONS.cast(member, List.of(Set.<Integer>of(), Set.of(1), Set.of(1, 5, 7)).get(member % 3));
    }
  }

  @Test
  void eachGroupHasItsOwnWeightedCounts() {
    List<EscrowOpening> openings = REGIONS.openings();
    for (List<EscrowOpening> four : List.of(openings.subList(0, 4), openings.subList(3, 7))) {
      Tally tally = REGIONS.tally(four);
      assertEquals(
          List.of(
              new GroupCount(
                  List.of(0), new Turnout(6, 14, List.of(14L, 14L, 0L)), expected(Set.of(0))),
              new GroupCount(
                  List.of(1, 2), new Turnout(4, 4, List.of(4L, 0L, 3L)), expected(Set.of(1, 2)))),
          tally.groups());
      assertEquals(REGIONS.expected(), tally.yes());
    }
  }

  /** The liar knows every secret, and proves whatever it can of the changed points. */
  @Test
  void anOpeningThatMovesAVoteBetweenGroupsOrLanesIsWrong() {
    int secondGroup = REGIONS.manifest.parameters().shapes().getFirst().lanes();
    assertTrue(isRight(movedAndProven(0, 0)));
    assertFalse(isRight(movedAndProven(0, secondGroup)));
    assertFalse(isRight(movedAndProven(0, 1)));
  }

  /** Were the factors known first, errors in two groups could be made to cancel in the mix. */
  @Test
  void theFactorsOfTheGroupsFollowFromTheOpenedPoints() {
    int secondGroup = REGIONS.manifest.parameters().shapes().getFirst().lanes();
    List<Point> open = new ArrayList<>(REGIONS.openings(2).getFirst().open());
    List<Scalar> phi = statement(open).factors();
    open.set(0, open.getFirst().add(Point.BASE.multiply(phi.getLast())));
    open.set(secondGroup, open.get(secondGroup).subtract(Point.BASE.multiply(phi.getFirst())));
    assertFalse(isRight(proven(open)));
  }

  @Test
  void anOpeningOfOtherGroupsOrAPartThatDoesNotExistIsWrong() {
    EscrowOpening right = REGIONS.openings(2).getFirst();
    List<Point> open = right.open();
    assertFalse(isRight(new EscrowOpening(2, SIZE, ROOT, 0, open.subList(0, 1), right.proof())));
    EscrowOpening second = new EscrowOpening(2, SIZE, ROOT, 1, open, right.proof());
    assertFalse(isRight(REGIONS.scheme.opening(signed(second))));
    byte[] invalid = signed(new EscrowOpening(2, SIZE, ROOT, 2, open, right.proof()));
    assertThrows(IllegalArgumentException.class, () -> REGIONS.scheme.opening(invalid));
  }

  @Test
  void withNoBallotsAllSectionsAreOneGroup() {
    CountedElection none = new CountedElection(REGIONS.manifest.parameters());
    Turnout nobody = new Turnout(0, 0, List.of(0L, 0L, 0L));
    assertEquals(
        List.of(new GroupCount(List.of(0, 1, 2, 3), nobody, none.expected())),
        none.tally(none.openings().subList(2, 6)).groups());
  }

  @Test
  void eachPartNeedsItsOwnOpenersAndHasTheGroupsThatFit() {
    int lanes = 32;
    int sections = 34;
    CountedElection societies =
        new CountedElection(
            new Parameters(
                3,
                2,
                BallotLayout.plain(lanes),
                1,
                sections,
                3,
                Federation.societies(sections, 1, lanes)));
    IntStream.range(0, sections).forEach(m -> societies.cast(m, m % 5 == 0 ? Set.of(2) : Set.of()));
    List<EscrowOpening> all = societies.openings();
    assertEquals(List.of(1024, 64), all.subList(0, 2).stream().map(o -> o.open().size()).toList());
    byte[] last = all.getLast().sign(societies.manifest, societies.election.secrets(3));
    assertEquals(1, Entry.part(last));

    // Authority 1 opens the first part, 2 both, and 3 the second.
    List<Opening> posted = new ArrayList<>(List.of(all.get(0), all.get(2), all.get(3)));
    Tally waiting = societies.tally(posted);
    assertNull(waiting.yes());
    assertEquals(List.of(1, 3), waiting.waitingFor());
    posted.add(all.getLast());
    Tally tally = societies.tally(posted);
    assertEquals(List.of(1, 2, 3), tally.used());
    for (GroupCount group : Objects.requireNonNull(tally.groups())) {
      assertEquals(societies.expected(group.sections()::contains), group.yes());
    }
    assertEquals(societies.expected(), tally.yes());

    // A search for each part finds the same, and takes a hint that lacks only the last group.
    CountFinder finder = new CountFinder(societies.manifest.parameters());
    List<List<Opening>> right = List.of(posted.subList(0, 2), posted.subList(2, 4));
    var hint = tally.groups().stream().limit(sections - 1).map(GroupCount::yes).toList();
    GroupedSums closed = ((EscrowPublicSums) societies.sums()).grouped();
    assertEquals(tally.groups(), closed.count(right, finder, () -> hint, 1).orElseThrow());
    assertEquals(lanes, finder.searched());
  }

  private static List<Long> expected(Set<Integer> sections) {
    return REGIONS.expected(sections::contains);
  }

  private static EscrowOpening movedAndProven(int from, int to) {
    List<Point> open = new ArrayList<>(REGIONS.openings(2).getFirst().open());
    open.set(from, open.get(from).subtract(Point.BASE));
    open.set(to, open.get(to).add(Point.BASE));
    return proven(open);
  }

  /** Authority 2's proof of these points, from its true sums. */
  private static EscrowOpening proven(List<Point> open) {
    EscrowPrivateSums own = new EscrowPrivateSums(REGIONS.manifest, 2, REGIONS.election.secrets(2));
    own.add(REGIONS.ballots);
    List<Mask> masks = grouped().groupsOf(0).stream().map(own::ofGroup).toList();
    return new EscrowOpening(
        2, SIZE, ROOT, 0, open, statement(open).prove(REGIONS.election.secrets(2), masks));
  }

  private static OpeningStatement statement(List<Point> open) {
    var heading = new OpeningStatement.Heading(2, SIZE, ROOT, 0);
    return new OpeningStatement(REGIONS.manifest, heading, grouped().of(2, 0), open);
  }

  private static GroupedSums grouped() {
    return ((EscrowPublicSums) REGIONS.sums()).grouped();
  }

  private static boolean isRight(Opening opening) {
    return grouped().isOpenedBy(opening);
  }

  private static byte[] signed(Opening opening) {
    return opening.sign(REGIONS.manifest, REGIONS.election.secrets(opening.authority()));
  }
}
