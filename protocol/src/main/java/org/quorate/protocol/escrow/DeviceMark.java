package org.quorate.protocol.escrow;

import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.quorate.base.ByteReader;
import org.quorate.base.Malformed;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.masking.Mask;

/**
 * The commitment to her answers that every ballot holds, and that a commit reply fixes. A second
 * device takes it, and then either sees it opened or finds it in the log.
 */
public final class DeviceMark {
  private DeviceMark() {}

  public static Point of(Manifest manifest, EscrowBallot ballot) {
    return of(manifest, ballot.name(), ballot.slots(), ballot.shares(), ballot.veil());
  }

  static Point of(Manifest manifest, SessionName name, List<Slot> slots, Shares shares, Veil veil) {
    SlotRoles roles = SlotRoles.of(manifest.parameters(), slots);
    List<Scalar> weights = weights(roles);
    Sums sums = new Sums();
    Sums.Sum mark = sums.next();
    Mask known = veil.offset(manifest, name).times(Scalar.ONE.negate());
    for (int i = 0; i < weights.size(); i++) {
      int j = roles.fresh().get(i);
      known = known.plus(new Mask(shares.masked(roles, j), Scalar.ZERO).times(weights.get(i)));
      mark.add(weights.get(i).negate(), Point.decode(((FreshSlot) slots.get(j - 1)).commitment()));
    }
    manifest
        .parameters()
        .shape(name.member())
        .generators()
        .com(mark, known.values(), known.blinding());
    return sums.evaluate()[0];
  }

  /** The answers that a mark holds. Refuses a disclosure that does not open it to valid ones. */
  public static boolean[] open(BallotShape shape, Point mark, byte[] disclosure) {
    ByteReader in = new ByteReader("disclosure", disclosure);
    Scalar blinding = FieldCodec.scalar(in);
    boolean[] answers = new boolean[shape.layout().answers()];
    BitSet bits = BitSet.valueOf(in.raw(Math.ceilDiv(answers.length, Byte.SIZE)));
    for (int a = 0; a < answers.length; a++) {
      answers[a] = bits.get(a);
    }
    Sums sums = new Sums();
    shape
        .generators()
        .com(
            sums.next(),
            shape.pack(Sharing.bits(shape.layout().allBits(answers))),
            blinding.negate());
    if (!sums.evaluate()[0].equals(mark)) {
      throw new Malformed("the disclosure does not open the mark");
    }
    return answers;
  }

  /** One party's part of the blinding, from its part of each fresh slot's mask. */
  static Scalar blinding(SlotRoles roles, IntFunction<Mask> masks) {
    return Lanes.dot(
        weights(roles), roles.fresh().stream().map(j -> masks.apply(j).blinding()).toList());
  }

  /** Those of the first t fresh slots. */
  private static List<Scalar> weights(SlotRoles roles) {
    return Sharing.lagrange(roles.fresh().subList(0, roles.anchors().size() + 1), 0);
  }
}
