package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Digest;
import org.quorate.tlog.Frontier;

/**
 * What a run of committed blocks added to the log, without their signatures. A stretch ends with
 * the first block that brings it to {@link #ENTRIES} entries, {@link #BLOCKS} blocks or {@link
 * #PAYLOAD_BYTES}, so every honest replica makes the same ones, byte for byte.
 *
 * @param number its place among the stretches, from 0
 * @param last its last block
 * @param tree the log's tree after it
 */
record Stretch(int number, BlockId last, Frontier tree, List<Feed.Batch> batches) {
  static final int ENTRIES = 1024;
  static final int BLOCKS = 1024;

  /** The blocks of two stretches stay in memory, and a lying leader may fill each of its own. */
  static final int PAYLOAD_BYTES = 8 << 20;

  /** Where a stretch ends. It is part of the protocol: only the simulator makes them shorter. */
  record Length(int entries, int blocks) {
    static final Length USUAL = new Length(ENTRIES, BLOCKS);
  }

  private static final int VERSION = 1;

  long end() {
    return tree.size();
  }

  long start() {
    return end() - batches.stream().mapToLong(batch -> batch.entries().size()).sum();
  }

  byte[] encode() {
    ByteWriter out =
        new ByteWriter().u8(VERSION).u32(number).u64(last.round()).raw(last.digest().bytes());
    return out.countedBytes(tree.encode()).countedList(batches, Feed.Batch::write).bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  static Stretch decode(byte[] bytes) {
    return ByteReader.whole(
        bytes,
        in -> {
          in.version(VERSION);
          return new Stretch(
              in.u32(),
              new BlockId(in.u64(), Digest.of(in.bytes32())),
              Frontier.decode(in.countedBytes(Short.MAX_VALUE)),
              in.countedList(Integer.MAX_VALUE, Feed.Batch::read));
        });
  }

  /** Reads no further than the number. */
  static int numberOf(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    in.version(VERSION);
    return in.u32();
  }
}
