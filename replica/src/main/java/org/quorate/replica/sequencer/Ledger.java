package org.quorate.replica.sequencer;

import java.util.List;
import org.quorate.protocol.entries.LogRule;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/** Turns ordered items into the log's tree, keeping those that the {@link LogRule} admits. */
final class Ledger {
  private Frontier tree = new Frontier();
  private final LogRule rule;
  private final Hash manifestLeaf;

  Ledger(Hash manifestLeaf, LogRule.Limits limits) {
    this.manifestLeaf = manifestLeaf;
    rule = new LogRule(limits);
    tree.append(manifestLeaf);
  }

  Hash manifestLeaf() {
    return manifestLeaf;
  }

  long size() {
    return tree.size();
  }

  int authoritiesOpened() {
    return rule.authoritiesOpened();
  }

  TreeHead head() {
    return tree.head();
  }

  /** Tells whether the batch would add anything. No batch does once it has been applied. */
  boolean wants(BatchHeader header) {
    for (Item item : header.items()) {
      if (rule.fitNew(item.event()).now()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Appends the item if the rule and the limit on revocations admit it, and tells whether it did.
   */
  boolean offer(Item item) {
    return rule.fitNew(item.event()).now() && offerWithoutLimit(item);
  }

  /** For what an earlier release may have ordered. */
  boolean offerWithoutLimit(Item item) {
    if (!admits(item)) {
      return false;
    }
    rule.append(item.event());
    tree.append(Hash.of(item.leafHash()));
    return true;
  }

  Frontier frontier() {
    return tree.copy();
  }

  /**
   * Appends items that a log has kept before, with the tree that they gave. Not hashing them again
   * makes a restart three times as quick.
   */
  void replay(List<Item> items, Frontier after) {
    for (Item item : items) {
      if (!admits(item)) {
        throw new IllegalStateException("stored history breaks the log's rule");
      }
      rule.append(item.event());
    }
    tree = after.copy();
  }

  private boolean admits(Item item) {
    return rule.fit(item.event()).now();
  }
}
