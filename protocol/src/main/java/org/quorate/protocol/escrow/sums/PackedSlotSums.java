package org.quorate.protocol.escrow.sums;

import java.util.List;
import java.util.stream.Stream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.FieldCodec;

/**
 * {@link SlotSums} as they are kept, in little more memory than their encoding. There is one for
 * each authority in each of up to thousands of bands.
 *
 * @param escrow the sums of Eph, and then those of Enc_j
 */
record PackedSlotSums(Point commitment, byte[] posted, PackedPoints escrow) {
  static PackedSlotSums of(SlotSums sums) {
    return new PackedSlotSums(
        sums.commitment(),
        FieldCodec.encode(sums.posted()),
        new PackedPoints(Stream.concat(sums.eph().stream(), sums.enc().stream()).toList()));
  }

  SlotSums unpack() {
    List<Point> both = escrow.unpack();
    int half = both.size() / 2;
    return new SlotSums(commitment, scalars(), both.subList(0, half), both.subList(half, 2 * half));
  }

  PackedSlotSums plus(PackedSlotSums other) {
    return new PackedSlotSums(
        commitment.add(other.commitment),
        FieldCodec.encode(Sharing.plus(scalars(), other.scalars())),
        escrow.plus(other.escrow));
  }

  static PackedSlotSums read(ByteReader in, int lanes) {
    return new PackedSlotSums(
        Points.read(in, 1).getFirst(),
        FieldCodec.encode(FieldCodec.scalars(in, lanes)),
        new PackedPoints(Points.read(in, in.flag() ? 2 * lanes : 0)));
  }

  void write(ByteWriter out) {
    escrow.write(out.raw(commitment.encode()).raw(posted).flag(escrow.size() > 0));
  }

  private List<Scalar> scalars() {
    return ByteReader.whole(posted, in -> FieldCodec.scalars(in, posted.length / Scalar.BYTES));
  }
}
