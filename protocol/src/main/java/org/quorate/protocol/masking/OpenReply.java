package org.quorate.protocol.masking;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.encoding.Format;

/**
 * The sealer's reply in step 1.
 *
 * @param session E
 * @param blinders B_q, one per bit
 * @param seedHashes h_j of the {@link HiddenSeeds}, one per authority
 */
public record OpenReply(byte[] session, List<byte[]> blinders, List<byte[]> seedHashes) {
  public static OpenReply decode(BallotShape shape, byte[] bytes) {
    return Format.OPEN_REPLY.read(
        bytes,
        in ->
            new OpenReply(
                in.bytes32(),
                in.list(shape.layout().bits(), ByteReader::bytes32),
                in.list(shape.parameters().authorities(), ByteReader::bytes32)));
  }

  public byte[] encode() {
    return Format.OPEN_REPLY.writer().raw(session).raw(blinders).raw(seedHashes).bytes();
  }
}
