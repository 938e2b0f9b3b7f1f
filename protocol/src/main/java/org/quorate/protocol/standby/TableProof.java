package org.quorate.protocol.standby;

import java.util.Arrays;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.PublicFiles;

/**
 * What a member shows her sealer for a clear slot: the point that her standby pads derive from, and
 * a proof that it is hers. The sealer can then see for itself that the table's entry is wrong.
 *
 * @param shared S, which is p_i X_j
 */
record TableProof(byte[] shared, Scalar c, Scalar z) {

  /** It draws nothing, since it proves one fixed statement. */
  static TableProof of(Manifest manifest, MemberKey key, int authority) {
    Scalar p = key.signing().scalar();
    FixedBase base = manifest.standbyKey(authority);
    byte[] shared = base.multiply(p).encode();
    ByteWriter statement = statement(Label.TABLE_NONCE, manifest, key.member(), authority);
    Scalar w = Hashes.scalar(statement.raw(p.encode()));
    Scalar c =
        challenge(
            manifest,
            key.member(),
            authority,
            shared,
            FixedBase.BASE.multiply(w),
            base.multiply(w));
    return new TableProof(shared, c, c.multiplyAdd(p, w));
  }

  static TableProof read(ByteReader in) {
    return new TableProof(in.bytes32(), FieldCodec.scalar(in), FieldCodec.scalar(in));
  }

  void write(ByteWriter out) {
    out.raw(shared).raw(c.encode()).raw(z.encode());
  }

  /** Throws IllegalArgumentException if S is not a point. */
  boolean showsWrongEntry(Manifest manifest, PublicFiles files, int member, int authority) {
    Point s = Point.decode(shared);
    Point key = Point.decode(files.rollKey(member));
    Point onBase = FixedBase.BASE.multiply(z).subtract(key.multiply(c));
    Point onStandby = manifest.standbyKey(authority).multiply(z).subtract(s.multiply(c));
    return c.equals(challenge(manifest, member, authority, shared, onBase, onStandby))
        && !Arrays.equals(
            StandbyTable.entry(manifest.definition(), authority, member, s),
            files.standbyEntry(authority, member));
  }

  private static Scalar challenge(
      Manifest manifest, int member, int authority, byte[] shared, Point onBase, Point onStandby) {
    ByteWriter input = statement(Label.TABLE_PROOF, manifest, member, authority).raw(shared);
    return Hashes.scalar(input.raw(onBase.encode()).raw(onStandby.encode()));
  }

  /** The id fixes the roll and the definition, and so P_i and X_j. */
  private static ByteWriter statement(Label label, Manifest manifest, int member, int authority) {
    return label.begin().raw(manifest.id()).u32(member).u8(authority);
  }
}
