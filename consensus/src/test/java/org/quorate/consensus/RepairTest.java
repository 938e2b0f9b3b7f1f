package org.quorate.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.consensus.Vote.Kind;

/** What replica 4 says a second time, which the traces leave out. */
class RepairTest {
  private final Script script = new Script();

  private void play(String... lines) {
    Stream.of(lines).forEach(script::play);
  }

  private long timesSent(int peer, Class<? extends Message> type) {
    return script.sent.stream()
        .filter(one -> one.to() == peer && type.isInstance(one.message()))
        .count();
  }

  @Test
  void aLeaderRepeatsItsBlockToThoseWhoHaveNotVoted() {
    play("start 4", "1,2,3 report round 1", "1 shows nullify 1", "1 shows nullify 2");
    play("1 shows nullify 3", "work A", "1 notarize A", "wait 390");
    assertEquals(1, timesSent(1, Block.class));
    assertEquals(2, timesSent(2, Block.class));
  }

  /** The disk may be a backup, from before a vote to nullify that round. */
  @Test
  void aVoteToFinalizeFromBeforeTheStartIsNotRepeated() {
    Block block = new Block(1, BlockId.GENESIS, new byte[1]);
    script.journal.addAll(
        List.of(
            block,
            new QuorumCertificate(Kind.NOTARIZE, block.id(), List.of()),
            Vote.sign(Kind.FINALIZE, block.id(), script)));
    play("start 4", "1,2,3 report round 2", "wait 1000");
    assertTrue(timesSent(1, QuorumCertificate.class) > 1);
    assertEquals(0, timesSent(1, Vote.class));
  }

  @Test
  void aSnapshotKeepsAVoteOfARoundThatTheReplicaHasNotReachedAgain() {
    Vote ahead = Vote.sign(Kind.NULLIFY, BlockId.dummy(5), script);
    BlockTree tree = new BlockTree(new Membership(4), null);
    assertEquals(0, tree.restore(4, List.of(ahead)));
    assertEquals(List.of(ahead), tree.snapshot(4));
  }
}
