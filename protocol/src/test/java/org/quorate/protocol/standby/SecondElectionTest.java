package org.quorate.protocol.standby;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.quorate.protocol.standby.Fixtures.ELECTION;
import static org.quorate.protocol.standby.Fixtures.MANIFEST;
import static org.quorate.protocol.standby.Fixtures.STANDARD;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.roll.Credential;

/** What two elections over one definition would give away, and what keeps a member out of them. */
class SecondElectionTest {
  private static final Sharing SHARING = MANIFEST.sharing();
  private static final boolean[] FIRST = Fixtures.answers(1);
  private static final boolean[] SECOND = Fixtures.answers(2);
  private static final List<Scalar> CHANGE =
      Sharing.minus(SHARING.pack(Sharing.bits(FIRST)), SHARING.pack(Sharing.bits(SECOND)));

  /** Authority 7 has published another table, so the id differs and nothing else does. */
  private static final Rehearsal RERUN = ELECTION.withTable(7, new byte[32 * STANDARD.members()]);

  private static final Rehearsal OLD =
      Rehearsal.create(new Parameters(7, 4, STANDARD.layout(), 10, 40, 1), new Random(1));
  private static final Rehearsal OLD_RERUN = OLD.withTable(7, new byte[32 * STANDARD.members()]);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void inVersion1EachStandbySlotInBothBallotsStandsInForAColluder(int standby) {
    assertNotEquals(OLD.manifest().idHex(), OLD_RERUN.manifest().idHex());
    assertEquals(CHANGE, compare(OLD, OLD_RERUN, standby, standby));
    assertNotEquals(CHANGE, compare(ELECTION, RERUN, standby, standby));
  }

  @Test
  void aSlotThatIsFreshInOneOfThemDoesNot() {
    assertNotEquals(CHANGE, compare(OLD, OLD_RERUN, 3, 2));
  }

  @Test
  void anotherRollOverTheSameDefinitionSharesNoMask() {
    List<AuthoritySecrets> secrets = IntStream.rangeClosed(1, 7).mapToObj(OLD::secrets).toList();
    assertNotEquals(CHANGE, compare(OLD, Rehearsal.of(OLD.manifest().definition(), secrets), 3, 3));
  }

  @Test
  void signingAgainGivesTheSameElection() {
    assertArrayEquals(MANIFEST.id(), draft().seal(signatures()).id());
  }

  @Test
  void aCodeIsRefusedUnderAnyOtherManifestOfItsDefinition() {
    List<byte[]> signatures = new ArrayList<>(signatures());
    signatures.set(6, ELECTION.secrets(7).sign(Label.MANIFEST, draft().encode()));
    String code = ELECTION.credential(0).code(MANIFEST);
    assertEquals(0, Credential.parse(MANIFEST, code).member());
    for (Manifest other : List.of(draft().seal(signatures), RERUN.manifest())) {
      assertThrows(IllegalArgumentException.class, () -> Credential.parse(other, code));
    }
  }

  /**
   * Member 0 votes in both elections, with the first few authorities away. Returns the difference
   * of her answers as the other authorities up to t work it out, taking standby masks to cancel.
   */
  private static List<Scalar> compare(
      Rehearsal one, Rehearsal other, int awayFirst, int awaySecond) {
    VerifiedBallot first = cast(one, FIRST, awayFirst);
    VerifiedBallot second = cast(other, SECOND, awaySecond);
    List<Scalar> masked =
        Sharing.minus(
            ((StandbyBallot) first.ballot()).shares(), ((StandbyBallot) second.ballot()).shares());
    Map<Integer, List<Scalar>> points = new TreeMap<>();
    for (int j = 1; j <= STANDARD.threshold(); j++) {
      List<Scalar> point = SHARING.of(j, masked);
      if (j > awayFirst) {
        point = Sharing.minus(point, Sharing.minus(mask(one, first, j), mask(other, second, j)));
      }
      points.put(j, point);
    }
    return SHARING.at(0, points);
  }

  private static VerifiedBallot cast(Rehearsal election, boolean[] answers, int away) {
    Set<Integer> absent = IntStream.rangeClosed(1, away).boxed().collect(Collectors.toSet());
    return Fixtures.verified(election, election.ballots(0, List.of(answers), absent)).getFirst();
  }

  private static List<Scalar> mask(Rehearsal election, VerifiedBallot verified, int j) {
    StandbyBallot ballot = ((StandbyBallot) verified.ballot());
    byte[] serial = FreshSlot.of(ballot.slots(), j).serial();
    return Mask.fresh(election.manifest(), election.secrets(j), ballot.name(), serial).values();
  }

  private static Manifest.Draft draft() {
    return new Manifest.Draft(
        MANIFEST.definition(),
        MANIFEST.rollRoot(),
        IntStream.rangeClosed(1, 7).mapToObj(MANIFEST::tableRoot).toList());
  }

  private static List<byte[]> signatures() {
    return IntStream.rangeClosed(1, 7).mapToObj(j -> draft().sign(j, ELECTION.secrets(j))).toList();
  }
}
