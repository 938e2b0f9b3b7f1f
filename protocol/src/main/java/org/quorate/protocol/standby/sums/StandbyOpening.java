package org.quorate.protocol.standby.sums;

import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.tally.Opening;

/**
 * An authority's sums of its masks over all ballots. A wrong one is signed evidence against it.
 *
 * @param closeSize the log's size just after the close entry
 * @param closeRoot the log's root at that size
 * @param masks M_j, one per lane
 * @param blinding W_j
 */
public record StandbyOpening(
    int authority, long closeSize, byte[] closeRoot, List<Scalar> masks, Scalar blinding)
    implements Opening {
  public StandbyOpening {
    Sizes.require(closeRoot, Sizes.HASH, "a tree's root");
    masks = List.copyOf(masks);
  }

  /** Reads an opening, and checks that the authority it names signed it for this election. */
  public static StandbyOpening decode(Manifest manifest, byte[] entry) {
    Parameters parameters = manifest.parameters();
    return Format.OPENING.read(
        entry,
        in -> {
          StandbyOpening opening =
              new StandbyOpening(
                  parameters.checkAuthority(in.u8()),
                  in.u64(),
                  in.bytes32(),
                  FieldCodec.scalars(in, parameters.lanes()),
                  FieldCodec.scalar(in));
          opening.readSignature(manifest, in);
          return opening;
        });
  }

  public static int maxBytes(Parameters parameters) {
    int heading = Sizes.HEADER + 1 + Long.BYTES + Sizes.HASH;
    return heading + (parameters.lanes() + 1) * Sizes.SCALAR + Sizes.SIGNATURE;
  }

  @Override
  public int part() {
    return 0;
  }

  @Override
  public boolean opensTheSameAs(Opening other) {
    return other instanceof StandbyOpening that
        && masks.equals(that.masks)
        && blinding.equals(that.blinding);
  }

  @Override
  public byte[] unsigned() {
    ByteWriter out = Format.OPENING.writer().u8(authority).u64(closeSize).raw(closeRoot);
    return out.raw(FieldCodec.encode(masks)).raw(blinding.encode()).bytes();
  }
}
