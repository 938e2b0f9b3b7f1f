package org.quorate.consensus;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * Asks for the blocks that lead from the one committed in round {@code after} to a wanted one.
 *
 * @param chunkBytes the answer ends at the first finalization after this many bytes
 */
public record Fetch(long after, BlockId wanted, int chunkBytes) implements Message {
  @Override
  public void write(ByteWriter out) {
    wanted.write(out.u64(after));
    out.u32(chunkBytes);
  }

  static Fetch read(ByteReader in) {
    return new Fetch(in.u64(), BlockId.read(in), in.u32());
  }
}
