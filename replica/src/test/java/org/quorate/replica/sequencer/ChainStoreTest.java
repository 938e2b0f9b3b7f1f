package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.base.Disk;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.History;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.Vote;
import org.quorate.protocol.entries.LogRule;

class ChainStoreTest {
  private static final int COMPACT_BYTES = 32 << 10;

  private final List<History> commits = new ArrayList<>();
  private final List<Item> items = new ArrayList<>();

  /** Commits of one to three blocks, with batches of uneven size and some repeated members. */
  ChainStoreTest() {
    Random random = new Random(1);
    BlockId parent = BlockId.GENESIS;
    while (items.size() < 5 * Stretch.ENTRIES) {
      List<Block> blocks = new ArrayList<>();
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        int from = Math.max(0, items.size() - random.nextInt(3));
        int to = items.size() + 1 + random.nextInt(30);
        items.addAll(LocalBoard.ballots(items.size(), to));
        var header = new BatchHeader(1, 0, LocalBoard.ballots(from, to));
        byte[] payload = Payload.encode(List.of(FakeKeys.certify(header, 3)));
        blocks.add(new Block(parent.round() + 1 + random.nextInt(2), parent, payload));
        parent = blocks.getLast().id();
      }
      commits.add(
          new History(blocks, new QuorumCertificate(Vote.Kind.FINALIZE, parent, List.of())));
    }
  }

  private static ChainStore open(Disk disk, long compactBytes) {
    return new ChainStore(
        disk,
        "owner",
        compactBytes,
        Stretch.Length.USUAL,
        new Ledger(LocalBoard.MANIFEST, LocalBoard.LIMITS));
  }

  @Test
  void onlyBlocksOfEarlierReleasesRevokePastTheLimit() {
    var oneRevocation = new LogRule.Limits(10, 0, 0, Instant.EPOCH);
    SimDisk disk = new SimDisk();
    for (int run = 0; run < 2; run++) {
      Ledger ledger = new Ledger(LocalBoard.MANIFEST, oneRevocation);
      try (ChainStore chain =
          new ChainStore(disk, "owner", Long.MAX_VALUE, Stretch.Length.USUAL, ledger)) {
        for (int member = 0; run == 0 && member < 4; member++) {
          Item item = new Item(Item.Kind.AMENDMENT, member + 1, new byte[32]);
          byte[] payload =
              Payload.encode(List.of(FakeKeys.certify(new BatchHeader(1, 0, List.of(item)), 3)));
          Block block =
              new Block(
                  member + 1,
                  chain.committed(),
                  member < 2 ? LocalBoard.firstVersion(payload) : payload);
          chain.append(new History(List.of(block), null));
        }
        assertEquals(3, ledger.size());
      }
    }
  }

  private ChainStore filled(Disk disk, long compactBytes) {
    ChainStore chain = open(disk, compactBytes);
    for (History commit : commits) {
      chain.append(commit);
      chain.sync();
      chain.compactIfDue(chain.stretches().count());
    }
    return chain;
  }

  private static List<Item> read(ChainStore chain, long from, long to) {
    return chain.batches(from, to).stream()
        .flatMap(batch -> batch.entries().stream())
        .map(Feed.Entry::item)
        .toList();
  }

  private void assertHoldsAll(ChainStore chain) {
    assertEquals(commits.getLast().blocks().getLast().id(), chain.committed());
    assertEquals(items, read(chain, 1, items.size() + 1));
  }

  private static void flip(SimDisk disk, String name, double where) {
    Disk.File file = disk.open(name);
    byte[] bytes = file.read(0, (int) file.size());
    bytes[(int) (bytes.length * where)] ^= 1;
    file.truncate(0);
    file.append(bytes);
  }

  @Test
  void anyRangeReadsTheSameAfterOldBlocksAreDropped() {
    SimDisk whole = new SimDisk();
    SimDisk compacted = new SimDisk();
    filled(whole, Long.MAX_VALUE).close();
    filled(compacted, COMPACT_BYTES).close();
    assertTrue(compacted.open("chain").size() < whole.open("chain").size());

    ChainStore chain = open(compacted, COMPACT_BYTES);
    assertHoldsAll(chain);
    Random random = new Random(2);
    for (int i = 0; i < 200; i++) {
      int from = random.nextInt(items.size());
      int to = random.nextInt(from, items.size()) + 1;
      assertEquals(items.subList(from, to), read(chain, from + 1, to + 1));
    }
    assertFalse(chain.after(0).hasNext(), "a peer that far behind needs stretches");
  }

  @Test
  void stretchesDoNotDependOnHowBlocksWereGroupedIntoCommits() {
    ChainStore grouped = filled(new SimDisk(), COMPACT_BYTES);
    ChainStore single = open(new SimDisk(), COMPACT_BYTES);
    commits.forEach(c -> c.blocks().forEach(b -> single.append(new History(List.of(b), null))));
    for (int number = 0; number < 4; number++) {
      assertArrayEquals(grouped.stretches().read(number), single.stretches().read(number));
      assertNotNull(single.stretches().read(number));
    }
  }

  @Test
  void whatFollowsADamagedStretchWaitsForOneGoodCopy() {
    SimDisk disk = new SimDisk();
    ChainStore peer = filled(new SimDisk(), COMPACT_BYTES);
    filled(disk, COMPACT_BYTES).close();
    flip(disk, StretchFile.NAME, 0.1);

    for (int restart = 0; restart < 2; restart++) {
      ChainStore chain = open(disk, COMPACT_BYTES);
      chain.compactIfDue(chain.stretches().count());
      assertEquals(BlockId.GENESIS, chain.committed());
      assertEquals(commits.getLast().finalization().subject(), chain.highestStored().subject());
    }
    ChainStore chain = open(disk, COMPACT_BYTES);
    chain.stretches().add(peer.stretches().read(0));
    assertTrue(chain.advance());
    assertHoldsAll(chain);
    chain.sync();
    assertHoldsAll(open(disk, COMPACT_BYTES));
  }

  @Test
  void aStretchDamagedWhileRunningIsNeverServedAndIsReplaced() {
    SimDisk disk = new SimDisk();
    ChainStore chain = filled(disk, COMPACT_BYTES);
    byte[] good = chain.stretches().read(0);
    flip(disk, StretchFile.NAME, 0.1);

    assertEquals(List.of(), read(chain, 1, 10));
    assertEquals(List.of(0), chain.stretches().lost());
    assertEquals(StretchFile.digestOf(good), chain.stretches().digest(0));
    chain.stretches().add(good);
    assertHoldsAll(chain);
  }

  @Test
  void aScrubbedChainIsWrittenAgainFromMemory() {
    SimDisk disk = new SimDisk();
    ChainStore chain = filled(disk, Long.MAX_VALUE);
    flip(disk, "chain", 0.999);
    chain.scrub();
    chain.compactIfDue(chain.stretches().count());
    assertHoldsAll(open(disk, COMPACT_BYTES));
  }

  @Test
  void aStretchThatContradictsTheLogIsRefused() {
    ChainStore chain = open(new SimDisk(), COMPACT_BYTES);
    var other = new BatchHeader(1, 0, LocalBoard.ballots(7, 8));
    var block = new Block(1, BlockId.GENESIS, Payload.encode(List.of(FakeKeys.certify(other, 3))));
    chain.append(new History(List.of(block), null));
    chain.stretches().add(filled(new SimDisk(), COMPACT_BYTES).stretches().read(0));
    assertThrows(IllegalStateException.class, chain::advance);
  }

  /** With no seal, a peer that lags believes only their blocks from this replica alone. */
  @Test
  void blocksOutlastARestartUntilTheirStretchIsSealed() {
    SimDisk disk = new SimDisk();
    try (ChainStore chain = open(disk, 0)) {
      commits.forEach(chain::append);
      chain.sync();
      chain.compactIfDue(1);
    }
    try (ChainStore again = open(disk, 0)) {
      assertFalse(again.after(0).hasNext(), "the file was not rewritten");
      assertTrue(again.after(Stretch.decode(again.stretches().read(0)).last().round()).hasNext());
    }
  }

  /** Alone with such a stretch, it could show nobody that its last block is committed. */
  @Test
  void noStretchOutlivesTheCommitThatEndedIt() {
    SimDisk disk = new SimDisk();
    ChainStore chain = open(disk, Long.MAX_VALUE);
    for (int next = 0; chain.stretches().count() == 0; next++) {
      chain.append(commits.get(next));
    }
    chain.stretches().sync();
    disk.losePower(new Random(1));
    try (ChainStore again = open(disk, Long.MAX_VALUE)) {
      assertEquals(chain.lastCommit(), again.lastCommit());
    }
  }
}
