package org.quorate.protocol.masking;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.Parameters;

/** What a voter says in step 2. */
public record MaskRequest(int sealer, MaskOrder order) {
  /** Reads the content of a request whose step is mask. */
  public static MaskRequest of(Parameters parameters, CastingRequest request) {
    return ByteReader.whole(
        "mask request",
        request.body(),
        in -> {
          int sealer = parameters.checkAuthority(in.u8());
          return new MaskRequest(sealer, MaskOrder.read(parameters, in, request.recipient()));
        });
  }

  /** The job that this request gives each authority that it wants. */
  public MaskJob job(CastingRequest request) {
    return new MaskJob(request.member(), sealer, request.session(), order.key());
  }

  public byte[] encode() {
    return order.write(new ByteWriter().u8(sealer)).bytes();
  }
}
