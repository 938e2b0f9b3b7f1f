package org.quorate.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Collections;
import java.util.List;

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
    Scalar nonce = nonce(mark, label, message);
    return signature(nonce, encodedMultiplesOfBase(new Scalar[] {nonce})[0], label, message);
  }

  /** As {@link #sign} for each message, several times faster. */
  public byte[][] signAll(String label, List<byte[]> messages) {
    return signAll(Collections.nCopies(messages.size(), this), label, messages);
  }

  /** Signs each message with the key at the same index. */
  public static byte[][] signAll(List<SigningKey> keys, String label, List<byte[]> messages) {
    Lengths.same(keys.size(), messages.size());
    Scalar[] nonces = new Scalar[messages.size()];
    for (int i = 0; i < nonces.length; i++) {
      nonces[i] = keys.get(i).nonce(Entropy.bytes(NONCE_ENTROPY_BYTES), label, messages.get(i));
    }
    Point[] commitments = encodedMultiplesOfBase(nonces);
    byte[][] signatures = new byte[nonces.length][];
    for (int i = 0; i < nonces.length; i++) {
      signatures[i] = keys.get(i).signature(nonces[i], commitments[i], label, messages.get(i));
    }
    return signatures;
  }

  private byte[] signature(Scalar nonce, Point commitment, String label, byte[] message) {
    byte[] signature = new byte[Schnorr.SIGNATURE_BYTES];
    commitment.encode(signature, 0);
    Scalar challenge = Schnorr.challenge(signature, verifyingKey, label, message);
    challenge.multiplyAdd(secret, nonce).encode(signature, Point.BYTES);
    return signature;
  }

  private Scalar nonce(byte[] entropy, String label, byte[] message) {
    MessageDigest hash = Schnorr.sha512();
    hash.update(NONCE);
    hash.update(entropy);
    hash.update(secret.encode());
    return Schnorr.finish(hash, label, message);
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
