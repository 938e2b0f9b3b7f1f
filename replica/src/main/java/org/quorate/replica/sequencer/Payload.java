package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.consensus.Block;

/** A block's payload: a list of whole certificates, or no bytes at all for none. */
public final class Payload {
  /** The room for certificates in one block, in bytes. */
  static final int ROOM = Block.MAX_PAYLOAD_BYTES - Integer.BYTES;

  private Payload() {}

  public static byte[] encode(List<Certificate> certificates) {
    return certificates.isEmpty()
        ? new byte[0]
        : new ByteWriter().countedList(certificates, Certificate::write).bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static List<Certificate> decode(byte[] payload) {
    return payload.length == 0
        ? List.of()
        : ByteReader.whole(payload, in -> in.countedList(Integer.MAX_VALUE, Certificate::read));
  }
}
