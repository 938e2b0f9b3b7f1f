package org.quorate.authority.counting;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.net.Endpoint;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Policy;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.TreeHead;

/**
 * Compares the heads that {@link CounterWitnesses} show with the board's. Only what a board quorum
 * signed is heeded, so a lying node cannot fake a fork. Thread-safe.
 */
final class HeadComparer {
  private final HeadTracker heads;
  private final Policy policy;

  /**
   * The certified heads that each node has shown and that are not yet proven consistent with ours,
   * in that order. Kept even if their source dies.
   */
  private final Map<Endpoint, List<SignedHead>> unsettled = new HashMap<>();

  private volatile @Nullable ForkEvidence fork;

  HeadComparer(Policy policy, HeadTracker heads) {
    this.heads = heads;
    this.policy = policy;
  }

  /** Takes the head that each replica shows, and waits for most of them. */
  void askBoard() throws IOException {
    heads.compareAll();
  }

  /** The heads that the board has not explained yet. */
  synchronized List<SignedHead> unsettled() {
    Map<TreeHead, SignedHead> distinct = new HashMap<>();
    unsettled.values().forEach(shown -> shown.forEach(one -> distinct.put(one.head(), one)));
    return List.copyOf(distinct.values());
  }

  private synchronized void forget(TreeHead settled) {
    unsettled.values().forEach(shown -> shown.removeIf(one -> one.head().equals(settled)));
  }

  /** Offers the tracker every head heard so far; throws if one cannot be compared yet. */
  void settle() throws IOException {
    IOException failure = null;
    for (SignedHead head : unsettled()) {
      try {
        heads.offer(head);
        forget(head.head());
      } catch (IOException e) {
        failure = e; // Another head may still prove a fork.
      }
    }
    if (failure != null) {
      throw new IOException(
          "another node shows a certified head that no replica explains yet", failure);
    }
  }

  /** Two conflicting certified heads, whoever found them. */
  Optional<ForkEvidence> fork() {
    return heads.fork().or(() -> Optional.ofNullable(fork));
  }

  void takeHead(Endpoint node, byte[] note) {
    keep(node, policy.verify(note));
  }

  /**
   * A node's latest head extends its earlier ones, unless it has lost its disk or lies. Against
   * that it also keeps the first, and the largest of those between.
   */
  private synchronized void keep(Endpoint node, SignedHead head) {
    List<SignedHead> shown = unsettled.computeIfAbsent(node, _ -> new ArrayList<>());
    if (shown.stream().noneMatch(one -> one.head().equals(head.head()))) {
      if (shown.size() == 3) {
        shown.remove(shown.get(1).size() < shown.get(2).size() ? 1 : 2);
      }
      shown.add(head);
    }
  }

  void takeEvidence(byte[] file) {
    ForkEvidence evidence = ForkEvidence.verify(file, policy);
    if (evidence.isFork()) {
      fork = evidence;
    }
  }
}
