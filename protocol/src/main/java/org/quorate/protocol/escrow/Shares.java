package org.quorate.protocol.escrow;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;

/**
 * The shares that a ballot or a message holds.
 *
 * @param written y_j for each written slot, by slot and then by lane
 * @param ciphertexts Eph_l for each lane, and then Enc_jl by escrow slot and lane; none if no slot
 *     is in escrow. In a commit each is a {@link org.quorate.group.Half}
 */
public record Shares(List<Scalar> written, List<byte[]> ciphertexts) {
  static Shares read(BallotShape shape, int escrowSlots, ByteReader in) {
    return read(shape, escrowSlots, in, Point.BYTES);
  }

  static Shares read(BallotShape shape, int escrowSlots, ByteReader in, int pointBytes) {
    Parameters parameters = shape.parameters();
    int written = parameters.authorities() - escrowSlots - (parameters.threshold() - 1);
    return new Shares(
        FieldCodec.scalars(in, written * shape.lanes()),
        in.list(escrowSlots == 0 ? 0 : (1 + escrowSlots) * shape.lanes(), _ -> in.raw(pointBytes)));
  }

  ByteWriter write(ByteWriter out) {
    return out.raw(FieldCodec.encode(written)).raw(ciphertexts);
  }

  /** y_j, which is zero unless the slot is written. */
  public List<Scalar> masked(SlotRoles roles, int authority) {
    int lanes = written.size() / roles.written().size();
    int index = roles.written().indexOf(authority);
    return index < 0 ? Lanes.zeros(lanes) : Lanes.run(written, index, lanes);
  }
}
