package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.masking.SealReply;

/**
 * The sealer's reply in step 4.
 *
 * @param tau tau'
 * @param delta coefficients 1 to t - 1 of the sharing of zero. There is no room for a constant,
 *     which would change her answers.
 */
public record StandbySealReply(
    Responses responses, Scalar u, Scalar tau, List<Scalar> delta, byte[] seal)
    implements SealReply {
  public static StandbySealReply decode(Parameters parameters, byte[] bytes) {
    return Format.SEAL_REPLY.read(
        bytes,
        in ->
            new StandbySealReply(
                Responses.read(parameters.allPapers(), in),
                FieldCodec.scalar(in),
                FieldCodec.scalar(in),
                FieldCodec.scalars(in, Sharing.coefficients(parameters)),
                FieldCodec.signature(in)));
  }

  @Override
  public byte[] encode() {
    ByteWriter out = responses.write(Format.SEAL_REPLY.writer());
    return out.raw(u.encode()).raw(tau.encode()).raw(FieldCodec.encode(delta)).raw(seal).bytes();
  }
}
