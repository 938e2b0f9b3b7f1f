package org.quorate.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * Consecutive blocks of one chain, oldest first. The last is vouched for by the finalization or, in
 * the answer to a {@link Fetch}, by being the wanted block. Hashes vouch for the others.
 */
public record History(List<Block> blocks, @Nullable QuorumCertificate finalization)
    implements Message {
  public History {
    blocks = List.copyOf(blocks);
  }

  @Override
  public void write(ByteWriter out) {
    out.countedList(blocks, Block::write).flag(finalization != null);
    if (finalization != null) {
      finalization.write(out);
    }
  }

  /** Reads what {@link #write} wrote, or throws {@link IllegalArgumentException}. */
  public static History read(ByteReader in) {
    List<Block> blocks = in.countedList(Integer.MAX_VALUE, Block::read);
    return new History(blocks, in.flag() ? QuorumCertificate.read(in) : null);
  }
}
