package org.quorate.protocol.masking;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.Entropy;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/**
 * Encrypts a counter's saved sums, since two copies give away its share of the ballots between
 * them. The key comes from the mask seed, so erasing that also ends every backup of the sums.
 */
public final class SumsCipher {
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private final SecretKeySpec key;

  public SumsCipher(Manifest manifest, AuthoritySecrets secrets) {
    byte[] hash = Hashes.hash(Label.SUMS.begin().raw(manifest.id()).raw(secrets.seed()));
    key = new SecretKeySpec(hash, 0, KEY_BYTES, "AES");
  }

  /** A random nonce, and then AES-256-GCM's output. */
  public byte[] encrypt(byte[] plain) {
    byte[] nonce = new byte[NONCE_BYTES];
    Entropy.secure().nextBytes(nonce);
    return new ByteWriter().raw(nonce).raw(crypt(Cipher.ENCRYPT_MODE, nonce, plain)).bytes();
  }

  /** Throws IllegalArgumentException if the bytes are damaged, or are under another key. */
  public byte[] decrypt(byte[] sealed) {
    if (sealed.length < NONCE_BYTES + TAG_BYTES) {
      throw new Malformed("it is cut short");
    }
    return crypt(
        Cipher.DECRYPT_MODE,
        Arrays.copyOf(sealed, NONCE_BYTES),
        Arrays.copyOfRange(sealed, NONCE_BYTES, sealed.length));
  }

  private byte[] crypt(int mode, byte[] nonce, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      return cipher.doFinal(input);
    } catch (AEADBadTagException e) {
      throw new Malformed("it is damaged, or is another authority's", e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks AES-GCM", e);
    }
  }
}
