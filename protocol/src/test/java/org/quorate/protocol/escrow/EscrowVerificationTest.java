package org.quorate.protocol.escrow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.escrow.Sitting.ELECTION;
import static org.quorate.protocol.escrow.Sitting.MANIFEST;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Answers;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.ballot.BallotRoots;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.batch.Roots;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.Step;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;

/** What binds a ballot to its bytes, its member, its questions and its election. */
class EscrowVerificationTest {
  private static final Rehearsal EVERY_KIND =
      Rehearsal.create(Rehearsal.standard(3, Rehearsal.EVERY_KIND, 3), new Random(1));
  private static final byte[] ENTRY = new Sitting(Sitting.ONE).ballot();
  private static final EscrowBallot BALLOT = EscrowBallot.decode(MANIFEST.parameters(), ENTRY);

  /** The digits are the answers of the four questions, and then the last one's slack bit. */
  @ParameterizedTest
  @CsvSource({
    "1 10 010 101010 0, true",
    "0 00 000 000001 0, true",
    "1 11 010 101010 0, false",
    "1 10 011 101010 0, false",
    "1 10 010 111010 0, false",
    "1 10 010 100001 0, false",
    "1 10 010 000000 1, false"
  })
  void anIllegalBallotIsRefusedThoughTheSealerHelps(String digits, boolean legal) {
    BallotLayout layout = Rehearsal.EVERY_KIND;
    List<Scalar> sent = Sharing.bits(Answers.parse(digits.replace(" ", ""), layout.sent()));
    for (Set<Integer> absent : Sitting.outages()) {
      League league = new League(new Sitting(EVERY_KIND, 1, absent, Entropy.secure()));
      league.proven = layout.complete(sent, Scalar.ONE);
      league.shared = league.proven;
      Result<VerifiedBallot> verdict = verify(EVERY_KIND, league.entry());
      assertEquals(legal, verdict.ok());
      assertTrue(legal || verdict.cause().contains("too many"));
    }
  }

  @Test
  void rootsAreFilledInAndNoneThatAreGivenChangeAVerdict() {
    byte[] good = ENTRY;
    byte[] bad = good.clone();
    bad[bad.length - 20] ^= 1;
    var scheme = BallotScheme.of(MANIFEST);
    BallotRoots found = BallotRoots.unknown();
    assertTrue(scheme.verifier(ELECTION).verify(List.of(good), _ -> found).getFirst().ok());
    byte[] points = found.points().bytes();
    byte[] nonces = found.nonces().bytes();
    assertEquals(32 * 8, nonces.length, "six fresh slots, the seal and hers");

    Random random = new Random(3);
    for (int trial = 0; trial < 40; trial++) {
      byte[] spoiled = points.clone();
      spoiled[random.nextInt(spoiled.length)] ^= (byte) (trial == 0 ? 0 : 1 << random.nextInt(7));
      byte[] cut = Arrays.copyOf(nonces, trial == 0 ? nonces.length : random.nextInt(400));
      BallotRoots given = new BallotRoots(new Roots(spoiled), new Roots(cut));
      assertTrue(scheme.verifier(ELECTION).verify(List.of(good), _ -> given).getFirst().ok());
      assertArrayEquals(points, given.points().bytes());
      assertArrayEquals(nonces, given.nonces().bytes());
      List<Result<VerifiedBallot>> mixed =
          scheme
              .verifier(ELECTION)
              .verify(
                  List.of(bad, new byte[3], good, good),
                  i -> i == 2 ? null : new BallotRoots(new Roots(spoiled), new Roots(cut)));
      assertEquals(List.of(false, false, true, true), mixed.stream().map(Result::ok).toList());
    }
  }

  @Test
  void anHonestClientRefusesIllegalAnswersAndBlamesNobody() {
    Sitting sitting = new Sitting(EVERY_KIND, 1, Sitting.ONE, Entropy.secure());
    var _ = sitting.takeMasks();
    Step<byte[]> step = sitting.step(sitting.voter::commit, Answers.parse("111000100000", 12));
    assertFalse(step.ok());
    assertTrue(step.cause().contains("question 2"), step.cause());
    assertEquals(List.of(), step.blame());
  }

  @Test
  void aChangeToAnyByteIsRefused() {
    for (int at = 0; at < ENTRY.length; at++) {
      assertFalse(verify(ELECTION, flipped(ENTRY, at)).ok(), "byte " + at);
    }
  }

  /** Otherwise her signature alone would be what refuses each change. */
  @Test
  void aChangeToAnyByteIsRefusedEvenIfTheMemberSignsIt() {
    byte[] unsigned = BALLOT.unsigned();
    for (int at = -1; at < unsigned.length; at++) {
      var draft =
          new MemberMessage.Draft(ELECTION.key(1), at < 0 ? unsigned : flipped(unsigned, at));
      byte[] signed = MemberMessage.all(MANIFEST, Label.BALLOT, List.of(draft)).getFirst();
      assertEquals(at < 0, verify(ELECTION, signed).ok(), "byte " + at);
    }
  }

  @Test
  void aBallotOfAnyOtherLengthIsRefused() {
    for (int length = 0; length < ENTRY.length + 40; length++) {
      assertEquals(length == ENTRY.length, verify(ELECTION, Arrays.copyOf(ENTRY, length)).ok());
    }
  }

  @Test
  void badBallotsNeverSinkTheirNeighbours() {
    List<byte[]> good =
        Sitting.outages().stream().map(absent -> new Sitting(absent).ballot()).toList();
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
      assertEquals(expected, Sitting.verify(batch).stream().map(Result::ok).toList());
    }
  }

  @Test
  void oneMembersBallotCannotBeReplayedAsAnothers() {
    assertTrue(verify(ELECTION, resealed(ELECTION, BALLOT.name(), BALLOT.first())).ok());
    SessionName anothers = new SessionName(6, Sitting.SEALER, BALLOT.name().id());
    assertFalse(verify(ELECTION, resealed(ELECTION, anothers, BALLOT.first())).ok());
    assertRefused("member's signature", BALLOT.sign(MANIFEST, ELECTION.key(6)));
  }

  /** The other election has the same authorities, who seal it again. */
  @Test
  void aBallotIsValidInItsOwnElectionOnly() {
    Rehearsal other =
        Rehearsal.of(
            MANIFEST.definition().with(Term.QUORUM, 2),
            IntStream.rangeClosed(1, 7).mapToObj(ELECTION::secrets).toList());
    assertFalse(verify(other, ENTRY).ok());
    assertFalse(verify(other, resealed(other, BALLOT.name(), BALLOT.first())).ok());
    assertFalse(
        Arrays.equals(
            Weights.of(MANIFEST, BALLOT).digest(), Weights.of(other.manifest(), BALLOT).digest()));
  }

  @Test
  void pointsOutsideTheGroupAndScalarsPastItsOrderAreRefused() {
    // The field's prime, a negative element, and a string with the top bit set.
    for (String hex :
        List.of("ed" + "ff".repeat(30) + "7f", "01" + "00".repeat(31), "00".repeat(31) + "80")) {
      byte[] bad = HexFormat.of().parseHex(hex);
      List<byte[]> first = List.of(bad, BALLOT.first().get(1), BALLOT.first().get(2));
      assertRefused("not canonical", resealed(ELECTION, BALLOT.name(), first));
      assertRefused("not canonical", inSession(bad));
    }
    assertRefused("identity", inSession(Point.IDENTITY.encode()));

    byte[] unreduced = ENTRY.clone();
    unreduced[ENTRY.length - 2 * Sizes.SIGNATURE - 1] |= 0x20; // the top of the last scalar
    assertRefused("not canonical", unreduced);
  }

  @Test
  void aManifestNeedsEverySignatureOverEveryByte() {
    byte[] entry = MANIFEST.encode();
    for (int at = 0; at < entry.length; at += 7) {
      byte[] changed = flipped(entry, at);
      assertThrows(IllegalArgumentException.class, () -> Manifest.decode(changed), "byte " + at);
    }
  }

  @Test
  void erasedSecretsDeriveNoEscrowKeyAndOpenNothing() {
    AuthoritySecrets erased = AuthoritySecrets.decode(ELECTION.secrets(1).erased().encode());
    assertThrows(IllegalStateException.class, () -> erased.escrow(MANIFEST.definition().hash(), 1));
    assertThrows(
        IllegalStateException.class, () -> TallyScheme.of(MANIFEST).privateSums(1, erased));
  }

  private static byte[] inSession(byte[] id) {
    return resealed(ELECTION, new SessionName(1, Sitting.SEALER, id), BALLOT.first());
  }

  /** The ballot with these fields, and with a good seal and signature. */
  private static byte[] resealed(Rehearsal election, SessionName name, List<byte[]> first) {
    Manifest manifest = election.manifest();
    EscrowBallot b = BALLOT;
    Function<byte[], EscrowBallot> with =
        seal -> new EscrowBallot(name, b.slots(), b.veil(), b.shares(), first, b.proof(), seal);
    byte[] digest = Weights.of(manifest, with.apply(b.seal())).digest();
    byte[] seal =
        election
            .secrets(Sitting.SEALER)
            .sign(Label.SEAL, b.proof().sealStatement(manifest, digest));
    return with.apply(seal).sign(manifest, election.key(name.member()));
  }

  private static Result<VerifiedBallot> verify(Rehearsal election, byte[] entry) {
    return BallotScheme.of(election.manifest())
        .verifier(election)
        .verify(List.of(entry))
        .getFirst();
  }

  private static void assertRefused(String cause, byte[] entry) {
    Result<VerifiedBallot> verdict = verify(ELECTION, entry);
    assertFalse(verdict.ok());
    assertTrue(verdict.cause().contains(cause), verdict.cause());
  }

  private static byte[] flipped(byte[] bytes, int index) {
    byte[] changed = bytes.clone();
    changed[index] ^= 1;
    return changed;
  }
}
