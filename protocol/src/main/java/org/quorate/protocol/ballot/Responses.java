package org.quorate.protocol.ballot;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.encoding.FieldCodec;

/** The proof's answers to the challenge: one f per bit that is not implied, then z1 and z2. */
public record Responses(List<Scalar> f, Scalar z1, Scalar z2) {
  public static Responses read(BallotShape shape, ByteReader in) {
    return new Responses(
        FieldCodec.scalars(in, shape.layout().sent()),
        FieldCodec.scalar(in),
        FieldCodec.scalar(in));
  }

  /** Every bit's f. */
  public List<Scalar> allF(BallotShape shape, Scalar e) {
    return shape.layout().complete(f, e);
  }

  public ByteWriter write(ByteWriter out) {
    return out.raw(FieldCodec.encode(f)).raw(z1.encode()).raw(z2.encode());
  }
}
