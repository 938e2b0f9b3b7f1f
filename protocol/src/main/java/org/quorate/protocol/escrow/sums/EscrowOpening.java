package org.quorate.protocol.escrow.sums;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.tally.Opening;

/**
 * An authority's share of each total of one part, as a point, and the proof that it is right.
 *
 * @param packed Open_jl, for each cell of the part
 */
public record EscrowOpening(
    int authority, long closeSize, byte[] closeRoot, int part, PackedPoints packed, Responses proof)
    implements Opening {
  /** With a scalar for each of the election's lanes, this many still fit in a log entry. */
  static final int MAX_CELLS = 1024;

  /**
   * The proof's challenge and responses.
   *
   * @param zm one for each of the election's lanes
   */
  public record Responses(Scalar eo, List<Scalar> zm, Scalar zr, Scalar zx) {
    public Responses {
      zm = List.copyOf(zm);
    }
  }

  public EscrowOpening {
    Sizes.require(closeRoot, Sizes.HASH, "a tree's root");
  }

  public EscrowOpening(
      int authority,
      long closeSize,
      byte[] closeRoot,
      int part,
      List<Point> open,
      Responses proof) {
    this(authority, closeSize, closeRoot, part, new PackedPoints(open), proof);
  }

  /** Decodes the points anew at each call. */
  public List<Point> open() {
    return packed.unpack();
  }

  /** Reads an opening, and checks that the authority it names signed it for this election. */
  public static EscrowOpening decode(Manifest manifest, byte[] entry) {
    Parameters parameters = manifest.parameters();
    return Format.ESCROW_OPENING.read(
        entry,
        in -> {
          EscrowOpening opening =
              new EscrowOpening(
                  parameters.checkAuthority(in.u8()),
                  in.u64(),
                  in.bytes32(),
                  Parameters.within(in.u16(), 0, mostParts(parameters) - 1, "an opening's part"),
                  Points.read(in, Parameters.within(in.u16(), 1, MAX_CELLS, "an opening's cells")),
                  readProof(parameters, in));
          opening.readSignature(manifest, in);
          return opening;
        });
  }

  /** The size of the largest right opening. */
  public static int maxBytes(Parameters parameters) {
    return bytesBesideCells(parameters) + Math.min(MAX_CELLS, mostCells(parameters)) * Sizes.POINT;
  }

  /** The most that one authority's right openings take together. */
  static long maxBytesOfAllParts(Parameters parameters) {
    return (long) mostParts(parameters) * bytesBesideCells(parameters)
        + (long) mostCells(parameters) * Sizes.POINT;
  }

  private static int bytesBesideCells(Parameters parameters) {
    int heading = Sizes.HEADER + 1 + Long.BYTES + Sizes.HASH + 2 * Short.BYTES;
    return heading + (parameters.lanes() + 3) * Sizes.SCALAR + Sizes.SIGNATURE;
  }

  /** Any two parts in a row have more cells than fit in one. */
  static int mostParts(Parameters parameters) {
    return Math.min(parameters.shapes().size(), 2 * Math.ceilDiv(mostCells(parameters), MAX_CELLS));
  }

  private static int mostCells(Parameters parameters) {
    return parameters.shapes().stream().mapToInt(BallotShape::lanes).sum();
  }

  private static Responses readProof(Parameters parameters, ByteReader in) {
    return new Responses(
        FieldCodec.scalar(in),
        FieldCodec.scalars(in, parameters.lanes()),
        FieldCodec.scalar(in),
        FieldCodec.scalar(in));
  }

  @Override
  public boolean opensTheSameAs(Opening other) {
    return other instanceof EscrowOpening that && part == that.part && packed.equals(that.packed);
  }

  @Override
  public byte[] unsigned() {
    ByteWriter out = Format.ESCROW_OPENING.writer().u8(authority).u64(closeSize).raw(closeRoot);
    packed.write(out.u16(part).u16(packed.size())).raw(proof.eo.encode());
    return out.raw(FieldCodec.encode(proof.zm))
        .raw(proof.zr.encode())
        .raw(proof.zx.encode())
        .bytes();
  }
}
