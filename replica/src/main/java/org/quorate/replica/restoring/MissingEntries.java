package org.quorate.replica.restoring;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/**
 * Searches for the entries between a log and a head that some node has saved. The head's root
 * proves an answer right. The amendments were logged in the journal's order as a rule, so it tries
 * the orders that depart least from that: an extension may stand anywhere, the board may have
 * missed an amendment, and a lying worker may have shuffled a group.
 */
final class MissingEntries {
  /** A few seconds of hashing. */
  private static final long MOST_STEPS = 5_000_000;

  private static final int COST_OF_EXTENSION = 1;
  private static final int COST_OF_JUMP = 2;

  private final TreeHead head;
  private final List<byte[]> entries;
  private final List<Hash> leaves;
  private final int amendments;
  private final boolean[] used;
  private final List<Integer> chosen = new ArrayList<>();
  private long steps;
  private boolean wasCutShort;

  private MissingEntries(TreeHead head, List<byte[]> amendments, List<byte[]> extensions) {
    this.head = head;
    this.entries = Stream.concat(amendments.stream(), extensions.stream()).toList();
    this.leaves = entries.stream().map(Merkle::leaf).toList();
    this.amendments = amendments.size();
    this.used = new boolean[entries.size()];
  }

  /** The entries that take the log to the very head, if some of these do. */
  static Optional<List<byte[]>> find(
      Frontier log, TreeHead head, List<byte[]> amendments, List<byte[]> extensions) {
    long missing = head.size() - log.size();
    if (missing <= 0 || missing > amendments.size() + extensions.size()) {
      return Optional.empty();
    }
    MissingEntries search = new MissingEntries(head, amendments, extensions);
    int allowed = 0;
    do {
      search.wasCutShort = false;
      if (search.reaches(log.copy(), 0, allowed++)) {
        return Optional.of(search.chosen.stream().map(search.entries::get).toList());
      }
    } while (search.wasCutShort && search.steps < MOST_STEPS);
    return Optional.empty();
  }

  /** Goes on in order from the amendment {@code next}, and tries each departure on the way. */
  private boolean reaches(Frontier tree, int next, int allowed) {
    int mark = chosen.size();
    for (int usual = unusedFrom(next); steps < MOST_STEPS; usual = unusedFrom(usual)) {
      if (tree.size() == head.size()) {
        if (tree.root().equals(head.root())) {
          return true;
        }
        break;
      }
      if (departs(tree, usual, allowed)) {
        return true;
      }
      if (usual == amendments) {
        break;
      }
      take(usual, tree);
    }
    giveBack(mark);
    return false;
  }

  private boolean departs(Frontier tree, int usual, int allowed) {
    wasCutShort |= allowed < COST_OF_JUMP;
    int first = allowed >= COST_OF_JUMP ? 0 : amendments;
    for (int i = entries.size() - 1; allowed > 0 && i >= first && steps < MOST_STEPS; i--) {
      boolean jumps = i < amendments;
      if (!used[i] && !(jumps && i == usual)) {
        Frontier branch = tree.copy();
        take(i, branch);
        if (jumps
            ? reaches(branch, i, allowed - COST_OF_JUMP)
            : reaches(branch, usual, allowed - COST_OF_EXTENSION)) {
          return true;
        }
        giveBack(chosen.size() - 1);
      }
    }
    return false;
  }

  private int unusedFrom(int from) {
    int at = from;
    while (at < amendments && used[at]) {
      at++;
    }
    return at;
  }

  private void take(int entry, Frontier tree) {
    steps++;
    used[entry] = true;
    chosen.add(entry);
    tree.append(leaves.get(entry));
  }

  private void giveBack(int size) {
    while (chosen.size() > size) {
      used[chosen.removeLast()] = false;
    }
  }
}
