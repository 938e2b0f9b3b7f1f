package org.quorate.protocol.encoding;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.group.Sha512;

/** The protocol's hash functions. */
public final class Hashes {
  private static final ThreadLocal<MessageDigest> SHA512 = ThreadLocal.withInitial(Hashes::sha512);

  private Hashes() {}

  /** The specification's {@code Hash}, of an input begun by {@link Label#begin}. */
  public static byte[] hash(ByteWriter input) {
    return SHA512.get().digest(input.bytes());
  }

  /** The specification's {@code Expand}: independent uniform scalars from one hash. */
  public static List<Scalar> expand(byte[] hash, int count) {
    return expand(hash, 0, count);
  }

  /** So many of those scalars, from index {@code first} on. */
  public static List<Scalar> expand(byte[] hash, int first, int count) {
    List<byte[]> inputs = new ArrayList<>(count);
    for (int i = first; i < first + count; i++) {
      byte[] input = Arrays.copyOf(hash, hash.length + Short.BYTES);
      input[hash.length] = (byte) (i >>> Byte.SIZE);
      input[hash.length + 1] = (byte) i;
      inputs.add(input);
    }
    List<Scalar> scalars = new ArrayList<>(count);
    for (byte[] wide : Sha512.hashAll(inputs)) {
      scalars.add(Scalar.reduceWide(wide));
    }
    return scalars;
  }

  /** The specification's {@code HashToScalar}. */
  public static Scalar scalar(ByteWriter input) {
    return Scalar.reduceWide(hash(input));
  }

  private static MessageDigest sha512() {
    try {
      return MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JDK lacks SHA-512", e);
    }
  }
}
