package org.quorate.protocol.definition;

import java.util.Arrays;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.Point;
import org.quorate.group.SigningKey;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * EK_j, to which members encrypt an absent authority's share, followed by the proof that the
 * authority knows its secret. A ballot's escrow slots share their randomness, so without the proof
 * a liar could publish a multiple of an honest key, and read that authority's shares.
 */
public final class EscrowKey {
  /** The key and its proof. */
  public static final int BYTES = Sizes.POINT + Sizes.SIGNATURE;

  private EscrowKey() {}

  /** Returns the key of this secret and its proof, which are the same every time. */
  public static byte[] prove(SigningKey secret, byte[] definitionHash, int authority) {
    byte[] proof =
        secret.signRepeatably(Label.ESCROW_KEY_PROOF.text(), statement(definitionHash, authority));
    return new ByteWriter(BYTES).raw(secret.verifyingKey().encode()).raw(proof).bytes();
  }

  /**
   * Returns the key.
   *
   * @throws IllegalArgumentException unless it is proven for this definition and authority
   */
  public static Point verify(byte[] proven, byte[] definitionHash, int authority) {
    String name = "the escrow key of authority " + authority;
    Sizes.require(proven, BYTES, name);
    byte[] encoded = Arrays.copyOf(proven, Sizes.POINT);
    AuthorityKeys.requireKey(encoded, name);
    VerifyingKey key = VerifyingKey.decode(encoded);
    byte[] proof = Arrays.copyOfRange(proven, Sizes.POINT, BYTES);
    if (!key.verifies(Label.ESCROW_KEY_PROOF.text(), statement(definitionHash, authority), proof)) {
      throw new Malformed(name + " is not proven for this definition");
    }
    return key.point();
  }

  private static byte[] statement(byte[] definitionHash, int authority) {
    return new ByteWriter().raw(definitionHash).u8(authority).bytes();
  }
}
