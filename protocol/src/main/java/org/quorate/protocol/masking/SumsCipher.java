package org.quorate.protocol.masking;

import static org.quorate.protocol.encoding.Gcm.NONCE_BYTES;
import static org.quorate.protocol.encoding.Gcm.TAG_BYTES;

import java.util.Arrays;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.Entropy;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Gcm;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/**
 * Encrypts a counter's saved sums, since two copies give away its share of the ballots between
 * them. The key comes from the mask seed, so erasing that also ends every backup of the sums.
 */
public final class SumsCipher {
  private final Gcm cipher;

  public SumsCipher(Manifest manifest, AuthoritySecrets secrets) {
    byte[] hash = Hashes.hash(Label.SUMS.begin().raw(manifest.id()).raw(secrets.seed()));
    cipher = new Gcm(hash);
  }

  /** For the pieces of one file, from its first. */
  public Chain chain() {
    return new Chain();
  }

  /**
   * Encrypts or decrypts pieces in order. Each holds the tag of the one before it, so none can be
   * left out, moved, or taken from another file.
   */
  public final class Chain {
    private byte[] lastTag = new byte[TAG_BYTES];

    private Chain() {}

    public byte[] encrypt(byte[] piece) {
      byte[] sealed = SumsCipher.this.encrypt(new ByteWriter().raw(lastTag).raw(piece).bytes());
      follow(sealed);
      return sealed;
    }

    /** Throws IllegalArgumentException unless it is whole, and is the next piece. */
    public byte[] decrypt(byte[] sealed) {
      byte[] plain = SumsCipher.this.decrypt(sealed);
      if (plain.length < TAG_BYTES || !Arrays.equals(plain, 0, TAG_BYTES, lastTag, 0, TAG_BYTES)) {
        throw new Malformed("its pieces do not belong together");
      }
      follow(sealed);
      return Arrays.copyOfRange(plain, TAG_BYTES, plain.length);
    }

    private void follow(byte[] sealed) {
      lastTag = Arrays.copyOfRange(sealed, sealed.length - TAG_BYTES, sealed.length);
    }
  }

  /** A random nonce, and then AES-256-GCM's output. */
  public byte[] encrypt(byte[] plain) {
    byte[] nonce = new byte[NONCE_BYTES];
    Entropy.secure().nextBytes(nonce);
    return new ByteWriter().raw(nonce).raw(cipher.encrypt(nonce, plain)).bytes();
  }

  /** Throws IllegalArgumentException if the bytes are damaged, or are under another key. */
  public byte[] decrypt(byte[] sealed) {
    if (sealed.length < NONCE_BYTES + TAG_BYTES) {
      throw new Malformed("it is cut short");
    }
    return cipher
        .decrypt(
            Arrays.copyOf(sealed, NONCE_BYTES),
            Arrays.copyOfRange(sealed, NONCE_BYTES, sealed.length))
        .orElseThrow(() -> new Malformed("it is damaged, or is another authority's"));
  }
}
