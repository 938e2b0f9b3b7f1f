package org.quorate.protocol.definition;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.VerifyingKey;

/**
 * That members may vote on paper instead.
 *
 * @param key the paper officer's, which signs the counts of the paper ballots
 * @param minimum the fewest paper ballots of one weight whose counts are published
 * @param version of the rules for paper. From 2, members sign their envelopes, an amendment can
 *     cancel letters, and the authorities can appoint a deputy for the paper officer
 */
public record PaperVoting(VerifyingKey key, int minimum, int version) {
  public static final int VERSION = 2;

  public PaperVoting {
    Parameters.within(minimum, 1, Integer.MAX_VALUE, "the minimum of a group");
    Parameters.within(version, 1, VERSION, "the version of paper voting");
  }

  static PaperVoting read(ByteReader in) {
    return new PaperVoting(
        VerifyingKey.decode(in.bytes32()),
        in.u32(),
        in.remaining() == 0
            ? 1
            : Parameters.within(in.u8(), 2, VERSION, "the version of paper voting"));
  }

  void write(ByteWriter out) {
    out.raw(key.encode()).u32(minimum);
    if (version > 1) {
      out.u8(version);
    }
  }
}
