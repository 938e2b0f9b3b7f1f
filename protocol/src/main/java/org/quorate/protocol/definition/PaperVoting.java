package org.quorate.protocol.definition;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.VerifyingKey;

/**
 * That members may vote on paper instead.
 *
 * @param key the paper officer's, which signs the counts of the paper ballots
 * @param minimum the fewest paper ballots of one weight whose counts are published
 */
public record PaperVoting(VerifyingKey key, int minimum) {
  public PaperVoting {
    Parameters.within(minimum, 1, Integer.MAX_VALUE, "the minimum of a group");
  }

  static PaperVoting read(ByteReader in) {
    return new PaperVoting(VerifyingKey.decode(in.bytes32()), in.u32());
  }

  void write(ByteWriter out) {
    out.raw(key.encode()).u32(minimum);
  }
}
