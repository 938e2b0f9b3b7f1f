package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.consensus.Block;
import org.quorate.consensus.Decoder;
import org.quorate.consensus.Encoder;

/** A block's payload: a list of whole certificates, or no bytes at all for none. */
public final class Payload {
  /** The room for certificates in one block, in bytes. */
  static final int ROOM = Block.MAX_PAYLOAD_BYTES - Integer.BYTES;

  private Payload() {}

  public static byte[] encode(List<Certificate> certificates) {
    return certificates.isEmpty()
        ? new byte[0]
        : new Encoder().list(certificates, Certificate::write).toBytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static List<Certificate> decode(byte[] payload) {
    return payload.length == 0
        ? List.of()
        : Decoder.whole(payload, in -> in.list(Integer.MAX_VALUE, Certificate::read));
  }
}
