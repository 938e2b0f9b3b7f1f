package org.quorate.consensus;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;

/** Names a block. With the zero digest it names a round's dummy block. */
public record BlockId(long round, Digest digest) {
  /** The parent of the first block. */
  public static final BlockId GENESIS = dummy(0);

  /** Rounds stay far below this, which keeps sums of them from overflowing. */
  public static final long MAX_ROUND = 1L << 62;

  public BlockId {
    Require.that(round >= 0 && round <= MAX_ROUND, "the round is out of range");
  }

  public static BlockId dummy(long round) {
    return new BlockId(round, Digest.ZERO);
  }

  void write(ByteWriter out) {
    out.u64(round).raw(digest.bytes());
  }

  static BlockId read(ByteReader in) {
    return new BlockId(in.u64(), Digest.of(in.bytes32()));
  }
}
