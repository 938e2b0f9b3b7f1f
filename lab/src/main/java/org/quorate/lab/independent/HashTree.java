package org.quorate.lab.independent;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The tree of RFC 6962 over a whole log. Its proofs are computed, and so need only be compared. */
final class HashTree {
  private record Range(int from, int to) {}

  private final List<byte[]> entries;
  private final Map<Range, byte[]> roots = new HashMap<>();

  HashTree(List<byte[]> entries) {
    this.entries = entries;
  }

  static byte[] sha256(byte[]... parts) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      Arrays.stream(parts).forEach(digest::update);
      return digest.digest();
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  byte[] root(int size) {
    return root(0, size);
  }

  /** The hashes that lead from an entry to the root at that size, lowest first. */
  List<byte[]> inclusion(int index, int size) {
    List<byte[]> path = new ArrayList<>();
    for (int from = 0, to = size; to - from > 1; ) {
      int split = split(from, to);
      if (index < split) {
        path.addFirst(root(split, to));
        to = split;
      } else {
        path.addFirst(root(from, split));
        from = split;
      }
    }
    return path;
  }

  /** The proof that the tree of the newer size extends that of the older, which is not empty. */
  List<byte[]> consistency(int older, int newer) {
    List<byte[]> proof = new ArrayList<>();
    int from = 0;
    for (int to = newer; to > older; ) {
      int split = split(from, to);
      if (older <= split) {
        proof.addFirst(root(split, to));
        to = split;
      } else {
        proof.addFirst(root(from, split));
        from = split;
      }
    }
    if (from > 0) {
      proof.addFirst(root(from, older));
    }
    return proof;
  }

  private static int split(int from, int to) {
    return from + Integer.highestOneBit(to - from - 1);
  }

  private byte[] root(int from, int to) {
    byte[] root = roots.get(new Range(from, to));
    if (root == null) {
      root =
          to - from == 1
              ? sha256(new byte[] {0}, entries.get(from))
              : sha256(new byte[] {1}, root(from, split(from, to)), root(split(from, to), to));
      roots.put(new Range(from, to), root);
    }
    return root;
  }
}
