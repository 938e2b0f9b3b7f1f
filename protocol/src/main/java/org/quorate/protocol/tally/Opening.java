package org.quorate.protocol.tally;

import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * An authority's sums of its masks over all ballots. A wrong one is signed evidence against it.
 *
 * @param closeSize the log's size just after the close entry
 * @param closeRoot the log's root at that size
 * @param masks M_j, one per lane
 * @param blinding W_j
 */
public record Opening(
    int authority, long closeSize, byte[] closeRoot, List<Scalar> masks, Scalar blinding) {
  public Opening {
    Sizes.require(closeRoot, Sizes.HASH, "a tree's root");
    masks = List.copyOf(masks);
  }

  /** Reads an opening, and checks that the authority it names signed it for this election. */
  public static Opening decode(Manifest manifest, byte[] entry) {
    Parameters parameters = manifest.parameters();
    return Format.OPENING.read(
        entry,
        in -> {
          Opening opening =
              new Opening(
                  parameters.checkAuthority(in.u8()),
                  in.u64(),
                  in.bytes32(),
                  FieldCodec.scalars(in, parameters.lanes()),
                  FieldCodec.scalar(in));
          byte[] statement = manifest.statement(opening.unsigned().bytes());
          if (!manifest
              .signingKey(opening.authority)
              .verifies(Label.OPENING.text(), statement, FieldCodec.signature(in))) {
            throw new IllegalArgumentException(
                "the opening is not signed by authority " + opening.authority);
          }
          return opening;
        });
  }

  /** Returns the log entry. Each call gives another signature, so keep the bytes to post again. */
  public byte[] sign(Manifest manifest, AuthoritySigner signer) {
    ByteWriter out = unsigned();
    byte[] statement = manifest.statement(out.bytes());
    return out.raw(signer.sign(Label.OPENING, statement)).bytes();
  }

  private ByteWriter unsigned() {
    ByteWriter out = Format.OPENING.writer().u8(authority).u64(closeSize).raw(closeRoot);
    return out.raw(FieldCodec.encode(masks)).raw(blinding.encode());
  }
}
