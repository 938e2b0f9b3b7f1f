package org.quorate.protocol.masking;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.Entropy;
import org.quorate.group.Scalar;
import org.quorate.group.SigningKey;
import org.quorate.protocol.definition.AuthorityKeys;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.EscrowKey;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/** An authority's secrets. It makes them alone: there is no dealer and no joint key. */
public final class AuthoritySecrets implements AuthoritySigner {
  private static final int SEED_BYTES = 32;

  /** What reveals the authority's share of every ballot, and is erased once the result stands. */
  private static final class Masking {
    final SigningKey standby;
    final SigningKey session;
    final byte[] seed;

    Masking(SigningKey standby, SigningKey session, byte[] seed) {
      this.standby = standby;
      this.session = session;
      this.seed = seed;
    }
  }

  private final SigningKey signing;
  private final @Nullable Masking masking;

  private AuthoritySecrets(SigningKey signing, @Nullable Masking masking) {
    this.signing = signing;
    this.masking = masking;
  }

  public static AuthoritySecrets generate() {
    return generate(Entropy.secure());
  }

  /** Draws from the given generator, which must be secure for any real election. */
  public static AuthoritySecrets generate(RandomGenerator random) {
    byte[] seed = new byte[SEED_BYTES];
    random.nextBytes(seed);
    return new AuthoritySecrets(key(random), new Masking(key(random), key(random), seed));
  }

  public static AuthoritySecrets decode(byte[] bytes) {
    return Format.AUTHORITY_SECRETS.read(
        bytes,
        in ->
            new AuthoritySecrets(
                key(in), in.flag() ? new Masking(key(in), key(in), in.raw(SEED_BYTES)) : null));
  }

  /** Returns the secrets in the clear, for a file that only their owner can read. */
  public byte[] encode() {
    ByteWriter out = Format.AUTHORITY_SECRETS.writer().raw(signing.encode());
    if (masking == null) {
      return out.u8(0).bytes();
    }
    out.u8(1).raw(masking.standby.encode()).raw(masking.session.encode());
    return out.raw(masking.seed).bytes();
  }

  /**
   * Returns the keys that go in the definition.
   *
   * @throws IllegalStateException once erased
   */
  public AuthorityKeys publicKeys() {
    return new AuthorityKeys(
        signing.verifyingKey().encode(),
        masking().standby.verifyingKey().encode(),
        masking().session.verifyingKey().encode());
  }

  /** Returns the signing key alone, without the mask seed and the Diffie-Hellman keys. */
  public AuthoritySecrets erased() {
    return new AuthoritySecrets(signing, null);
  }

  public boolean isErased() {
    return masking == null;
  }

  @Override
  public String toString() {
    return "AuthoritySecrets[hidden]";
  }

  @Override
  public byte[] sign(Label label, byte[] statement) {
    return signing.sign(label.text(), statement);
  }

  @Override
  public List<byte[]> signAll(Label label, List<byte[]> statements) {
    return List.of(signing.signAll(label.text(), statements));
  }

  @Override
  public byte[] signRepeatably(Label label, byte[] statement) {
    return signing.signRepeatably(label.text(), statement);
  }

  @Override
  public AuthoritySecrets requireOf(Definition definition, int authority) {
    AuthorityKeys listed = definition.authority(authority).keys();
    AuthorityKeys own = publicKeys();
    if (!Arrays.equals(listed.signing(), own.signing())
        || !Arrays.equals(listed.standby(), own.standby())
        || !Arrays.equals(listed.session(), own.session())) {
      throw new Malformed(
          "these are not the keys of authority " + authority + ": use that authority's key file");
    }
    return this;
  }

  @Override
  public byte[] escrowKey(byte[] definitionHash, int authority) {
    return EscrowKey.prove(
        SigningKey.of(escrow(definitionHash, authority)), definitionHash, authority);
  }

  /**
   * ex_j. It is not x_j itself, since a standby table of another election would give away x_j times
   * any point that its roll held.
   */
  public Scalar escrow(byte[] definitionHash, int authority) {
    return Hashes.scalar(
        Label.ESCROW_KEY.begin().raw(definitionHash).u8(authority).raw(standby().encode()));
  }

  /** x_j. */
  public Scalar standby() {
    return masking().standby.scalar();
  }

  /** d_j. */
  public Scalar session() {
    return masking().session.scalar();
  }

  public byte[] seed() {
    return masking().seed;
  }

  private Masking masking() {
    if (masking == null) {
      throw new IllegalStateException(
          "this authority's mask seed and Diffie-Hellman keys were erased: make new keys");
    }
    return masking;
  }

  private static SigningKey key(RandomGenerator random) {
    return SigningKey.of(Scalar.random(random));
  }

  private static SigningKey key(ByteReader in) {
    return SigningKey.decode(in.bytes32());
  }
}
