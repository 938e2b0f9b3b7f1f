package org.quorate.protocol.lab;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Schnorr;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MemberKey;

/**
 * A coercer's own signing code, written from the specification. The group's signer takes no nonce
 * from its caller, since one used twice gives the key away.
 */
final class ChosenNonce {
  private static final String CHALLENGE = "FROST-RISTRETTO255-SHA512-v1chal";
  private static final String LABEL = "quorate/1/ballot";

  private ChosenNonce() {}

  /** Returns the ballot entry with the member's signature made again from this nonce. */
  static byte[] signAgain(Manifest manifest, MemberKey key, byte[] entry, Scalar nonce) {
    int signed = entry.length - Schnorr.SIGNATURE_BYTES;
    byte[] again = entry.clone();
    FixedBase.BASE.multiply(nonce).encode(again, signed);
    MessageDigest sha512;
    try {
      sha512 = MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA-512", e);
    }
    sha512.update(CHALLENGE.getBytes(US_ASCII));
    sha512.update(again, signed, Point.BYTES);
    sha512.update(key.publicKey());
    sha512.update((byte) LABEL.length());
    sha512.update(LABEL.getBytes(US_ASCII));
    sha512.update(manifest.id());
    sha512.update(entry, 0, signed);
    Scalar challenge = Scalar.reduceWide(sha512.digest());
    challenge.multiplyAdd(key.signing().scalar(), nonce).encode(again, signed + Point.BYTES);
    return again;
  }
}
