package org.quorate.protocol.masking;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.MlKem;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * The encryption of one note from an authority to a voter. Both of them can derive its key, so a
 * wrapped note shows nobody else who wrote it.
 *
 * <p>If the authority was told its hidden seed, the key also depends on that seed's hash. So a
 * sealer that tells it one seed and her another spoils the note, and cannot get it blamed.
 */
public final class Wrapping {
  private static final int HEAD_BYTES = Sizes.SERIAL + MlKem.CIPHERTEXT_BYTES + 1;
  private static final int KEY_BYTES = 32;
  private static final int TAG_BYTES = 16;

  /** What wrapping adds to a note. */
  static final int OVERHEAD = HEAD_BYTES + TAG_BYTES;

  /** Each key encrypts one note, so the nonce can be fixed. */
  private static final GCMParameterSpec GCM =
      new GCMParameterSpec(TAG_BYTES * Byte.SIZE, new byte[12]);

  private static final String TRANSFORMATION = "AES/GCM/NoPadding";
  private static final ThreadLocal<Cipher> CIPHER = ThreadLocal.withInitial(Wrapping::newCipher);

  /**
   * What both ends know beforehand.
   *
   * @param shared d_j F
   * @param seedHash h_j. No bytes at an authority that computed its seed
   */
  record Context(
      Manifest manifest,
      SessionName name,
      int authority,
      WrapKey to,
      Point shared,
      byte[] seedHash) {
    static Context of(Manifest manifest, MaskJob job, int authority, WrapKey to, Point shared) {
      byte[] seed = job.hiddenSeed();
      byte[] hash = seed == null ? new byte[0] : HiddenSeeds.hash(manifest, authority, seed);
      return new Context(manifest, job.name(), authority, to, shared, hash);
    }
  }

  /** The serial, the ML-KEM ciphertext and whether the seed was told, which travel in the clear. */
  private final byte[] head;

  private final SecretKeySpec key;

  private Wrapping(Context context, byte[] serial, byte[] ciphertext, boolean told, byte[] secret) {
    head = new ByteWriter(HEAD_BYTES).raw(serial).raw(ciphertext).flag(told).bytes();
    ByteWriter input = context.name.write(Label.WRAP.begin().raw(context.manifest.id()));
    context.to.write(input.u8(context.authority).raw(serial));
    input.raw(context.shared.encode()).raw(secret).flag(told);
    byte[] hash = Hashes.hash(told ? input.raw(context.seedHash) : input);
    key = new SecretKeySpec(hash, 0, KEY_BYTES, "AES");
  }

  /** The authority's side: wraps a note under a new key. */
  static byte[] wrap(Context context, MlKem.Encapsulated kem, byte[] serial, byte[] note) {
    return new Wrapping(
            context, serial, kem.ciphertext(), context.seedHash.length > 0, kem.secret())
        .encrypt(CIPHER.get(), note);
  }

  /** The voter's side: the wrapping that these bytes would have, if they were the authority's. */
  static Wrapping of(Context context, MlKem kem, byte[] wrapped) {
    if (wrapped.length < OVERHEAD) {
      throw new Malformed("a wrapped note is too short");
    }
    ByteReader in = new ByteReader("wrapped note", wrapped);
    byte[] serial = in.raw(Sizes.SERIAL);
    byte[] ciphertext = in.raw(MlKem.CIPHERTEXT_BYTES);
    return new Wrapping(context, serial, ciphertext, in.flag(), kem.decapsulate(ciphertext));
  }

  /**
   * The note inside.
   *
   * @throws IllegalArgumentException if the authority did not wrap it for this session and key
   */
  public byte[] unwrap(byte[] wrapped) {
    try {
      Cipher cipher = CIPHER.get();
      cipher.init(Cipher.DECRYPT_MODE, key, GCM);
      return cipher.doFinal(wrapped, HEAD_BYTES, wrapped.length - HEAD_BYTES);
    } catch (AEADBadTagException e) {
      throw new Malformed("a wrapped note does not open", e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot decrypt with " + TRANSFORMATION, e);
    }
  }

  /** Wraps another note just as the authority would have. This is how a voter denies her mask. */
  public byte[] wrapInstead(byte[] note) {
    // A cipher refuses to encrypt under the key and nonce that it last encrypted with.
    return encrypt(newCipher(), note);
  }

  private byte[] encrypt(Cipher cipher, byte[] note) {
    try {
      cipher.init(Cipher.ENCRYPT_MODE, key, GCM);
      byte[] wrapped = Arrays.copyOf(head, HEAD_BYTES + cipher.getOutputSize(note.length));
      cipher.doFinal(note, 0, note.length, wrapped, HEAD_BYTES);
      return wrapped;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt with " + TRANSFORMATION, e);
    }
  }

  private static Cipher newCipher() {
    try {
      return Cipher.getInstance(TRANSFORMATION);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks " + TRANSFORMATION, e);
    }
  }
}
