package org.quorate.replica.sequencer;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * How far a sequencer has come, in its own word, as a restore asks it.
 *
 * @param committed the head of its durable log
 * @param restoredRound the round of the latest restore that this log has been through, or 0
 */
public record SequencerStanding(TreeHead committed, long round, long restoredRound, boolean ready) {
  private static final int VERSION = 1;

  public byte[] encode() {
    ByteWriter out =
        new ByteWriter().u8(VERSION).u64(committed.size()).raw(committed.root().bytes());
    return out.u64(round).u64(restoredRound).flag(ready).bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static SequencerStanding decode(byte[] bytes) {
    return ByteReader.whole(
        bytes,
        in -> {
          in.version(VERSION);
          return new SequencerStanding(
              new TreeHead(in.u64(), Hash.of(in.bytes32())), in.u64(), in.u64(), in.flag());
        });
  }
}
