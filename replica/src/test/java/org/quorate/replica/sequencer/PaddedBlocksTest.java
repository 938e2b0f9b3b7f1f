package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.consensus.Block;
import org.quorate.consensus.History;

/** A lying leader fills each of its blocks with a certificate that was ordered long ago. */
class PaddedBlocksTest {
  private static final int BLOCKS = 80;

  private final SimDisk disk = new SimDisk();

  private ChainStore open() {
    return new ChainStore(
        disk, "owner", 0, Stretch.Length.USUAL, new Ledger(LocalBoard.MANIFEST, LocalBoard.LIMITS));
  }

  private static byte[] padding() {
    Certificate old = FakeKeys.certify(new BatchHeader(1, 0, LocalBoard.ballots(0, 256)), 3);
    return Payload.encode(Collections.nCopies(Payload.ROOM / old.encodedBytes(), old));
  }

  private static void commit(ChainStore chain, byte[] payload) {
    for (int round = 1; round <= BLOCKS; round++) {
      chain.append(new History(List.of(new Block(round, chain.committed(), payload)), null));
    }
    chain.sync();
  }

  @Test
  void aSequencerKeepsLittleOfThem() {
    try (ChainStore chain = open()) {
      commit(chain, padding());
      chain.compactIfDue(chain.stretches().count());
    }
    long mib = disk.open("chain").size() >> 20;
    assertTrue(mib <= 17, "every start reads " + mib + " MiB of padding into memory");
    try (ChainStore chain = open()) {
      assertEquals(BLOCKS, chain.committed().round());
    }
  }

  @Test
  void blocksOfTheReleaseBeforeMakeTheStretchesThatTheyAlwaysDid() {
    byte[] payload = padding();
    payload[0] = 2;
    try (ChainStore chain = open()) {
      commit(chain, payload);
      assertEquals(0, chain.stretches().count());
      assertEquals(256, chain.batches(1, 257).getFirst().entries().size());
    }
  }
}
