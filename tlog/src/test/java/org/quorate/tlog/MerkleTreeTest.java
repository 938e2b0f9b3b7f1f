package org.quorate.tlog;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.Arena;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MerkleTreeTest {
  private static final int SIZE = 70;
  private static final Hash STRANGER = Merkle.leaf(new byte[] {9});
  private final MerkleTree tree = TestLog.tree(SIZE);

  /** The recursive definition of RFC 6962, on the JDK's digest alone. */
  private static byte[] definedRoot(int from, int to) throws Exception {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    if (to - from == 1) {
      digest.update((byte) 0);
      digest.update(TestLog.entry("entry", from));
    } else if (to > from) {
      int left = 1;
      while (2 * left < to - from) {
        left *= 2;
      }
      digest.update((byte) 1);
      digest.update(definedRoot(from, from + left));
      digest.update(definedRoot(from + left, to));
    }
    return digest.digest();
  }

  /** The proof with each hash replaced, each hash dropped, and a hash added at each place. */
  private static List<List<Hash>> spoiled(List<Hash> proof) {
    List<List<Hash>> all = new ArrayList<>();
    for (int i = 0; i <= proof.size(); i++) {
      all.add(new ArrayList<>(proof));
      all.getLast().add(i, STRANGER);
      if (i < proof.size()) {
        all.add(new ArrayList<>(proof));
        all.getLast().set(i, STRANGER);
        all.add(new ArrayList<>(proof));
        all.getLast().remove(i);
      }
    }
    return all;
  }

  @Test
  void treeAndRestoredFrontierGiveTheDefinedRootAtEverySize() throws Exception {
    Frontier frontier = new Frontier();
    for (int size = 0; size < SIZE; size++) {
      assertArrayEquals(definedRoot(0, size), tree.root(size).bytes());
      assertEquals(tree.head(size), frontier.head());
      frontier = Frontier.decode(frontier.encode());
      frontier.append(tree.leaf(size));
    }
  }

  @Test
  void anOlderTreeNoticesEachWrongHashOfALaterPathThatItHolds() {
    for (int older = 1; older <= SIZE; older++) {
      MerkleTree copy = TestLog.tree(older);
      for (int index = 0; index < older; index++) {
        List<Hash> path = tree.inclusion(index, SIZE);
        assertTrue(copy.agreesWith(index, SIZE, path));
        for (int i = 0; i < path.size(); i++) {
          List<Hash> wrong = new ArrayList<>(path);
          wrong.set(i, STRANGER);
          boolean held = copy.inclusion(index, older).contains(path.get(i));
          assertEquals(!held, copy.agreesWith(index, SIZE, wrong));
        }
      }
    }
  }

  @Test
  void everyInclusionPathChecksAndNoAlteredOneDoes() {
    for (int size = 1; size <= SIZE; size++) {
      TreeHead head = tree.head(size);
      for (long index : LongStream.range(0, size).toArray()) {
        Hash leaf = tree.leaf(index);
        List<Hash> path = tree.inclusion(index, size);
        Merkle.checkInclusion(head, index, leaf, path);
        for (long other : new long[] {index - 1, index + 1, index + 128}) {
          refused(() -> Merkle.checkInclusion(head, other, leaf, path));
        }
        refused(() -> Merkle.checkInclusion(head, index, STRANGER, path));
        spoiled(path).forEach(bad -> refused(() -> Merkle.checkInclusion(head, index, leaf, bad)));
      }
    }
  }

  @Test
  void everyConsistencyProofChecksAndNoAlteredOneDoes() {
    for (int size = 0; size <= SIZE; size++) {
      TreeHead newer = tree.head(size);
      for (int earlier = 0; earlier <= size; earlier++) {
        TreeHead older = tree.head(earlier);
        List<Hash> proof = tree.consistency(earlier, size);
        Merkle.checkConsistency(older, newer, proof);
        refused(() -> Merkle.checkConsistency(new TreeHead(older.size(), STRANGER), newer, proof));
        if (earlier > 0) {
          refused(
              () -> Merkle.checkConsistency(older, new TreeHead(newer.size(), STRANGER), proof));
        }
        if (earlier < size) {
          refused(() -> Merkle.checkConsistency(newer, older, proof));
        }
        spoiled(proof).forEach(bad -> refused(() -> Merkle.checkConsistency(older, newer, bad)));
      }
    }
  }

  @Test
  void questionsOutsideTheTreeAreRefused() {
    refused(() -> tree.root(SIZE + 1));
    refused(() -> tree.inclusion(5, 5));
    refused(() -> tree.consistency(6, 5));
    refused(() -> tree.subtree(6, 1));
    refused(() -> tree.tile(new Tile(0, 0, SIZE + 1)));
  }

  @Test
  void readersGetRightProofsWhileTheTreeGrows() throws Exception {
    int size = 140_000;
    MerkleTree expected = TestLog.tree(size);
    try (Arena memory = Arena.ofShared()) {
      MerkleTree growing = new MerkleTree(memory);
      growing.append(expected.leaf(0));
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(
              () -> LongStream.range(1, size).forEach(i -> growing.append(expected.leaf(i))));
      Random random = new Random(1);
      do {
        long seen = growing.size();
        long index = random.nextLong(seen);
        Merkle.checkInclusion(
            expected.head(seen), index, expected.leaf(index), growing.inclusion(index, seen));
      } while (!writer.isDone());
      writer.get();
      assertEquals(
          Merkle.root(LongStream.range(0, size).mapToObj(expected::leaf).toList()),
          growing.root(size));
      assertEquals(
          Merkle.root(Hash.split(growing.tile(new Tile(1, 1, Tile.WIDTH)))),
          Hash.split(growing.tile(Tile.at(2, 0, size))).get(1));
    }
  }

  private static void refused(Runnable check) {
    assertThrows(IllegalArgumentException.class, check::run);
  }
}
