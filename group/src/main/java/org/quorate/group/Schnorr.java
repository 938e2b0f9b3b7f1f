package org.quorate.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Verifies Schnorr signatures in the single-signer form of FROST(ristretto255, SHA-512), RFC 9591.
 *
 * <p>A signature is R || z, and is valid if zB = R + cP, where P is the key and c is SHA-512 of
 * "FROST-RISTRETTO255-SHA512-v1" || "chal" || R || P || m, modulo l. The signed m is the label's
 * length in one byte, the label in UTF-8, and the message. R must be canonical and not the
 * identity, and z below l. The group has prime order, so a batch accepts exactly what single checks
 * accept, but for a chance of 2^-128.
 */
public final class Schnorr {
  /** The length of a signature. */
  public static final int SIGNATURE_BYTES = Point.BYTES + Scalar.BYTES;

  private static final int MAX_LABEL_BYTES = 255;
  private static final byte[] CHALLENGE = "FROST-RISTRETTO255-SHA512-v1chal".getBytes(UTF_8);
  private static final ThreadLocal<MessageDigest> SHA_512 =
      ThreadLocal.withInitial(Schnorr::newSha512);

  private Schnorr() {}

  /** The claim that {@code key} signed {@code message} under {@code label}. */
  public record Claim(VerifyingKey key, String label, byte[] message, byte[] signature) {}

  /** The equation of a well-formed signature, ready to join any number of batches. */
  public static final class Equation {
    private final VerifyingKey key;
    private final Point commitment;
    private final Scalar challenge;
    private final Scalar response;

    private Equation(VerifyingKey key, Point commitment, Scalar challenge, Scalar response) {
      this.key = key;
      this.commitment = commitment;
      this.challenge = challenge;
      this.response = response;
    }

    /** Adds R + cP - zB, times a fresh secret coefficient of its own. */
    public void addTo(MultiScalar batch) {
      Scalar coefficient = Scalar.random128();
      batch.add(coefficient, commitment);
      key.addTo(batch, coefficient.multiply(challenge));
      batch.add(coefficient.multiply(response).negate(), FixedBase.BASE);
    }

    private boolean holds() {
      MultiScalar sum = new MultiScalar().add(response, FixedBase.BASE);
      key.addTo(sum, challenge.negate());
      return sum.evaluate().equals(commitment);
    }
  }

  /** Decodes and hashes each claim, giving null for those whose signature is malformed. */
  public static @Nullable Equation[] prepareAll(List<Claim> claims) {
    return prepareAll(claims, null);
  }

  /** The same, with the roots of each R as in {@link Point#decodeAll(List, byte[])}. */
  public static @Nullable Equation[] prepareAll(List<Claim> claims, byte @Nullable [] roots) {
    byte[] packed = new byte[Math.multiplyExact(claims.size(), Point.BYTES)];
    for (int i = 0; i < claims.size(); i++) {
      byte[] signature = claims.get(i).signature;
      if (signature.length == SIGNATURE_BYTES) {
        System.arraycopy(signature, 0, packed, i * Point.BYTES, Point.BYTES);
      }
    }
    @Nullable Point[] commitments = Point.decodePacked(packed, roots);
    Scalar[] challenges = hashToScalars(claims.stream().map(Schnorr::challengeInput).toList());
    @Nullable Equation[] equations = new Equation[claims.size()];
    for (int i = 0; i < equations.length; i++) {
      Claim claim = claims.get(i);
      Point commitment = commitments[i];
      // A signature of the wrong length left zeros, which encode the identity.
      if (commitment != null && !isAllZero(packed, i * Point.BYTES)) {
        Scalar response = Scalar.decodeOrNull(claim.signature, Point.BYTES);
        if (response != null) {
          equations[i] = new Equation(claim.key, commitment, challenges[i], response);
        }
      }
    }
    return equations;
  }

  /** Says which claims hold. A malformed signature is a claim that does not. */
  public static boolean[] verifyAll(List<Claim> claims) {
    @Nullable Equation[] prepared = prepareAll(claims);
    List<Equation> wellFormed = new ArrayList<>();
    for (Equation equation : prepared) {
      if (equation != null) {
        wellFormed.add(equation);
      }
    }
    boolean[] held =
        Bisection.check(wellFormed.size(), (from, to) -> allHold(wellFormed.subList(from, to)));
    boolean[] valid = new boolean[prepared.length];
    int next = 0;
    for (int i = 0; i < valid.length; i++) {
      valid[i] = prepared[i] != null && held[next++];
    }
    return valid;
  }

  private static boolean allHold(List<Equation> equations) {
    if (equations.size() == 1) {
      return equations.getFirst().holds();
    }
    MultiScalar batch = new MultiScalar();
    equations.forEach(equation -> equation.addTo(batch));
    return batch.isIdentity();
  }

  private static boolean isAllZero(byte[] packed, int offset) {
    byte[] identity = Point.IDENTITY.encode();
    return Arrays.equals(packed, offset, offset + Point.BYTES, identity, 0, Point.BYTES);
  }

  /** What c is the hash of. Only the first half of the signature, which is R, is read. */
  static byte[] challengeInput(Claim claim) {
    byte[] commitment = Arrays.copyOf(claim.signature, Point.BYTES);
    return input(CHALLENGE, commitment, claim.key.encode(), claim.label, claim.message);
  }

  /** Joins a hash's name, its two fields and the labelled message. */
  static byte[] input(byte[] name, byte[] first, byte[] second, String label, byte[] message) {
    byte[] text = label.getBytes(UTF_8);
    if (text.length > MAX_LABEL_BYTES) {
      throw new IllegalArgumentException("a label is at most " + MAX_LABEL_BYTES + " bytes");
    }
    int length = name.length + first.length + second.length + 1 + text.length + message.length;
    ByteBuffer input = ByteBuffer.allocate(length).put(name).put(first).put(second);
    return input.put((byte) text.length).put(text).put(message).array();
  }

  static Scalar[] hashToScalars(List<byte[]> inputs) {
    byte[][] hashes = Sha512.hashAll(inputs);
    Scalar[] scalars = new Scalar[hashes.length];
    Arrays.setAll(scalars, i -> Scalar.reduceWide(hashes[i]));
    return scalars;
  }

  /** Returns this thread's SHA-512, empty. */
  static MessageDigest sha512() {
    MessageDigest hash = SHA_512.get();
    hash.reset();
    return hash;
  }

  private static MessageDigest newSha512() {
    try {
      return MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this Java runtime lacks SHA-512", e);
    }
  }
}
