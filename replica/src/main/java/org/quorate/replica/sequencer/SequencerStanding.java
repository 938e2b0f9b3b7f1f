package org.quorate.replica.sequencer;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * How far a sequencer has come, in its own word, as a restore asks it.
 *
 * @param committed the head of its durable log
 * @param witnessed a head that a witness has shown it, or else the same
 * @param restoredRound the round of the latest restore that this log has been through, or 0
 */
public record SequencerStanding(
    TreeHead committed, TreeHead witnessed, long round, long restoredRound, boolean ready) {
  private static final int VERSION = 2;

  public byte[] encode() {
    ByteWriter out =
        new ByteWriter().u8(VERSION).u64(committed.size()).raw(committed.root().bytes());
    out.u64(witnessed.size()).raw(witnessed.root().bytes());
    return out.u64(round).u64(restoredRound).flag(ready).bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static SequencerStanding decode(byte[] bytes) {
    return ByteReader.whole(
        bytes,
        in -> {
          in.version(VERSION);
          return new SequencerStanding(head(in), head(in), in.u64(), in.u64(), in.flag());
        });
  }

  private static TreeHead head(ByteReader in) {
    return new TreeHead(in.u64(), Hash.of(in.bytes32()));
  }
}
