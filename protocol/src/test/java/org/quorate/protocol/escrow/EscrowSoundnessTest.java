package org.quorate.protocol.escrow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.escrow.Sitting.ANSWERS;
import static org.quorate.protocol.escrow.Sitting.ELECTION;
import static org.quorate.protocol.escrow.Sitting.MANIFEST;
import static org.quorate.protocol.escrow.Sitting.NONE;
import static org.quorate.protocol.escrow.Sitting.ONE;
import static org.quorate.protocol.escrow.Sitting.SEALER;
import static org.quorate.protocol.escrow.Sitting.SHAPE;
import static org.quorate.protocol.escrow.Sitting.THREE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.ByteWriter;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.roll.MemberMessage;

/** What a voter and her sealer together cannot get past the verifier. */
class EscrowSoundnessTest {
  private static final String LINK = "the escrow slots do not hold their shares";
  private static final String SHARING = "the shares are not a sharing of the answers";
  private static final String BITS = "an answer is neither 0 nor 1";
  private static final int LANES = SHAPE.lanes();
  private static final Point P = FixedBase.BASE.multiply(Scalar.of(77));
  private static final List<Scalar> MILLION =
      Sitting.shifted(Sharing.bits(ANSWERS), 1, Scalar.of(1_000_000));

  @ParameterizedTest
  @MethodSource("org.quorate.protocol.escrow.Sitting#outages")
  void theLeaguesHonestBallotPasses(Set<Integer> absent) {
    League league = new League(absent);
    assertArrayEquals(ANSWERS, ELECTION.read(league.entry()));
    league.fitSharing = !absent.isEmpty();
    assertArrayEquals(ANSWERS, ELECTION.read(league.entry()));
  }

  @ParameterizedTest
  @MethodSource("org.quorate.protocol.escrow.Sitting#outages")
  void aConsistentSharingOfAMillionIsRefused(Set<Integer> absent) {
    League league = new League(absent);
    league.shared = MILLION;
    assertRefused(SHARING, league);
    league.proven = MILLION;
    assertRefused(BITS, league);
  }

  @Test
  void z4CannotMakeUpForAMillionThatTheEscrowSlotsDoNotHold() {
    League league = new League(ONE);
    league.shared = MILLION;
    league.fitSharing = true;
    assertRefused(LINK, league);
  }

  @Test
  void z4CannotBeSentWithoutAnEscrowSlot() {
    League league = new League(NONE);
    league.shared = MILLION;
    league.fitSharing = true;
    assertEquals(Refusal.MALFORMED, Sitting.verify(List.of(league.entry())).getFirst().refusal());
  }

  @Test
  void rubbishInAnyOneCiphertextIsRefused() {
    League league = new League(THREE);
    for (int i = 0; i < league.ciphertextErrors.length; i++) {
      league.ciphertextErrors[i] = Scalar.ONE;
      assertRefused(LINK, league);
      league.ciphertextErrors[i] = Scalar.ZERO;
    }
  }

  /** Run 0 is Eph, and the others are Enc. The errors cancel under an earlier draft's gamma. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void errorsThatCancelAcrossLanesAreRefused(int run) {
    League league = new League(THREE);
    List<Scalar> gamma = league.draft().weights().gamma();
    league.ciphertextErrors[run * LANES] = gamma.get(2);
    league.ciphertextErrors[run * LANES + 2] = gamma.get(0).negate();
    assertRefused(LINK, league);
  }

  @Test
  void errorsThatCancelAcrossEscrowSlotsAreRefused() {
    League league = new League(THREE);
    Weights earlier = league.draft().weights();
    league.ciphertextErrors[LANES] = earlier.w(7);
    league.ciphertextErrors[3 * LANES] = earlier.w(1).negate();
    assertRefused(LINK, league);
  }

  @Test
  void errorsThatCancelAcrossWrittenSlotsAreRefused() {
    League league = new League(NONE);
    Weights earlier = league.draft().weights();
    league.writtenErrors[0] = earlier.w(5);
    league.writtenErrors[LANES] = earlier.w(4).negate();
    assertRefused(SHARING, league);
  }

  @Test
  void errorsThatCancelBetweenAWrittenAndAnEscrowSlotAreRefused() {
    League league = new League(ONE);
    Weights earlier = league.draft().weights();
    league.writtenErrors[0] = earlier.w(5);
    league.ciphertextErrors[LANES] = earlier.w(4).negate();
    league.fitSharing = true;
    assertRefused(LINK, league);
  }

  /** Y, Z and each point of O stand in one equation each. */
  @Test
  void errorsThatCancelAcrossAnyTwoEquationsAreRefused() {
    for (int one = League.Y; one <= League.O + 1; one++) {
      for (int two = one + 1; two <= League.O + 1; two++) {
        for (Point other : List.of(P, P.negate())) {
          League league = new League(ONE);
          league.added[one] = P;
          league.added[two] = other;
          assertRefused("the proof fails", league);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {League.Y, League.Z, League.O, League.O + 1})
  void errorsThatCancelAcrossBallotsAreRefusedAndHarmNoOther(int point) {
    League one = new League(ONE);
    League two = new League(THREE);
    one.added[point] = P;
    two.added[point] = P.negate();
    List<byte[]> batch = List.of(one.entry(), new League(ONE).entry(), two.entry());
    assertEquals(
        List.of(false, true, false), Sitting.verify(batch).stream().map(Result::ok).toList());
  }

  @Test
  void theDigestCoversEveryByteOfTheStatement() {
    EscrowBallot ballot = new League(THREE).draft().ballot();
    byte[] entry = ballot.sign(MANIFEST, ELECTION.key(ballot.member()));
    byte[] digest = Weights.of(MANIFEST, ballot).digest();
    int proof = ballot.proof().write(new ByteWriter()).bytes().length;
    int unchanged = 0;
    for (int at = 0; at < entry.length - proof - 2 * Sizes.SIGNATURE; at++) {
      Result<byte[]> other =
          StagedBatch.of(List.of(flipped(entry, at)))
              .each(
                  bytes ->
                      Weights.of(MANIFEST, EscrowBallot.decode(MANIFEST.parameters(), bytes))
                          .digest())
              .results()
              .getFirst();
      unchanged += other.ok() && Arrays.equals(digest, other.value()) ? 1 : 0;
    }
    assertEquals(4 * Sizes.SIGNATURE, unchanged, "only the fresh slots' signatures are left out");
  }

  @Test
  void theDigestCoversWhichSlotsAreInEscrow() {
    EscrowBallot b = new League(ONE).draft().ballot();
    List<Slot> slots = new ArrayList<>(b.slots());
    Collections.swap(slots, 4, 5);
    EscrowBallot moved =
        new EscrowBallot(b.name(), slots, b.veil(), b.shares(), b.first(), b.proof(), b.seal());
    assertFalse(
        Arrays.equals(Weights.of(MANIFEST, b).digest(), Weights.of(MANIFEST, moved).digest()));
  }

  /** If e did not cover O, they could solve the link for it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anOThatIsChosenAfterEIsRefused(int half) {
    League league = new League(ONE);
    league.ciphertextErrors[half * LANES] = Scalar.ONE;
    League.Draft earlier = league.draft();
    Weights weights = earlier.weights();
    Scalar e = EscrowProof.e(weights.digest(), earlier.ballot().proof().o());
    Scalar error =
        e.multiply(weights.gamma().getFirst()).multiply(half == 0 ? Scalar.ONE : weights.w(5));
    league.added[League.O + half] = FixedBase.BASE.multiply(error.negate());
    assertRefused(LINK, league);
  }

  /** She could otherwise re-randomise a sealed proof, and so know what the sealer added. */
  @Test
  void theSealCoversEveryByteOfTheProof() {
    EscrowBallot ballot = new League(ONE).draft().ballot();
    byte[] unsigned = ballot.unsigned();
    int end = unsigned.length - Sizes.SIGNATURE;
    int proof = ballot.proof().write(new ByteWriter()).bytes().length;
    byte[] sealed = ballot.proof().sealStatement(MANIFEST, new byte[64]);
    for (int at = end - proof; at < end; at += Sizes.SCALAR) {
      byte[] entry = Arrays.copyOf(flipped(unsigned, at), unsigned.length + Sizes.SIGNATURE);
      EscrowProof other = EscrowBallot.decode(MANIFEST.parameters(), entry).proof();
      assertFalse(Arrays.equals(sealed, other.sealStatement(MANIFEST, new byte[64])), "at " + at);
    }
  }

  @Test
  void aChangeToAnyFieldOfASealedBallotIsRefused() {
    byte[] unsigned = new League(ONE).draft().ballot().unsigned();
    List<MemberMessage.Draft> changed = new ArrayList<>();
    for (int at = 0; at < unsigned.length; at += 7) {
      changed.add(new MemberMessage.Draft(ELECTION.key(1), flipped(unsigned, at)));
    }
    assertTrue(
        Sitting.verify(MemberMessage.all(MANIFEST, Label.BALLOT, changed)).stream()
            .noneMatch(Result::ok));
  }

  @Test
  void aFourthEscrowSlotIsRefusedAndTheSealersOwnIsNot() {
    assertRefused("more than 3 slots", new League(Set.of(1, 3, 4, 7)));
    assertArrayEquals(ANSWERS, ELECTION.read(new League(Set.of(SEALER)).entry()));
  }

  private static void assertRefused(String cause, League league) {
    Result<VerifiedBallot> verdict = Sitting.verify(List.of(league.entry())).getFirst();
    assertFalse(verdict.ok());
    assertTrue(verdict.cause().contains(cause), verdict.cause());
  }

  private static byte[] flipped(byte[] bytes, int index) {
    byte[] changed = bytes.clone();
    changed[index] ^= 2;
    return changed;
  }
}
