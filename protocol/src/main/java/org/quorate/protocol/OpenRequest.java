package org.quorate.protocol;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * What a voter says in step 1.
 *
 * @param stamp larger than in any earlier open of hers, so that a late one displaces none
 * @param pass this sealer's pass for the grace period, or {@link MaskNote#NO_PASS}
 */
public record OpenRequest(long stamp, byte[] pass, MaskOrder order) {
  /** Reads the content of a request whose step is open. */
  public static OpenRequest of(Parameters parameters, CastingRequest request) {
    int sealer = request.recipient();
    MaskOrder order =
        ByteReader.whole(
            "open", request.body(), in -> MaskOrder.read(parameters, in, sealer, sealer));
    return ByteReader.whole(
        "open",
        request.session(),
        in -> new OpenRequest(in.u64(), in.raw(MaskNote.PASS_BYTES), order));
  }

  /** The request for the sealer's own mask alone, unwrapped. */
  public static OpenRequest plain(long stamp, int sealer) {
    return new OpenRequest(stamp, MaskNote.NO_PASS, MaskOrder.plain(sealer));
  }

  MemberMessage.Draft draft(MemberKey key, int sealer) {
    byte[] field = new ByteWriter().u64(stamp).raw(pass).bytes();
    byte[] body = order.write(new ByteWriter()).bytes();
    return CastingRequest.draft(key, CastingRequest.Step.OPEN, sealer, field, body);
  }
}
