package org.quorate.sequencer;

import org.quorate.protocol.LogRule;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/** Turns ordered items into the log's tree, keeping those that the {@link LogRule} admits. */
final class Ledger {
  private final Frontier tree = new Frontier();
  private final LogRule rule;

  Ledger(Hash manifestLeaf, LogRule.Limits limits) {
    rule = new LogRule(limits);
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
    rule.append(item.event());
    tree.append(Hash.of(item.leafHash()));
    return true;
  }

  private boolean admits(Item item) {
    return rule.fit(item.event()).now();
  }
}
