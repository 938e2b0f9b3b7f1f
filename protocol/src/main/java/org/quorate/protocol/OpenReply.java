package org.quorate.protocol;

import java.util.List;

/**
 * The sealer's reply in step 1.
 *
 * @param session E
 * @param blinders B_q, one per bit
 */
public record OpenReply(byte[] session, List<byte[]> blinders) {
  public static OpenReply decode(Parameters parameters, byte[] bytes) {
    return Reader.whole(
        Format.OPEN_REPLY,
        bytes,
        in -> new OpenReply(in.bytes32(), in.list(parameters.layout().bits(), Reader::bytes32)));
  }

  public byte[] encode() {
    return Writer.of(Format.OPEN_REPLY).raw(session).raw(blinders).bytes();
  }
}
