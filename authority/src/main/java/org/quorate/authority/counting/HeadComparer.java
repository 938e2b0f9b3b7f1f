package org.quorate.authority.counting;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.quorate.client.reading.HeadTracker;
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

  /** Certified heads not yet proven consistent with ours. Kept even if their source dies. */
  private final Map<TreeHead, SignedHead> unsettled = new ConcurrentHashMap<>();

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
  List<SignedHead> unsettled() {
    return List.copyOf(unsettled.values());
  }

  /** Offers the tracker every head heard so far; throws if one cannot be compared yet. */
  void settle() throws IOException {
    IOException failure = null;
    for (SignedHead head : unsettled()) {
      try {
        heads.offer(head);
        unsettled.remove(head.head());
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

  void takeHead(byte[] note) {
    SignedHead head = policy.verify(note);
    unsettled.put(head.head(), head);
  }

  void takeEvidence(byte[] file) {
    ForkEvidence evidence = ForkEvidence.verify(file, policy);
    if (evidence.isFork()) {
      fork = evidence;
    }
  }
}
