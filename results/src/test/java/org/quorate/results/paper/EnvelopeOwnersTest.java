package org.quorate.results.paper;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.audit.PaperAudit;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.roll.EnvelopeCode;
import org.quorate.protocol.roll.EnvelopeCode.Rule;
import org.quorate.protocol.roll.PublicFiles;

/** B937. */
class EnvelopeOwnersTest {
  /** The spares are 17 to 28, three to a band. */
  private static final List<Sections.Band> BANDS =
      List.of(
          new Sections.Band(0, 1, 8, 3, false),
          new Sections.Band(1, 1, 3, 3, false),
          new Sections.Band(2, 5, 5, 3, false),
          new Sections.Band(2, 9, 1, 3, true));

  /** Sorting reads no key from it. */
  private static final PublicFiles ROLL = Rehearsal.create(1);

  private final BitSet inForce = new BitSet();
  private final BitSet cancelling = new BitSet();
  private final BitSet voted = new BitSet();
  private final Map<Integer, Integer> replacedBy = new HashMap<>();
  private final Parameters parameters;

  EnvelopeOwnersTest() {
    List<Sections.Section> sections =
        List.of(
            new Sections.Section("North", List.of(0)),
            new Sections.Section("Isles", List.of(0, 1)),
            new Sections.Section("South", List.of(0)));
    parameters =
        new Parameters(
            3,
            2,
            BallotLayout.plain(2),
            1,
            17,
            3,
            new Sections(2, List.of(1, 1), sections, BANDS, 0));
    inForce.set(0, 17);
  }

  private void replace(int old, int spare) {
    inForce.clear(old);
    inForce.set(spare);
    replacedBy.put(old, spare);
  }

  /** Each of these envelopes that counts, with the index that it counts for. */
  private Map<Integer, Integer> counted(Integer... received) {
    List<EnvelopeCode> codes = Stream.of(received).map(index -> code(index, Rule.LASTING)).toList();
    return good(codes).stream()
        .collect(Collectors.toMap(EnvelopeCode::member, owners(codes)::owner));
  }

  private static EnvelopeCode code(int index, Rule rule) {
    return new EnvelopeCode(index, "0".repeat(8), rule);
  }

  private EnvelopeOwners owners(List<EnvelopeCode> received) {
    return new EnvelopeOwners(
        parameters,
        new PaperAudit(ROLL, inForce, voted, replacedBy, null, null),
        (_, spare) -> cancelling.get(spare),
        received);
  }

  private List<EnvelopeCode> good(List<EnvelopeCode> received) {
    EnvelopeOwners owners = owners(received);
    return received.stream().filter(envelope -> owners.whySetAside(envelope).isEmpty()).toList();
  }

  @Test
  void afterAnyNumberOfNewCodesOnlyHerNewestEnvelopeCounts() {
    replace(0, 18);
    replace(18, 17);
    assertEquals(Map.of(0, 17, 1, 1), counted(0, 1));
    assertEquals(Map.of(18, 17), counted(0, 18));
    assertEquals(Map.of(17, 17), counted(0, 17, 18));
  }

  @Test
  void noneCountsIfSheVotesOnlineWithHerNewCode() {
    replace(0, 17);
    voted.set(17);
    assertEquals(Map.of(), counted(0, 17));
  }

  @Test
  void revokingHerCancelsAllHerLettersThoughSheIsAddedAgain() {
    replace(0, 17);
    inForce.clear(17);
    inForce.set(18);
    assertEquals(Map.of(), counted(0, 17));
    assertEquals(Map.of(18, 18), counted(0, 17, 18));
  }

  /** B1049. */
  @Test
  void afterAMoveItCountsOnlyIfHerBallotPaperIsTheSame() {
    replace(0, 20); // One more question.
    replace(1, 23); // Another section and weight.
    replace(2, 26); // Now public.
    replace(8, 17); // One question fewer.
    replace(16, 24); // No longer public.
    assertEquals(Map.of(1, 23), counted(0, 1, 2, 8, 16));
    replace(20, 18);
    assertEquals(Map.of(0, 18), counted(0, 20));
  }

  /** B1050. */
  @Test
  void aLetterPrintedUnderBothRulesCountsOnce() {
    List<EnvelopeCode> both = List.of(code(0, Rule.LAPSING), code(0, Rule.LASTING));
    assertEquals(List.of(both.getLast()), good(both));
    replace(0, 17);
    assertEquals(List.of(both.getLast()), good(both));
  }

  /** B1602. */
  @Test
  void aCancellationOutsideTheLogVoidsHerEarlierLettersAlone() {
    replace(0, 17);
    replace(17, 18);
    replace(18, 19);
    cancelling.set(18);
    assertEquals(Map.of(), counted(0, 17));
    assertEquals(Map.of(18, 19), counted(0, 17, 18));
  }
}
