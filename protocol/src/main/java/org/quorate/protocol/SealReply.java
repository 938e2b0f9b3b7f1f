package org.quorate.protocol;

import java.util.List;
import org.quorate.group.Scalar;

/**
 * The sealer's reply in step 4.
 *
 * @param tau tau'
 * @param delta coefficients 1 to t - 1 of the sharing of zero. There is no room for a constant,
 *     which would change her answers.
 */
public record SealReply(
    Responses responses, Scalar u, Scalar tau, List<Scalar> delta, byte[] seal) {
  public static SealReply decode(Parameters parameters, byte[] bytes) {
    return Reader.whole(
        Format.SEAL_REPLY,
        bytes,
        in ->
            new SealReply(
                Responses.read(parameters, in),
                in.scalar(),
                in.scalar(),
                in.scalars(Sharing.coefficients(parameters)),
                in.signature()));
  }

  public byte[] encode() {
    Writer out = responses.write(Writer.of(Format.SEAL_REPLY));
    return out.scalar(u).scalar(tau).scalars(delta).raw(seal).bytes();
  }
}
