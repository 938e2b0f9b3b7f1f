package org.quorate.protocol.escrow;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quorate.group.Entropy;
import org.quorate.lab.fixture.memory.Unwrapped;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.masking.Authentic;
import org.quorate.protocol.masking.Authenticator;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskNote;
import org.quorate.protocol.masking.MaskOrder;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.MaskRequest;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.masking.WrapKey;
import org.quorate.protocol.masking.Wrapping;
import org.quorate.protocol.scheme.BallotScheme;

class WrappingTest {
  private final Sitting attempt = new Sitting(Sitting.NONE);
  private final Parameters parameters = attempt.manifest.parameters();
  private final UnwrapKey key = UnwrapKey.draw(1, Entropy.secure()).getFirst();
  private final MaskJob job =
      new MaskJob(1, Sitting.SEALER, attempt.opened.session().id(), key.wrapKey());

  @Test
  void aNoteOpensOnlyForItsAuthoritySessionAndKeys() {
    byte[] wrapped = Sitting.note(3, job, mask -> mask);
    assertEquals(Set.of(3), unwrap(Map.of(3, wrapped, 4, wrapped)).keySet());

    WrapKey other = UnwrapKey.draw(1, Entropy.secure()).getFirst().wrapKey();
    WrapKey own = key.wrapKey();
    for (MaskJob changed :
        List.of(
            new MaskJob(0, job.sealer(), job.session(), own),
            new MaskJob(1, 5, job.session(), own),
            new MaskJob(1, job.sealer(), new Sitting(Sitting.NONE).opened.session().id(), own),
            new MaskJob(1, job.sealer(), job.session(), new WrapKey(other.group(), own.kem())),
            new MaskJob(1, job.sealer(), job.session(), new WrapKey(own.group(), other.kem())))) {
      assertEquals(Map.of(), unwrap(Map.of(3, Sitting.note(3, changed, mask -> mask))));
    }
    for (int at = 0; at < wrapped.length; at += 13) {
      assertEquals(Map.of(), unwrap(Map.of(3, flipped(wrapped, at))));
      assertEquals(Map.of(), unwrap(Map.of(3, Arrays.copyOf(wrapped, at))));
    }
  }

  @Test
  void aReplayedJobGetsANewSerialAndANewKey() {
    byte[] first = Sitting.note(3, job, mask -> mask);
    byte[] second = Sitting.note(3, job, mask -> mask);
    assertFalse(Arrays.equals(first, 0, Sizes.SERIAL, second, 0, Sizes.SERIAL));
    Wrapping wrapping = key.wrapping(attempt.manifest, job, 3, first);
    assertThrows(IllegalArgumentException.class, () -> wrapping.unwrap(second));
  }

  @Test
  void sessionsOpenedInOneBatchEachHaveTheirOwnK() {
    Authentic open = Sitting.authentic(attempt.openRequest);
    var sessions = attempt.sealer.open(Collections.nCopies(40, open));
    assertEquals(
        40,
        sessions.stream()
            .map(s -> HexFormat.of().formatHex(s.value().session().id()))
            .distinct()
            .count());
  }

  @Test
  void nothingThatIsSignedChangesWhenSheWrapsAnotherMaskUnderOtherKeys() {
    byte[] wrapped = Sitting.note(3, job, mask -> mask);
    Wrapping wrapping = key.wrapping(attempt.manifest, job, 3, wrapped);
    assertArrayEquals(wrapped, wrapping.wrapInstead(wrapping.unwrap(wrapped)));

    MaskReply real =
        MaskReply.decode(
            parameters.allPapers(), MaskNote.decode(parameters, wrapping.unwrap(wrapped)).mask());
    MaskReply forged =
        new MaskReply(
            real.serial(),
            real.mask().reversed(),
            real.rho().negate(),
            real.commitment(),
            real.signature());
    byte[] note = unwrap(Map.of(3, wrapping.wrapInstead(Unwrapped.note(forged).encode()))).get(3);
    assertArrayEquals(forged.encode(), MaskNote.decode(parameters, note).mask());
    // The slot's signature holds with no wrapping at all, so it covers none of her keys.
    attempt.masks.put(3, forged);
    assertEquals(List.of(), attempt.takeMasks());
  }

  @Test
  void aJobWithABadKeyIsRefusedAndItsNeighboursAreServed() {
    byte[] kem = key.wrapKey().kem().clone();
    Arrays.fill(kem, (byte) 0xff);
    List<MaskJob> jobs =
        List.of(
            new MaskJob(1, 2, job.session(), new WrapKey(new byte[32], key.wrapKey().kem())),
            job,
            new MaskJob(1, 2, job.session(), new WrapKey(key.wrapKey().group(), kem)));
    var notes =
        BallotScheme.of(attempt.manifest)
            .issuer(3, attempt.election.secrets(3))
            .issue(jobs, (_, mask) -> Unwrapped.note(mask));
    assertEquals(List.of(false, true, false), notes.stream().map(Result::ok).toList());
  }

  @Test
  void noOrderMakesARelayCarryAnUnwrappedMask() {
    assertTrue(reads(Sitting.SEALER, new MaskOrder(List.of(1, 3), key.wrapKey())));
    assertFalse(reads(Sitting.SEALER, new MaskOrder(List.of(1, 3), null)));
    assertTrue(reads(3, new MaskOrder(List.of(1, 3), key.wrapKey())));
    assertFalse(reads(3, new MaskOrder(List.of(1), null)));
  }

  @Test
  void aRequestIsSignedWholeAndForOneRecipient() {
    Map<Integer, MaskOrder> order = Map.of(3, new MaskOrder(List.of(3), key.wrapKey()));
    byte[] request = attempt.step(attempt.voter::requestMasks, order).value().get(3);
    assertEquals(1, Sitting.authentic(request).request().member());
    assertEquals(
        Refusal.UNAUTHENTICATED,
        new Authenticator(attempt.manifest, 4, attempt.election)
            .authenticate(List.of(CastingRequest.decode(parameters, request)))
            .getFirst()
            .refusal());
    for (int at = 0; at < request.length; at++) {
      byte[] changed = flipped(request, at);
      assertThrows(IllegalArgumentException.class, () -> Sitting.authentic(changed), "byte " + at);
    }
  }

  private static byte[] flipped(byte[] bytes, int index) {
    byte[] changed = bytes.clone();
    changed[index] ^= 1;
    return changed;
  }

  private boolean reads(int recipient, MaskOrder order) {
    byte[] request =
        attempt.step(attempt.voter::requestMasks, Map.of(recipient, order)).value().get(recipient);
    try {
      return MaskRequest.of(parameters, CastingRequest.decode(parameters, request))
          .order()
          .wanted()
          .equals(order.wanted());
    } catch (IllegalArgumentException refused) {
      return false;
    }
  }

  private Map<Integer, byte[]> unwrap(Map<Integer, byte[]> notes) {
    return attempt.step(attempt.voter::unwrap, new Voter.Wrapped(key, notes)).value();
  }
}
