package org.quorate.tlog;

import java.security.MessageDigest;
import java.util.List;
import org.quorate.base.Malformed;

/** The hashes of RFC 6962, section 2.1, and the checks of its two kinds of proof. */
public final class Merkle {
  private static final byte LEAF_PREFIX = 0;
  private static final byte NODE_PREFIX = 1;

  /** The root of a tree with no entries. */
  public static final Hash EMPTY = Hash.wrap(Sha256.digest().digest());

  private Merkle() {}

  public static Hash leaf(byte[] entry) {
    return leaf(entry, 0, entry.length);
  }

  public static Hash leaf(byte[] bytes, int offset, int length) {
    MessageDigest digest = Sha256.digest();
    digest.update(LEAF_PREFIX);
    digest.update(bytes, offset, length);
    return Hash.wrap(digest.digest());
  }

  public static Hash node(Hash left, Hash right) {
    MessageDigest digest = Sha256.digest();
    digest.update(NODE_PREFIX);
    digest.update(left.shared());
    digest.update(right.shared());
    return Hash.wrap(digest.digest());
  }

  /** The root over leaf hashes, or over the roots of equally high complete subtrees. */
  public static Hash root(List<Hash> leaves) {
    Frontier frontier = new Frontier();
    leaves.forEach(frontier::append);
    return frontier.root();
  }

  /**
   * Checks that {@code leaf} is entry {@code index} under {@code head}.
   *
   * @param path sibling hashes from the leaf upwards
   * @throws IllegalArgumentException if the path does not prove it
   */
  public static void checkInclusion(TreeHead head, long index, Hash leaf, List<Hash> path) {
    if (index < 0 || index >= head.size()) {
      throw new Malformed(
          "position " + index + " is outside a tree of " + head.size() + " entries");
    }
    Climb climb = new Climb(index, head.size() - 1);
    Hash root = leaf;
    for (Hash sibling : path) {
      root = climb.nextSiblingIsLeft() ? node(sibling, root) : node(root, sibling);
    }
    if (!climb.atRoot() || !root.equals(head.root())) {
      throw new Malformed("the Merkle path does not lead to the root");
    }
  }

  /**
   * Checks that {@code older} is a prefix of {@code newer}.
   *
   * @throws IllegalArgumentException if the proof does not prove it
   */
  public static void checkConsistency(TreeHead older, TreeHead newer, List<Hash> proof) {
    if (!consistent(older, newer, proof)) {
      throw new Malformed(
          "the proof does not show that the tree of %d entries extends that of %d"
              .formatted(newer.size(), older.size()));
    }
  }

  private static boolean consistent(TreeHead older, TreeHead newer, List<Hash> proof) {
    if (older.size() == 0) {
      return proof.isEmpty()
          && older.root().equals(EMPTY)
          && (newer.size() > 0 || newer.equals(older));
    }
    if (older.size() >= newer.size()) {
      return proof.isEmpty() && older.equals(newer);
    }
    if (proof.isEmpty()) {
      return false;
    }
    // Both roots are rebuilt from the older tree's last complete subtree. The proof leaves that
    // subtree out when it is the whole older tree.
    boolean whole = Long.bitCount(older.size()) == 1;
    int height = Long.numberOfTrailingZeros(older.size());
    Climb climb = new Climb((older.size() - 1) >> height, (newer.size() - 1) >> height);
    Hash olderRoot = whole ? older.root() : proof.getFirst();
    Hash newerRoot = olderRoot;
    for (Hash sibling : proof.subList(whole ? 0 : 1, proof.size())) {
      if (climb.nextSiblingIsLeft()) {
        olderRoot = node(sibling, olderRoot);
        newerRoot = node(sibling, newerRoot);
      } else {
        newerRoot = node(newerRoot, sibling);
      }
    }
    return climb.atRoot() && olderRoot.equals(older.root()) && newerRoot.equals(newer.root());
  }

  /** A walk from one node to the root of a tree whose right edge may be ragged. */
  private static final class Climb {
    private long node;
    private long last;

    Climb(long node, long last) {
      this.node = node;
      this.last = last;
    }

    boolean atRoot() {
      return last == 0;
    }

    boolean nextSiblingIsLeft() {
      if (atRoot()) {
        throw new Malformed("the Merkle proof is longer than the tree is high");
      }
      while (node == last && (node & 1) == 0) {
        up(); // A last node with no sibling moves up unchanged.
      }
      boolean left = (node & 1) == 1;
      up();
      return left;
    }

    private void up() {
      node >>= 1;
      last >>= 1;
    }
  }
}
