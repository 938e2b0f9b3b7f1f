package org.quorate.sequencer;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * The rule that turns ordered items into the log: one ballot per member, then one close, then a few
 * openings per authority. Its memory is a bit per member.
 */
final class Ledger {
  /** Room for an authority's right opening and for wrong ones kept as evidence. */
  static final int MAX_OPENINGS_PER_AUTHORITY = 4;

  private final Frontier tree = new Frontier();
  private final BitSet voted = new BitSet();
  private final Map<Integer, Set<Hash>> openings = new HashMap<>();
  private boolean closed;

  Ledger(Hash manifestLeaf) {
    tree.append(manifestLeaf);
  }

  long size() {
    return tree.size();
  }

  TreeHead head() {
    return tree.head();
  }

  /** Tells whether the batch would add anything. No batch does once it has been applied. */
  boolean wants(BatchHeader header) {
    for (Item item : header.items()) {
      if (admits(item)) {
        return true;
      }
    }
    return false;
  }

  /** Appends the item if the rule admits it, and tells whether it did. */
  boolean offer(Item item) {
    if (!admits(item)) {
      return false;
    }
    Hash leaf = Hash.of(item.leafHash());
    switch (item.kind()) {
      case BALLOT -> voted.set(item.key());
      case CLOSE -> closed = true;
      case OPENING -> openings.computeIfAbsent(item.key(), _ -> new HashSet<>()).add(leaf);
    }
    tree.append(leaf);
    return true;
  }

  private boolean admits(Item item) {
    return switch (item.kind()) {
      case BALLOT -> !closed && !voted.get(item.key());
      case CLOSE -> !closed;
      case OPENING -> {
        Set<Hash> logged = openings.getOrDefault(item.key(), Set.of());
        yield closed
            && logged.size() < MAX_OPENINGS_PER_AUTHORITY
            && !logged.contains(Hash.of(item.leafHash()));
      }
    };
  }
}
