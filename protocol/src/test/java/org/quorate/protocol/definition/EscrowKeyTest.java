package org.quorate.protocol.definition;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.group.Scalar;
import org.quorate.group.SigningKey;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/** Neither a signer nor a reader takes an escrow key whose secret its authority may not know. */
class EscrowKeyTest {
  private static final Parameters SHAPE = Rehearsal.standard(3, BallotLayout.plain(2), 3);
  private static final Rehearsal ELECTION = Rehearsal.create(SHAPE, new Random(1));
  private static final Manifest MANIFEST = ELECTION.manifest();
  private static final byte[] HASH = MANIFEST.definitionHash();
  private static final List<byte[]> PARTS = MANIFEST.draft().parts();

  @Test
  void signingAgainGivesTheSameKeyAndManifest() {
    assertArrayEquals(PARTS.get(1), ELECTION.secrets(2).escrowKey(HASH, 2));
    assertEquals(MANIFEST.idHex(), signedByAll(MANIFEST.draft()).idHex());
  }

  @Test
  void aScaledKeyIsRefused() {
    byte[] scaled = PARTS.get(1).clone();
    MANIFEST.escrowKey(1).multiply(Scalar.of(5)).encode(scaled, 0);
    assertRefused("not proven", with(2, scaled));
  }

  @Test
  void aCopiedKeyIsRefusedWithEitherProof() {
    assertRefused("not proven", with(2, PARTS.getFirst()));
    byte[] copied = PARTS.get(1).clone();
    System.arraycopy(PARTS.getFirst(), 0, copied, 0, Sizes.POINT);
    assertRefused("not proven", with(2, copied));
  }

  @Test
  void aProofForAnotherElectionOrAuthorityIsRefused() {
    SigningKey own = SigningKey.of(Scalar.of(77));
    assertRefused("not proven", with(2, EscrowKey.prove(own, new byte[Sizes.HASH], 2)));
    assertRefused("not proven", with(2, EscrowKey.prove(own, HASH, 3)));
  }

  @Test
  void twoAuthoritiesCannotShareAKey() {
    SigningKey shared = SigningKey.of(Scalar.of(77));
    List<byte[]> parts = new ArrayList<>(PARTS);
    parts.set(1, EscrowKey.prove(shared, HASH, 2));
    parts.set(2, EscrowKey.prove(shared, HASH, 3));
    assertRefused("same escrow key", draft(parts));
  }

  @Test
  void theIdentityIsNoKey() {
    assertRefused("not a valid public key", with(2, new byte[EscrowKey.BYTES]));
  }

  @Test
  void anAuthorityDoesNotSignAKeyThatAnotherPutInItsPlace() {
    Manifest.Draft draft = with(2, EscrowKey.prove(SigningKey.of(Scalar.of(77)), HASH, 2));
    draft.verify(1, draft.sign(1, ELECTION.secrets(1)));
    assertFails("not its own", () -> draft.sign(2, ELECTION.secrets(2)));
  }

  private static Manifest.Draft with(int authority, byte[] part) {
    List<byte[]> parts = new ArrayList<>(PARTS);
    parts.set(authority - 1, part);
    return draft(parts);
  }

  private static Manifest.Draft draft(List<byte[]> parts) {
    return new Manifest.Draft(MANIFEST.definition(), MANIFEST.rollRoot(), parts);
  }

  /** As authorities would that check nothing. */
  private static Manifest signedByAll(Manifest.Draft draft) {
    List<byte[]> signatures = new ArrayList<>();
    for (int j = 1; j <= SHAPE.authorities(); j++) {
      signatures.add(ELECTION.secrets(j).signRepeatably(Label.MANIFEST, draft.encode()));
    }
    return draft.seal(signatures);
  }

  private static void assertRefused(String cause, Manifest.Draft draft) {
    assertFails(cause, () -> draft.sign(1, ELECTION.secrets(1)));
    assertFails(cause, () -> signedByAll(draft));
  }

  private static void assertFails(String cause, Runnable step) {
    String message = String.valueOf(assertThrows(IllegalArgumentException.class, step::run));
    assertTrue(message.contains(cause), message);
  }
}
