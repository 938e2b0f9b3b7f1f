package org.quorate.protocol.roll;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.Point;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.encoding.Sizes;

/** The roll: one 32-byte public key per member. The calls take any stretch of it. */
public final class Roll {
  private Roll() {}

  /** Returns the credentials' public keys, one after another. */
  public static byte[] keys(Definition definition, List<Credential> credentials) {
    ByteWriter out = new ByteWriter(credentials.size() * Sizes.POINT);
    MemberKey.derive(definition, credentials).forEach(key -> out.raw(key.publicKey()));
    return out.bytes();
  }

  /**
   * Checks that each key is canonical and not the identity. That no key appears twice is a property
   * of the whole roll, and is the caller's to check.
   *
   * @throws IllegalArgumentException naming the first member whose key is not
   */
  public static void check(byte[] keys, int firstMember) {
    var _ = decode(keys, firstMember);
  }

  /**
   * Adds two stretches of keys, or takes the second from the first. Either may hold the identity.
   */
  public static byte[] sum(byte[] first, byte[] second, boolean subtract) {
    @Nullable Point[] left = Point.decodeAll(first);
    @Nullable Point[] right = Point.decodeAll(second);
    Point[] sums = new Point[left.length];
    for (int i = 0; i < sums.length; i++) {
      Point one = left[i];
      Point other = right[i];
      if (one == null || other == null) {
        throw new Malformed("a half of the roll holds something that is not a key");
      }
      sums[i] = subtract ? one.subtract(other) : one.add(other);
    }
    return new ByteWriter(first.length).raw(List.of(Point.encodeAll(sums))).bytes();
  }

  /** The Diffie-Hellman value of two registrars' keys. */
  public static byte[] sharedSecret(MemberKey own, byte[] theirs) {
    return Point.decode(theirs).multiply(own.signing().scalar()).encode();
  }

  public static Point[] decode(byte[] keys, int firstMember) {
    if (keys.length % Sizes.POINT != 0) {
      throw new Malformed("the roll is not a whole number of 32-byte keys");
    }
    @Nullable Point[] decoded = Point.decodeAll(keys);
    Point[] points = new Point[decoded.length];
    for (int i = 0; i < points.length; i++) {
      Point point = decoded[i];
      if (point == null || point.isIdentity()) {
        throw new Malformed(
            "the roll's key for member " + (firstMember + i) + " is not a valid public key");
      }
      points[i] = point;
    }
    return points;
  }
}
