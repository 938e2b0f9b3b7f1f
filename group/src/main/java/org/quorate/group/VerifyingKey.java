package org.quorate.group;

import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;

/** A {@link Schnorr} public key: any point but the identity. Immutable and thread-safe. */
public final class VerifyingKey {
  /** The length of an encoding. */
  public static final int BYTES = Point.BYTES;

  private final Point point;
  private final @Nullable FixedBase table;

  private VerifyingKey(Point point, @Nullable FixedBase table) {
    this.point = point;
    this.table = table;
  }

  /**
   * Decodes exactly 32 bytes.
   *
   * @throws IllegalArgumentException if they are not canonical, or encode the identity
   */
  public static VerifyingKey decode(byte[] bytes) {
    return of(Point.decode(bytes));
  }

  /**
   * Wraps a point.
   *
   * @throws IllegalArgumentException if it is the identity, for which anyone can sign
   */
  public static VerifyingKey of(Point point) {
    if (point.isIdentity()) {
      throw new Malformed("the identity is not a public key");
    }
    return new VerifyingKey(point, null);
  }

  /**
   * Returns the same key with a table, for one that signs often. In a batch, all the signatures of
   * the returned object share one term.
   */
  public VerifyingKey precomputed() {
    return table == null ? new VerifyingKey(point, FixedBase.of(point)) : this;
  }

  public Point point() {
    return point;
  }

  public byte[] encode() {
    return point.encode();
  }

  /** Says whether this key signed the message under the label. Malformed signatures give false. */
  public boolean verifies(String label, byte[] message, byte[] signature) {
    return Schnorr.verifyAll(List.of(new Schnorr.Claim(this, label, message, signature)))[0];
  }

  void addTo(MultiScalar sum, Scalar scalar) {
    if (table == null) {
      sum.add(scalar, point);
    } else {
      sum.add(scalar, table);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VerifyingKey that && point.equals(that.point);
  }

  @Override
  public int hashCode() {
    return point.hashCode();
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(encode());
  }
}
