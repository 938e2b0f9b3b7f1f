package org.quorate.group;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SchnorrTest {
  private final Random random = new Random(4);
  private final SigningKey key = SigningKey.of(Scalar.random(random));
  private final VerifyingKey verifier = key.verifyingKey();
  private final byte[] message = "message".getBytes(UTF_8);

  @Test
  void signaturesSatisfyTheRfcEquationInTheOracle() throws Exception {
    byte[] signature = key.sign("label", message);
    MessageDigest hash = MessageDigest.getInstance("SHA-512");
    hash.update("FROST-RISTRETTO255-SHA512-v1chal".getBytes(UTF_8));
    hash.update(signature, 0, 32);
    hash.update(verifier.encode());
    hash.update("\5labelmessage".getBytes(UTF_8));
    var c = cafe.cryptography.curve25519.Scalar.fromBytesModOrderWide(hash.digest());
    assertEquals(
        Oracle.theirs(Point.decode(signature, 0)).add(Oracle.theirs(verifier.point()).multiply(c)),
        Oracle.times(Scalar.decode(signature, 32), Point.BASE));
  }

  @Test
  void anyChangeIsRefused() {
    byte[] signature = key.sign("label", message);
    for (VerifyingKey form : List.of(verifier, verifier.precomputed())) {
      assertTrue(form.verifies("label", message, signature));
      assertFalse(form.verifies("labe", "lmessage".getBytes(UTF_8), signature));
      assertFalse(form.verifies("label", new byte[0], signature));
      assertFalse(form.verifies("label", message, Arrays.copyOf(signature, 65)));
      assertFalse(form.verifies("label", message, new byte[0]));
      for (int bit = 0; bit < 512; bit++) {
        byte[] changed = signature.clone();
        changed[bit / 8] ^= (byte) (1 << (bit % 8));
        assertFalse(form.verifies("label", message, changed));
      }
    }
    assertFalse(VerifyingKey.of(Point.BASE).verifies("label", message, signature));
  }

  @Test
  void unreducedResponseAndIdentityAreRefused() {
    byte[] signature = key.sign("label", message);
    var unreduced = Scalar.decode(signature, 32).toBigInteger().add(Oracle.L);
    System.arraycopy(Oracle.littleEndian(unreduced, 32), 0, signature, 32, 32);
    assertFalse(verifier.verifies("label", message, signature));

    byte[] zeroNonce = new byte[64];
    Schnorr.hashToScalars(
            List.of(
                Schnorr.challengeInput(new Schnorr.Claim(verifier, "label", message, zeroNonce))))[
        0]
        .multiply(key.scalar())
        .encode(zeroNonce, 32);
    assertFalse(verifier.verifies("label", message, zeroNonce));
    assertThrows(IllegalArgumentException.class, () -> VerifyingKey.decode(new byte[32]));
    assertThrows(IllegalArgumentException.class, () -> SigningKey.decode(new byte[32]));
    assertThrows(IllegalArgumentException.class, () -> key.sign("x".repeat(256), message));
  }

  @Test
  void aBatchNamesExactlyTheBadSignatures() {
    VerifyingKey shared = verifier.precomputed();
    for (int count : new int[] {0, 1, 2, 3, 9, 100}) {
      for (int badPercent : new int[] {0, 10, 100}) {
        List<SigningKey> keys = new ArrayList<>();
        List<byte[]> messages = new ArrayList<>();
        for (int i = 0; i < count; i++) {
          keys.add(i % 2 == 0 ? key : SigningKey.of(Scalar.random(random)));
          messages.add(Oracle.bytes(random, i));
        }
        byte[][] signatures = SigningKey.signAll(keys, "label", messages);
        List<Schnorr.Claim> claims = new ArrayList<>();
        boolean[] expected = new boolean[count];
        for (int i = 0; i < count; i++) {
          expected[i] = random.nextInt(100) >= badPercent;
          signatures[i][random.nextInt(64)] ^= (byte) (expected[i] ? 0 : 1);
          VerifyingKey signer = i % 2 == 0 ? shared : keys.get(i).verifyingKey();
          claims.add(new Schnorr.Claim(signer, "label", messages.get(i), signatures[i]));
        }
        assertArrayEquals(expected, Schnorr.verifyAll(claims));
      }
    }
  }

  @Test
  void errorsThatCancelAreRefused() {
    List<Schnorr.Claim> claims = new ArrayList<>();
    for (int error : new int[] {1, -1}) {
      byte[] signature = key.sign("label", message);
      Scalar.decode(signature, 32).add(Scalar.of(error)).encode(signature, 32);
      claims.add(new Schnorr.Claim(verifier, "label", message, signature));
    }
    assertArrayEquals(new boolean[2], Schnorr.verifyAll(claims));
  }

  @Test
  void secretsNeverPrint() {
    assertEquals("SigningKey[hidden]", key.toString());
    assertEquals("Scalar[hidden]", key.scalar().toString());
    assertEquals("Point[hidden]", verifier.point().toString());
  }
}
