package org.quorate.protocol.definition;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.lab.fixture.memory.Federation.LAYOUT;
import static org.quorate.lab.fixture.memory.Federation.REGIONS;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.Sections.Band;
import org.quorate.protocol.definition.Sections.Section;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.protocol.entries.LogRule;

/** What version 3 adds to a definition. */
class SectionsTest {
  private static final Definition DEFINITION =
      Rehearsal.create(Rehearsal.standard(LAYOUT, REGIONS), new Random(1)).manifest().definition();
  private static final Parameters PARAMETERS = DEFINITION.parameters();

  @Test
  void theBoardTakesNoRevocationsThatWouldEmptyASection() {
    LogRule rule = new LogRule(LogRule.Limits.of(DEFINITION));
    rule.append(new LogEvent.Amended(7, Amendment.NONE));
    assertEquals(1, Amendment.revocationLimit(DEFINITION, 1));
    assertTrue(rule.fitNew(new LogEvent.Amended(8, Amendment.NONE)).never());
    assertTrue(rule.fitNew(new LogEvent.Amended(0, Amendment.NONE)).now());
    rule.append(new LogEvent.Amended(8, 16));
    assertTrue(rule.fitNew(new LogEvent.Amended(16, Amendment.NONE)).never());
  }

  @Test
  void theTermSurvivesEncoding() {
    assertEquals(REGIONS, Definition.decode(DEFINITION.encode()).sections());
  }

  @Test
  void membersGoByBandAndThenSparesDo() {
    assertEquals(
        List.of(0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 4, 4, 0, 1, 2),
        IntStream.range(0, PARAMETERS.voters()).mapToObj(PARAMETERS::band).toList());
    refused("voter's index", () -> PARAMETERS.shape(DEFINITION.registrarIndex(1)));
  }

  @Test
  void eachPaperStartsALaneAndABallotHasItsOwnPapers() {
    Parameters narrow = DEFINITION.with(3, DEFINITION.terms(), 2).parameters();
    assertEquals(5, narrow.lanes());
    assertEquals(List.of(0, 1, 3), narrow.shape(7).questions());
    assertEquals(
        List.of(new Lane(0, 0, 0, 2), new Lane(1, 0, 2, 1), new Lane(4, 2, 7, 1)),
        narrow.shape(7).ownLanes());
    assertEquals(narrow.allPapers().generators().g.get(4), narrow.shape(7).generators().g.get(2));
  }

  /** The members weigh 26, and with the spares 33. */
  @Test
  void aCountHasRoomForTheSparesWeightToo() {
    assertEquals(6, PARAMETERS.digitBits());
  }

  @ParameterizedTest
  @CsvSource({"1000,3,2494", "4200000,2,2878", "40000000,2,2878", "70000000,1,4030"})
  void theDefaultPackingKeepsTheSearchShort(int members, int perLane, int allFresh) {
    Parameters standard = Rehearsal.standard(members, BallotLayout.plain(18), 3);
    assertEquals(perLane, standard.answersPerLane());
    assertEquals(allFresh - 112 + 96 + 64 * standard.lanes(), standard.maxBallotBytes());
  }

  @Test
  void aLaneOrABallotPastItsLimitIsRefused() {
    var _ = new Parameters(7, 4, BallotLayout.plain(18), 2, (1 << 26) - 1, 3);
    refused("per lane", () -> new Parameters(7, 4, BallotLayout.plain(18), 2, 1 << 26, 3));
    refused("would take", () -> new Parameters(32, 17, BallotLayout.plain(256), 1, 9, 3));
    Sections heavy = onePaper(List.of(new Band(0, 1 << 30, 1 << 22, 0, false)));
    refused("scale", () -> new Parameters(7, 4, BallotLayout.plain(1), 1, 1 << 22, 3, heavy));
  }

  @Test
  void sectionsMustCoverTheElection() {
    refused("spare codes", () -> DEFINITION.with(Term.SPARES, 4));
    refused("members", () -> DEFINITION.with(Term.SECTIONS, Sections.single(4, 13, 3)));
    refused("questions", () -> DEFINITION.with(Term.SECTIONS, Sections.single(5, 14, 3)));
    refused("not in both", () -> DEFINITION.with(Term.QUORUM, 1));
    refused("no sections", () -> DEFINITION.with(2, DEFINITION.terms(), 1));
  }

  @Test
  void emptyOrDisorderedPartsAreRefused() {
    Band band = new Band(0, 1, 1, 0, false);
    List<Section> first = List.of(new Section("A", List.of(0)));
    refused("must rise", () -> onePaper(List.of(band, band)));
    refused("a weight", () -> onePaper(List.of(new Band(0, 0, 1, 0, false))));
    refused("no member", () -> onePaper(List.of(new Band(0, 1, 0, 1, false))));
    refused("neither", () -> onePaper(List.of(band, new Band(0, 2, 0, 0, false))));
    refused("band's section", () -> onePaper(List.of(band, new Band(1, 1, 1, 0, false))));
    refused("in no section", () -> new Sections(1, List.of(1, 1), first, List.of(band), 0));
    List<Section> twice = List.of(new Section("A", List.of(0, 0)));
    refused("next paper", () -> new Sections(1, List.of(1), twice, List.of(band), 0));
  }

  @Test
  void aMoveOutOfASectionSharesItsCapWithRevocations() {
    LogRule rule = new LogRule(LogRule.Limits.of(DEFINITION));
    assertTrue(rule.fitNew(new LogEvent.Amended(7, 14)).now());
    rule.append(new LogEvent.Amended(7, 14));
    assertTrue(rule.fit(new LogEvent.Cast(7)).never());
    assertTrue(rule.fit(new LogEvent.Cast(14)).now());

    assertTrue(rule.fitNew(new LogEvent.Amended(8, 15)).never(), "a second move");
    assertTrue(rule.fitNew(new LogEvent.Amended(8, Amendment.NONE)).never(), "a revocation");
    assertTrue(rule.fitNew(new LogEvent.Amended(8, 16)).now(), "a replacement");
    assertTrue(rule.fitNew(new LogEvent.Amended(0, 16)).now(), "a move into it");
    assertTrue(rule.fitNew(new LogEvent.Amended(0, 15)).now(), "another weight");
  }

  @Test
  void questionsAreDecidedByTheWeightCastOnTheirPaper() {
    List<Long> yes = List.of(8L, 5L, 6L, 0L, 0L, 0L, 12L, 2L);
    List<QuestionCount> counts =
        QuestionCount.all(DEFINITION, new Turnout(7, 15, List.of(15L, 12L, 3L)), yes);
    assertEquals(List.of(8L, 7L), counts.get(0).votes());
    assertEquals(4, counts.get(1).abstain());
    assertEquals(0, counts.get(2).voting());
    assertEquals(List.of(2L, 1L), counts.get(3).votes());
    assertEquals("[carried]", counts.get(3).decisions().toString());

    Turnout light = new Turnout(14, 14, List.of(14L, 12L, 3L));
    assertEquals(
        "[not quorate]", QuestionCount.all(DEFINITION, light, yes).get(3).decisions().toString());
  }

  @Test
  void aMajorityOfTheLargestWeightDoesNotOverflow() {
    long whole = 65_535L << 36;
    assertEquals(65_534L << 36, Majority.atLeast(65_534, 65_535).leastOf(whole));
  }

  private static Sections onePaper(List<Band> bands) {
    return new Sections(1, List.of(1), List.of(new Section("A", List.of(0))), bands, 0);
  }

  private static void refused(String cause, Runnable make) {
    String message = String.valueOf(assertThrows(IllegalArgumentException.class, make::run));
    assertTrue(message.contains(cause), message);
  }
}
