package org.quorate.protocol.escrow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.escrow.Sitting.ANSWERS;
import static org.quorate.protocol.escrow.Sitting.ELECTION;
import static org.quorate.protocol.escrow.Sitting.MANIFEST;
import static org.quorate.protocol.escrow.Sitting.ONE;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.lab.fixture.memory.Answers;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.masking.Authentic;
import org.quorate.protocol.masking.Authenticator;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.OpenRequest;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.Opening;

/** Ballots of every size and section, and of other versions. */
class EscrowShapesTest {
  private static final Rehearsal SECTIONS =
      Rehearsal.create(
          Rehearsal.standard(
              Rehearsal.EVERY_KIND,
              new Sections(
                  1,
                  List.of(1, 2, 1),
                  List.of(
                      new Sections.Section("North", List.of(0, 1)),
                      new Sections.Section("South", List.of(0, 2)),
                      new Sections.Section("West", List.of(2))),
                  List.of(
                      new Sections.Band(0, 1, 6, 0, false),
                      new Sections.Band(1, 900, 2, 1, false),
                      new Sections.Band(2, 1, 1, 0, false)),
                  0)),
          new Random(1));
  private static final Parameters PARAMETERS = SECTIONS.manifest().parameters();

  @ParameterizedTest
  @CsvSource({"0,2878", "1,3438", "3,3214"})
  void aBallotHasTheSpecificationsSize(int absent, int bytes) {
    Rehearsal election =
        Rehearsal.create(new Parameters(7, 4, BallotLayout.plain(18), 2, 1, 3), new Random(1));
    assertEquals(
        bytes,
        election
            .ballots(0, List.of(new boolean[18]), election.setsOf(absent).getFirst())
            .getFirst()
            .length);
  }

  /** Each request also passes the limit on its size. */
  @ParameterizedTest
  @CsvSource({"2,2,0", "3,2,1", "5,5,0", "9,2,1", "9,5,4", "9,8,1", "32,16,1", "32,16,15"})
  void anyThresholdCastsWithAsManyAbsentAsItAllows(int n, int t, int absent) {
    Rehearsal election =
        Rehearsal.create(new Parameters(n, t, BallotLayout.plain(20), 1, 1, 3), new Random(1));
    boolean[] answers = Answers.random(BallotLayout.plain(20), new Random(n));
    Set<Integer> away =
        IntStream.rangeClosed(1, absent).mapToObj(j -> 2 * j).collect(Collectors.toSet());
    byte[] ballot = election.ballots(0, List.of(answers), away).getFirst();
    assertTrue(ballot.length <= election.manifest().parameters().maxBallotBytes());
    assertArrayEquals(answers, election.read(ballot));
  }

  @Test
  void sectionsAndEscrowSetsMixInOneBatch() {
    Random random = new Random(2);
    List<boolean[]> answers =
        IntStream.range(0, PARAMETERS.voters())
            .mapToObj(i -> Answers.random(PARAMETERS.shape(i).layout(), random))
            .toList();
    List<byte[]> ballots = new ArrayList<>();
    Sitting.outages().forEach(absent -> ballots.addAll(SECTIONS.ballots(0, answers, absent)));
    BallotScheme scheme = BallotScheme.of(SECTIONS.manifest());
    for (int i = 0; i < ballots.size(); i++) {
      assertArrayEquals(answers.get(i % answers.size()), SECTIONS.read(ballots.get(i)));
    }
    List<Result<VerifiedBallot>> read = scheme.verifier(SECTIONS).readVerified(ballots);
    ballots.set(
        17,
        Altered.spoiled(scheme.decode(ballots.get(17))).sign(SECTIONS.manifest(), SECTIONS.key(7)));
    List<Result<VerifiedBallot>> verdicts = scheme.verifier(SECTIONS).verify(ballots);
    for (int i = 0; i < ballots.size(); i++) {
      assertEquals(i != 17, verdicts.get(i).ok());
      if (i != 17) {
        VerifiedEscrowBallot checked = (VerifiedEscrowBallot) verdicts.get(i).value();
        VerifiedEscrowBallot vouched = (VerifiedEscrowBallot) read.get(i).value();
        assertEquals(checked.ciphertexts(), vouched.ciphertexts());
        assertEquals(checked.commitment(6), vouched.commitment(6));
        assertEquals(checked.posted(6), vouched.posted(6));
      }
    }
  }

  @Test
  void theStockServesEachSectionAndReplacesWhatIsTaken() {
    Sealer sealer = BallotScheme.of(SECTIONS.manifest()).sealer(1, SECTIONS, SECTIONS.secrets(1));
    sealer.prepare(10);
    // Member 8 is alone in her section, so the stock holds one session for her.
    for (int round = 0; round < 12; round++) {
      List<Integer> members = List.of(8, 0, 8, 6);
      List<Result<Sealer.Opened>> opened =
          sealer.open(members.stream().map(i -> open(i).value()).toList());
      for (int i = 0; i < members.size(); i++) {
        assertEquals(
            PARAMETERS.shape(members.get(i)).layout().bits(),
            opened.get(i).value().reply().blinders().size());
      }
      assertEquals(7, sealer.prepared());
      sealer.prepare(3);
    }
  }

  @Test
  void aRegistrarsKeyOpensNoSession() {
    assertEquals(Refusal.UNAUTHENTICATED, open(PARAMETERS.voters()).refusal());
  }

  @Test
  void noVersionTakesAnothersBallot() {
    List<Rehearsal> elections = List.of(Sitting.election(1), Sitting.election(2), ELECTION);
    for (Rehearsal maker : elections) {
      Ballot ballot = maker.verified(maker.ballots(1, List.of(ANSWERS), ONE).getFirst()).ballot();
      for (Rehearsal reader : elections) {
        byte[] entry = ballot.sign(reader.manifest(), reader.key(1));
        Result<VerifiedBallot> verdict =
            BallotScheme.of(reader.manifest()).verifier(reader).verify(List.of(entry)).getFirst();
        assertEquals(maker.equals(reader), verdict.ok());
        assertTrue(verdict.ok() || verdict.refusal() == Refusal.MALFORMED, verdict.toString());
      }
    }
  }

  @Test
  void noVersionTakesAnothersOpening() {
    List<Rehearsal> elections = List.of(Sitting.election(2), ELECTION);
    for (Rehearsal maker : elections) {
      byte[] made = maker.openings(List.of(), 2, new byte[32]).getFirst();
      Opening opening = TallyScheme.of(maker.manifest()).opening(made);
      for (Rehearsal reader : elections) {
        byte[] entry = opening.sign(reader.manifest(), reader.secrets(1));
        TallyScheme scheme = TallyScheme.of(reader.manifest());
        if (maker.equals(reader)) {
          assertEquals(1, scheme.opening(entry).authority());
        } else {
          assertThrows(IllegalArgumentException.class, () -> scheme.opening(entry));
        }
      }
    }
  }

  @Test
  void aBallotOfVersion3IsRefusedUnderTheOldTag() {
    byte[] unsigned = ELECTION.verified(ELECTION.ballot(1, ANSWERS)).ballot().unsigned();
    unsigned[1] = Format.BALLOT.writer().bytes()[1];
    MemberMessage.Draft draft = new MemberMessage.Draft(ELECTION.key(1), unsigned);
    assertEquals(
        Refusal.MALFORMED,
        Sitting.verify(MemberMessage.all(MANIFEST, Label.BALLOT, List.of(draft)))
            .getFirst()
            .refusal());
  }

  private static Result<Authentic> open(int member) {
    Voter voter = BallotScheme.of(SECTIONS.manifest()).voter();
    Voter.In<OpenRequest> in =
        new Voter.In<>(voter.begin(SECTIONS.key(member), 1), Unwrapped.open(1, 1));
    CastingRequest request =
        CastingRequest.decode(PARAMETERS, voter.open(List.of(in)).getFirst().value());
    return new Authenticator(SECTIONS.manifest(), 1, SECTIONS)
        .authenticate(List.of(request))
        .getFirst();
  }
}
