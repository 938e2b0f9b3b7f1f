package org.quorate.consensus;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;

/** A leader's proposal for one round. Consensus never looks inside the payload. */
public final class Block implements Message {
  /** The largest payload, in bytes: at 15 rounds a second it carries twice the highest load. */
  public static final int MAX_PAYLOAD_BYTES = 512 << 10;

  private static final int OVERHEAD_BYTES = 52;

  public static final int MAX_BYTES = OVERHEAD_BYTES + MAX_PAYLOAD_BYTES;

  private final long round;
  private final BlockId parent;
  private final byte[] payload;
  private @Nullable BlockId id;

  /** Takes the payload without copying it. */
  public Block(long round, BlockId parent, byte[] payload) {
    Require.that(
        round > parent.round() && round <= BlockId.MAX_ROUND, "a block must follow its parent");
    Require.that(payload.length <= MAX_PAYLOAD_BYTES, "the payload is too large");
    this.round = round;
    this.parent = parent;
    this.payload = payload;
  }

  public long round() {
    return round;
  }

  public BlockId parent() {
    return parent;
  }

  /** Returns the payload, which the caller must not change. */
  public byte[] payload() {
    return payload;
  }

  /** Hashes the block on first use, so replaying and serving history hash nothing. */
  public BlockId id() {
    if (id == null) {
      ByteWriter out = new ByteWriter();
      write(out);
      id = new BlockId(round, digestOf(out.bytes()));
    }
    return id;
  }

  public static Digest digestOf(byte[] encoded) {
    return Digest.hash("quorate/block/1", encoded);
  }

  /** The length that an encoded block claims, from its first bytes. */
  public static int lengthAt(ByteBuffer start) {
    return OVERHEAD_BYTES + start.getInt(OVERHEAD_BYTES - Integer.BYTES);
  }

  public int encodedBytes() {
    return OVERHEAD_BYTES + payload.length;
  }

  @Override
  public void write(ByteWriter out) {
    parent.write(out.u64(round));
    out.countedBytes(payload);
  }

  public static Block read(ByteReader in) {
    return new Block(in.u64(), BlockId.read(in), in.countedBytes(MAX_PAYLOAD_BYTES));
  }

  @Override
  public String toString() {
    return "Block[round="
        + round
        + ", parent="
        + parent.round()
        + ", bytes="
        + payload.length
        + "]";
  }
}
