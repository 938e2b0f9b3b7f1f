package org.quorate.replica.sequencer;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.consensus.Digest;

/** An ack on its way from its signer's sequencer to a leader. */
public record BatchAck(Digest batch, Ack ack) {
  void write(ByteWriter out) {
    ack.write(out.raw(batch.bytes()));
  }

  static BatchAck read(ByteReader in) {
    return new BatchAck(Digest.of(in.bytes32()), Ack.read(in));
  }
}
