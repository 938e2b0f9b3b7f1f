package org.quorate.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.quorate.election.Parallel;
import org.quorate.election.Progress;
import org.quorate.group.Group;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Tile;

/**
 * Makes a record for timing the audit without running a cluster. {@code main FOLDER MEMBERS} writes
 * {@code FOLDER/record}, in which every member has cast a ballot and the log is still open.
 */
public final class LargeRecord {
  private LargeRecord() {}

  public static void main(String[] args) throws IOException {
    Group.warmUp();
    Path record = Path.of(args[0], "record");
    int size = Integer.parseInt(args[1]) + 1;
    TestElection test = new TestElection(Path.of(args[0], "secrets"), size - 1);
    Hash[] leaves = new Hash[size];
    try (Progress.Task task = Progress.to(System.err).start("Casting", size)) {
      Parallel.forEachChunk(
          size,
          Tile.WIDTH,
          (from, to) -> {
            List<byte[]> ballots = test.ballots(Math.max(from - 1, 0), to - 1);
            List<byte[]> entries = from == 0 ? test.openLog(ballots) : ballots;
            Tile tile = Tile.at(Tile.ENTRIES, from / Tile.WIDTH, size);
            TestElection.put(record.resolve(tile.path()), EntryBundle.encode(entries));
            for (int i = from; i < to; i++) {
              leaves[i] = Merkle.leaf(entries.get(i - from));
            }
            task.advance(to - from);
          });
    }
    MerkleTree tree = MerkleTree.inMemory();
    List.of(leaves).forEach(tree::append);
    test.writeAllButBundles(record, test.manifest, tree, 1, 2, 3);
  }
}
