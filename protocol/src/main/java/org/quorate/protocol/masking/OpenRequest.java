package org.quorate.protocol.masking;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.line.Ticket;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;

/**
 * What a voter says in step 1.
 *
 * @param stamp larger than in any earlier open of hers, so that a late one displaces none
 * @param order she goes without every authority that it does not want
 */
public record OpenRequest(long stamp, MaskOrder order, @Nullable Ticket ticket) {
  /** Fills the field that later steps use for the session id. */
  private static final byte[] PADDING = new byte[Sizes.POINT - Long.BYTES];

  /** Reads the content of a request whose step is open. */
  public static OpenRequest of(Parameters parameters, CastingRequest request) {
    ByteReader field = new ByteReader("open", request.session());
    long stamp = field.u64();
    if (!Arrays.equals(field.raw(PADDING.length), PADDING)) {
      throw field.malformed("its stamp is not followed by zeros");
    }
    return ByteReader.whole(
        "open",
        request.body(),
        in ->
            new OpenRequest(
                stamp,
                MaskOrder.read(parameters, in, request.recipient()),
                in.flag() ? Ticket.read(parameters, in) : null));
  }

  static int maxBytes(Parameters parameters) {
    return MaskOrder.maxBytes(parameters) + 1 + Ticket.BYTES;
  }

  public MemberMessage.Draft draft(MemberKey key, int sealer) {
    byte[] field = new ByteWriter().u64(stamp).raw(PADDING).bytes();
    ByteWriter body = order.write(new ByteWriter()).flag(ticket != null);
    byte[] bytes = (ticket == null ? body : ticket.write(body)).bytes();
    return CastingRequest.draft(key, CastingRequest.Step.OPEN, sealer, field, bytes);
  }
}
