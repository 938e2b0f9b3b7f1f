package org.quorate.protocol.escrow;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.encoding.FieldCodec;

/**
 * The two arguments of Link: a witness, a nonce or a response.
 *
 * @param list one for each lane
 */
public record LinkScalars(List<Scalar> list, Scalar single) {
  /**
   * What a ballot with no escrow slot has. It is in no message, since a free z4 would prove any
   * vote, and a free zc4 would let the sealer change hers.
   */
  public static final LinkScalars NONE = new LinkScalars(List.of(), Scalar.ZERO);

  static LinkScalars read(BallotShape shape, boolean escrow, ByteReader in) {
    if (!escrow) {
      return NONE;
    }
    Scalar single = FieldCodec.scalar(in);
    return new LinkScalars(FieldCodec.scalars(in, shape.lanes()), single);
  }

  ByteWriter write(ByteWriter out) {
    return list.isEmpty() ? out : out.raw(single.encode()).raw(FieldCodec.encode(list));
  }

  /** This plus factor times the other. */
  public LinkScalars plus(Scalar factor, LinkScalars other) {
    return new LinkScalars(
        Lanes.multiplyAdd(factor, other.list, list), factor.multiplyAdd(other.single, single));
  }

  /** The list, or zeros where there is none. */
  public List<Scalar> listOrZeros(int lanes) {
    return list.isEmpty() ? Lanes.zeros(lanes) : list;
  }
}
