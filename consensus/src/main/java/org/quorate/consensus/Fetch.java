package org.quorate.consensus;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/** Asks for the blocks that lead from the one committed in round {@code after} to a wanted one. */
public record Fetch(long after, BlockId wanted) implements Message {
  @Override
  public void write(ByteWriter out) {
    wanted.write(out.u64(after));
  }

  static Fetch read(ByteReader in) {
    return new Fetch(in.u64(), BlockId.read(in));
  }
}
