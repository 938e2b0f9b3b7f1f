package org.quorate.protocol.standby;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.standby.Fixtures.ELECTION;
import static org.quorate.protocol.standby.Fixtures.MANIFEST;
import static org.quorate.protocol.standby.Fixtures.STANDARD;
import static org.quorate.protocol.standby.Fixtures.flipped;
import static org.quorate.protocol.standby.Fixtures.shifted;
import static org.quorate.protocol.standby.Fixtures.verify;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.standby.sums.StandbyPrivateSums;
import org.quorate.protocol.standby.sums.StandbyPublicSums;

class VerificationTest {
  private static final boolean[] ANSWERS = Fixtures.answers(3);
  private static final List<Scalar> BITS = Sharing.bits(ANSWERS);
  private static final byte[] ENTRY = ELECTION.ballot(5, ANSWERS);
  private static final StandbyBallot BALLOT = StandbyBallot.decode(STANDARD, ENTRY);
  private static final BallotVerifier VERIFIER = BallotScheme.of(MANIFEST).verifier(ELECTION);
  private static final UnaryOperator<List<Scalar>> UNBENT = UnaryOperator.identity();

  @Test
  void aBallotOfTwoLanesTakes2206Bytes() {
    assertEquals(2206, ENTRY.length);
    assertEquals(Entry.Kind.BALLOT, Entry.kind(ENTRY));
    assertEquals(5, Entry.member(ENTRY));
    assertEquals(5, verify(ENTRY).value().member());
  }

  @Test
  void ballotsReadWithoutTheirProofsAddUpTheSame() {
    List<byte[]> entries = new ArrayList<>(ELECTION.ballots(0, List.of(ANSWERS, ANSWERS)));
    entries.addAll(ELECTION.ballots(2, List.of(ANSWERS, ANSWERS), Set.of(3, 6)));
    Set<String> encoded = new HashSet<>();
    for (var results : List.of(VERIFIER.verify(entries), VERIFIER.readVerified(entries))) {
      List<VerifiedBallot> ballots = results.stream().map(Result::value).toList();
      StandbyPublicSums all = new StandbyPublicSums(STANDARD);
      StandbyPrivateSums own = new StandbyPrivateSums(MANIFEST, 3, ELECTION.secrets(3));
      all.add(ballots);
      own.add(ballots);
      assertTrue(all.isOpenedBy(own.open(all, 1, new byte[32]).getFirst()));
      encoded.add(HexFormat.of().formatHex(all.encode()));
    }
    assertEquals(1, encoded.size());
  }

  @Test
  void aChangeToAnyByteIsRefused() {
    for (int at = 0; at < ENTRY.length; at++) {
      assertFalse(verify(flipped(ENTRY, at)).ok(), "byte " + at);
    }
  }

  /** Otherwise her signature alone would be what refuses each change. */
  @Test
  void aChangeToAnyFieldIsRefusedEvenIfTheMemberSignsIt() {
    Rehearsal election = ELECTION.withTable(3, new byte[32 * STANDARD.members()]);
    Manifest manifest = election.manifest();
    BallotVerifier verifier = BallotScheme.of(manifest).verifier(election);
    byte[] entry = election.ballots(5, List.of(ANSWERS), Set.of(3, 6)).getFirst();
    byte[] unsigned = Arrays.copyOf(entry, entry.length - Sizes.SIGNATURE);
    for (int at = -1; at < unsigned.length; at++) {
      byte[] changed = at < 0 ? unsigned : flipped(unsigned, at);
      List<byte[]> signed =
          MemberMessage.all(
              manifest, Label.BALLOT, List.of(new MemberMessage.Draft(election.key(5), changed)));
      assertEquals(at < 0, verifier.verify(signed).getFirst().ok(), "byte " + at);
    }
  }

  @Test
  void aBallotOfAnyOtherLengthIsRefused() {
    for (int length = 0; length < ENTRY.length + 40; length++) {
      assertEquals(length == ENTRY.length, verify(Arrays.copyOf(ENTRY, length)).ok());
    }
  }

  @Test
  void badBallotsNeverSinkTheirNeighbours() {
    List<byte[]> good = ELECTION.ballots(0, Fixtures.answers(20, 18, 4));
    Random random = new Random(5);
    for (int badInTen : new int[] {0, 1, 5, 10}) {
      List<byte[]> batch = new ArrayList<>();
      List<Boolean> expected = new ArrayList<>();
      for (int i = 0; i < (badInTen < 5 ? 300 : 40); i++) {
        byte[] entry = good.get(i % good.size());
        boolean bad = random.nextInt(10) < badInTen;
        batch.add(bad ? flipped(entry, random.nextInt(entry.length)) : entry);
        expected.add(!bad);
      }
      assertEquals(expected, VERIFIER.verify(batch).stream().map(Result::ok).toList());
    }
  }

  @Test
  void theCheatsFormulasMakeAValidBallotFromHonestAnswers() {
    assertTrue(verify(Cheat.entry(Cheat.prove(1, BITS, BITS, UNBENT))).ok());
  }

  @Test
  void anAnswerOtherThanZeroOrOneIsRefusedThoughTheSealerHelps() {
    List<Scalar> none = Collections.nCopies(18, Scalar.ZERO);
    // The last packs exactly like a valid "yes" to the next question.
    for (long worth : new long[] {2, -1, 1_000_000, 1L << STANDARD.digitBits()}) {
      List<Scalar> digits = shifted(none, 0, Scalar.of(worth));
      assertRefused("neither 0 nor 1", Cheat.entry(Cheat.prove(1, digits, digits, UNBENT)));
    }
  }

  @Test
  void sharesOfOtherAnswersOrOffThePolynomialAreRefused() {
    List<Scalar> million = shifted(BITS, 0, Scalar.of(1_000_000));
    assertRefused("not a sharing", Cheat.entry(Cheat.prove(1, BITS, million, UNBENT)));
    for (int share = 0; share < 14; share++) {
      int bent = share;
      StandbyBallot ballot =
          Cheat.prove(1, BITS, BITS, shares -> shifted(shares, bent, Scalar.ONE));
      assertRefused("not a sharing", Cheat.entry(ballot));
    }
  }

  @Test
  void sharesCannotBeChosenAfterTheChallenge() {
    List<Scalar> zero = MANIFEST.sharing().shareZero(Collections.nCopies(6, Scalar.ONE));
    assertRefused(
        "fixed before", Cheat.entry(Altered.shares(BALLOT, Sharing.plus(BALLOT.shares(), zero))));
  }

  /** All three equations have a term in H, so these errors sum to nothing under one coefficient. */
  @Test
  void errorsThatCancelAcrossEquationsAreRefused() {
    Responses r = BALLOT.responses();
    for (Scalar sign : List.of(Scalar.ONE, Scalar.ONE.negate())) {
      StandbyBallot more = Altered.tau(BALLOT, BALLOT.tau().add(Scalar.ONE));
      for (StandbyBallot ballot :
          List.of(
              Altered.responses(more, new Responses(r.f(), r.z1().add(sign), r.z2())),
              Altered.responses(more, new Responses(r.f(), r.z1(), r.z2().add(sign))),
              Altered.responses(
                  BALLOT, new Responses(r.f(), r.z1().add(Scalar.ONE), r.z2().add(sign))))) {
        assertRefused("the proof fails", Cheat.entry(ballot));
      }
    }
  }

  @Test
  void errorsThatCancelAcrossBallotsAreRefused() {
    StandbyBallot other = StandbyBallot.decode(STANDARD, ELECTION.ballot(6, ANSWERS));
    List<byte[]> batch =
        List.of(
            Cheat.entry(Altered.tau(BALLOT, BALLOT.tau().add(Scalar.ONE))),
            Cheat.entry(Altered.tau(other, other.tau().subtract(Scalar.ONE))));
    assertEquals(List.of(false, false), VERIFIER.verify(batch).stream().map(Result::ok).toList());
  }

  @Test
  void errorsThatCancelAcrossSignaturesAreRefused() {
    List<Slot> slots = new ArrayList<>(BALLOT.slots());
    slots.set(0, withResponseShifted(slots.get(0), Scalar.ONE));
    slots.set(1, withResponseShifted(slots.get(1), Scalar.ONE.negate()));
    assertRefused("fresh slot", Cheat.entry(Altered.slots(BALLOT, slots)));
  }

  @Test
  void eachSignatureIsNamedWhenItFails() {
    assertRefused("member's signature", BALLOT.sign(MANIFEST, ELECTION.key(6)));
    Responses r = BALLOT.responses();
    StandbyBallot unsealed = Altered.responses(BALLOT, new Responses(r.f(), r.z2(), r.z1()));
    assertRefused("the seal", unsealed.sign(MANIFEST, ELECTION.key(5)));
  }

  @Test
  void oneMembersBallotCannotBeReplayedAsAnothers() {
    StandbyBallot b = BALLOT;
    StandbyBallot copy =
        new StandbyBallot(
            6,
            b.sealer(),
            b.session(),
            b.slots(),
            b.first(),
            b.shares(),
            b.tau(),
            b.responses(),
            b.seal());
    assertFalse(verify(copy.sign(MANIFEST, ELECTION.key(6))).ok());
    assertFalse(verify(Cheat.entry(copy)).ok());
  }

  @Test
  void aBallotIsValidInItsOwnElectionOnly() {
    // The same definition, roll and keys, under another manifest.
    Rehearsal other = ELECTION.withTable(7, ELECTION.table(6));
    byte[] signedAgain = BALLOT.sign(other.manifest(), other.key(5));
    BallotVerifier verifier = BallotScheme.of(other.manifest()).verifier(other);
    assertTrue(verifier.verify(List.of(ENTRY, signedAgain)).stream().noneMatch(Result::ok));
  }

  @Test
  void theChallengeCoversEveryPartOfTheStatement() {
    Scalar e = Challenge.of(MANIFEST, BALLOT).e();
    assertNotEquals(
        e, Challenge.of(ELECTION.withTable(7, ELECTION.table(6)).manifest(), BALLOT).e());
    int slotBytes = 1 + Sizes.SERIAL + Sizes.POINT + Sizes.SIGNATURE;
    List<Integer> offsets = new ArrayList<>(List.of(5, 6, 7)); // member, sealer, E
    for (int j = 0; j < 7; j++) {
      offsets.add(39 + j * slotBytes + 1); // serial
      offsets.add(39 + j * slotBytes + 1 + Sizes.SERIAL); // C_j
    }
    for (int point = 0; point < FirstMove.POINTS; point++) {
      offsets.add(39 + 7 * slotBytes + point * Sizes.POINT);
    }
    for (int at : offsets) {
      byte[] changed = ENTRY.clone();
      changed[at] = (byte) (at == 6 ? BALLOT.sealer() % 7 + 1 : changed[at] ^ 1);
      assertNotEquals(
          e, Challenge.of(MANIFEST, StandbyBallot.decode(STANDARD, changed)).e(), "at " + at);
    }
    assertNotEquals(
        Challenge.of(MANIFEST, withFirstSlots(1, StandbySlot.CLEAR)).e(),
        Challenge.of(
                MANIFEST,
                withFirstSlots(1, new StandbySlot(Collections.nCopies(3, Point.IDENTITY.encode()))))
            .e());
  }

  @Test
  void slotsOfTheWrongKindAreRefused() {
    assertRefused("not fresh", Cheat.entry(withFirstSlots(4, StandbySlot.CLEAR)));
    Slot anothers =
        StandbyBallot.decode(STANDARD, ELECTION.ballots(6, List.of(ANSWERS), Set.of(1)).getFirst())
            .slots()
            .getFirst();
    assertRefused("table's entry", Cheat.entry(withFirstSlots(1, anothers)));
  }

  @Test
  void pointsOutsideTheGroupAndScalarsPastItsOrderAreRefused() {
    // The field's prime, a negative element, and a string with the top bit set.
    for (String hex :
        List.of("ed" + "ff".repeat(30) + "7f", "01" + "00".repeat(31), "00".repeat(31) + "80")) {
      byte[] bad = HexFormat.of().parseHex(hex);
      FirstMove first = BALLOT.first();
      assertRefused(
          "not canonical",
          Cheat.entry(with(BALLOT.session(), new FirstMove(bad, first.x(), first.y(), first.z()))));
      assertRefused("not canonical", Cheat.entry(with(bad, first)));
    }
    assertRefused("identity", Cheat.entry(with(Point.IDENTITY.encode(), BALLOT.first())));

    byte[] unreduced = ENTRY.clone();
    unreduced[ENTRY.length - 2 * Sizes.SIGNATURE - 1] |= 0x20; // the top of z2
    assertRefused("not canonical", unreduced);
  }

  private static StandbyBallot with(byte[] session, FirstMove first) {
    StandbyBallot b = BALLOT;
    return new StandbyBallot(
        b.member(),
        b.sealer(),
        session,
        b.slots(),
        first,
        b.shares(),
        b.tau(),
        b.responses(),
        b.seal());
  }

  private static StandbyBallot withFirstSlots(int count, Slot slot) {
    List<Slot> slots = new ArrayList<>(BALLOT.slots());
    Collections.fill(slots.subList(0, count), slot);
    return Altered.slots(BALLOT, slots);
  }

  private static Slot withResponseShifted(Slot any, Scalar by) {
    FreshSlot slot = (FreshSlot) any;
    byte[] signature = slot.signature().clone();
    Scalar.decode(signature, Sizes.POINT).add(by).encode(signature, Sizes.POINT);
    return new FreshSlot(slot.serial(), slot.commitment(), signature);
  }

  private static void assertRefused(String cause, byte[] entry) {
    Result<VerifiedBallot> verdict = verify(entry);
    assertFalse(verdict.ok());
    assertTrue(verdict.cause().contains(cause), verdict.cause());
  }
}
