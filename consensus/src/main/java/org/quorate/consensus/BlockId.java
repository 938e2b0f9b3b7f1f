package org.quorate.consensus;

/** Names a block. With the zero digest it names a round's dummy block. */
public record BlockId(long round, Digest digest) {
  /** The parent of the first block. */
  public static final BlockId GENESIS = dummy(0);

  /** Rounds stay far below this, which keeps sums of them from overflowing. */
  public static final long MAX_ROUND = 1L << 62;

  public BlockId {
    Decoder.require(round >= 0 && round <= MAX_ROUND, "the round is out of range");
  }

  public static BlockId dummy(long round) {
    return new BlockId(round, Digest.ZERO);
  }

  void write(Encoder out) {
    out.u64(round).digest(digest);
  }

  static BlockId read(Decoder in) {
    return new BlockId(in.u64(), in.digest());
  }
}
