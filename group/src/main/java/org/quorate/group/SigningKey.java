package org.quorate.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/**
 * A {@link Schnorr} secret key. Immutable and thread-safe. It signs in constant time and never
 * prints.
 *
 * <p>A nonce is a hash of fresh randomness, the key and the message, so it stays secret and differs
 * between messages even if the randomness repeats, as in a restored virtual machine.
 */
public final class SigningKey {
  private static final byte[] NONCE = "quorate schnorr nonce".getBytes(UTF_8);
  private static final int NONCE_ENTROPY_BYTES = 32;

  private final Scalar secret;
  private final VerifyingKey verifyingKey;

  private SigningKey(Scalar secret, VerifyingKey verifyingKey) {
    this.secret = secret;
    this.verifyingKey = verifyingKey;
  }

  public static SigningKey generate() {
    return of(Scalar.random());
  }

  /**
   * Decodes exactly 32 bytes.
   *
   * @throws IllegalArgumentException unless they are a canonical scalar other than zero
   */
  public static SigningKey decode(byte[] bytes) {
    return of(Scalar.decode(bytes));
  }

  /**
   * Makes the key with this secret.
   *
   * @throws IllegalArgumentException if it is zero
   */
  public static SigningKey of(Scalar secret) {
    return ofAll(new Scalar[] {secret})[0];
  }

  /** As {@link #of} for each secret, several times faster. */
  public static SigningKey[] ofAll(Scalar[] secrets) {
    Point[] points = encodedMultiplesOfBase(secrets);
    SigningKey[] keys = new SigningKey[secrets.length];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = new SigningKey(secrets[i], VerifyingKey.of(points[i]));
    }
    return keys;
  }

  /** Returns the secret's 32 bytes. */
  public byte[] encode() {
    return secret.encode();
  }

  /** Returns the secret. */
  public Scalar scalar() {
    return secret;
  }

  public VerifyingKey verifyingKey() {
    return verifyingKey;
  }

  /** Signs a message under a label of at most 255 bytes, which names the message's purpose. */
  public byte[] sign(String label, byte[] message) {
    return signAll(label, List.of(message))[0];
  }

  /** As {@link #sign}, with no fresh randomness: one label and message give one signature. */
  public byte[] signRepeatably(String label, byte[] message) {
    return signRepeatably(label, message, new byte[NONCE_ENTROPY_BYTES]);
  }

  /** The same, with one signature for each 32-byte mark. Only the key's holder can tell which. */
  public byte[] signRepeatably(String label, byte[] message, byte[] mark) {
    Lengths.same(NONCE_ENTROPY_BYTES, mark.length);
    return signAll(List.of(this), label, List.of(message), () -> mark)[0];
  }

  /** As {@link #sign} for each message, several times faster. */
  public byte[][] signAll(String label, List<byte[]> messages) {
    return signAll(Collections.nCopies(messages.size(), this), label, messages);
  }

  /** Signs each message with the key at the same index. */
  public static byte[][] signAll(List<SigningKey> keys, String label, List<byte[]> messages) {
    return signAll(keys, label, messages, () -> Entropy.bytes(NONCE_ENTROPY_BYTES));
  }

  private static byte[][] signAll(
      List<SigningKey> keys, String label, List<byte[]> messages, Supplier<byte[]> entropy) {
    Lengths.same(keys.size(), messages.size());
    List<byte[]> inputs = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      byte[] secret = keys.get(i).secret.encode();
      inputs.add(Schnorr.input(NONCE, entropy.get(), secret, label, messages.get(i)));
    }
    Scalar[] nonces = Schnorr.hashToScalars(inputs);
    Point[] commitments = encodedMultiplesOfBase(nonces);
    byte[][] signatures = new byte[nonces.length][Schnorr.SIGNATURE_BYTES];
    for (int i = 0; i < nonces.length; i++) {
      commitments[i].encode(signatures[i], 0);
      var claim =
          new Schnorr.Claim(keys.get(i).verifyingKey, label, messages.get(i), signatures[i]);
      inputs.set(i, Schnorr.challengeInput(claim));
    }
    Scalar[] challenges = Schnorr.hashToScalars(inputs);
    for (int i = 0; i < nonces.length; i++) {
      challenges[i].multiplyAdd(keys.get(i).secret, nonces[i]).encode(signatures[i], Point.BYTES);
    }
    return signatures;
  }

  private static Point[] encodedMultiplesOfBase(Scalar[] scalars) {
    Sums sums = new Sums();
    for (Scalar scalar : scalars) {
      sums.next().add(scalar, FixedBase.BASE);
    }
    return sums.evaluateAndEncode();
  }

  @Override
  public String toString() {
    return "SigningKey[hidden]";
  }
}
