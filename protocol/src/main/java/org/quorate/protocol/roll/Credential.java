package org.quorate.protocol.roll;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.Entropy;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * A member's secret: her roll index and 128 random bits. Its typed code adds check bits, which
 * catch typing errors and tie it to one election id. Every manifest over one definition gives her
 * the same standby masks, so she must not be led to make a ballot under two of them.
 */
public final class Credential {
  private static final int SECRET_BYTES = 16;

  /** Fills the code to a whole number of letters. One slip in 2^39 goes unnoticed. */
  private static final int CHECK_BYTES = 5;

  private final int member;
  private final byte[] secret;

  /** With two registrars, the secret of her other code, once she has given both. */
  private final byte @Nullable [] second;

  private Credential(int member, byte[] secret) {
    this(member, secret, null);
  }

  private Credential(int member, byte[] secret, byte @Nullable [] second) {
    this.second = second;
    this.member = member;
    this.secret = secret;
  }

  /** Draws credentials for {@code count} members in a row. */
  public static List<Credential> generate(Definition definition, int firstMember, int count) {
    return generate(definition, firstMember, count, Entropy.secure());
  }

  /** Draws from the given generator, which must be secure for any real election. */
  public static List<Credential> generate(
      Definition definition, int firstMember, int count, RandomGenerator random) {
    Parameters parameters = definition.parameters();
    List<Credential> credentials = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      byte[] secret = new byte[SECRET_BYTES];
      random.nextBytes(secret);
      credentials.add(new Credential(parameters.checkMember(firstMember + i), secret));
    }
    return credentials;
  }

  /** Rebuilds a credential from {@link #member} and {@link #secret}. */
  public static Credential of(Manifest manifest, int member, byte[] secret) {
    return of(manifest.parameters().members(), member, secret);
  }

  /** Rebuilds many. */
  public static List<Credential> ofAll(Definition definition, int[] members, List<byte[]> secrets) {
    List<Credential> credentials = new ArrayList<>(members.length);
    for (int i = 0; i < members.length; i++) {
      credentials.add(of(definition.rollSize(), members[i], secrets.get(i)));
    }
    return credentials;
  }

  private static Credential of(int rollSize, int member, byte[] secret) {
    Sizes.require(secret, SECRET_BYTES, "a credential's secret");
    return new Credential(
        Parameters.within(member, 0, rollSize - 1, "a member's index"), secret.clone());
  }

  /**
   * Reads a typed code. Case, spaces and dashes do not matter, O is read as 0, and I and L as 1.
   *
   * @throws IllegalArgumentException if it is mistyped or is for another election; the message
   *     holds no part of the code
   */
  public static Credential parse(Manifest manifest, String typed) {
    byte[] bytes = TypedCode.parse(typed);
    if (bytes[0] >= 0) {
      Credential credential =
          ByteReader.whole(
              "code",
              Arrays.copyOf(bytes, bytes.length - CHECK_BYTES),
              in -> new Credential(in.u32(), in.raw(SECRET_BYTES)));
      if (credential.member < manifest.parameters().members()
          && MessageDigest.isEqual(bytes, credential.tiedTo(manifest))) {
        return credential;
      }
    }
    throw new Malformed(
        "the code is mistyped, or is for another election: check it against your letter");
  }

  /** The roll index that a code's first 7 letters spell. They hold three bits of its secret. */
  public static int indexOf(Manifest manifest, String typed) {
    String letters = TypedCode.plain(typed);
    if (letters.matches("[0-9A-Z]{7}")) {
      int member = ByteBuffer.wrap(TypedCode.parse(letters + "0".repeat(33))).getInt();
      if (member >= 0 && member < manifest.parameters().voters()) {
        return member;
      }
    }
    throw new Malformed("those are not the first 7 letters and digits of a code of this election");
  }

  /** Returns the code to type, for this election id only: eight groups of five characters. */
  public String code(Manifest manifest) {
    return TypedCode.format(tiedTo(manifest));
  }

  /**
   * Joins the codes that two registrars sent her, in either order.
   *
   * @throws IllegalArgumentException unless they are one member's two codes
   */
  public Credential and(Credential other) {
    if (member != other.member) {
      throw new Malformed(
          "the two codes do not belong together: use the latest from each registrar");
    }
    if (MessageDigest.isEqual(secret, other.secret)) {
      throw new Malformed("that is the same code again: give the other registrar's");
    }
    return new Credential(member, secret, other.secret);
  }

  /** Each of these gives a key, and hers is their sum. */
  List<byte[]> secrets() {
    return second == null ? List.of(secret) : List.of(secret, second);
  }

  public int member() {
    return member;
  }

  /** Returns the 16 random bytes. */
  public byte[] secret() {
    return secret.clone();
  }

  @Override
  public String toString() {
    return "Credential[hidden]";
  }

  private byte[] tiedTo(Manifest manifest) {
    byte[] check = Hashes.hash(Label.CODE_CHECK.begin().raw(manifest.id()).u32(member).raw(secret));
    return new ByteWriter(TypedCode.BYTES)
        .u32(member)
        .raw(secret)
        .raw(Arrays.copyOf(check, CHECK_BYTES))
        .bytes();
  }
}
