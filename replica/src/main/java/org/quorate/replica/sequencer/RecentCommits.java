package org.quorate.replica.sequencer;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.quorate.consensus.Block;
import org.quorate.consensus.History;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.Signatures;

/**
 * The latest commits, one after the other, in memory. Peers that lag a little are served from here,
 * so no vote waits for a disk read. Those that lag more fetch {@link Stretch}es.
 */
final class RecentCommits {
  /** Older commits go once this many bytes follow them: a second or two of the peak. */
  private static final long BYTES = 1 << 20;

  private final ArrayDeque<History> commits = new ArrayDeque<>();
  private long bytes;

  /**
   * Commits after this round stay whatever their size. It ends the last stretch but one, since too
   * few replicas may have completed the last for a peer to believe it.
   */
  private long neededAfter;

  private long lastStretchEnd;

  static long roundOf(History commit) {
    return commit.blocks().getLast().round();
  }

  void add(History commit) {
    long last = commits.isEmpty() ? 0 : roundOf(commits.getLast());
    if (roundOf(commit) <= last) {
      return;
    }
    if (commit.blocks().getFirst().parent().round() > last) {
      commits.clear();
      bytes = 0;
    }
    List<Block> fresh = commit.blocks().stream().filter(block -> block.round() > last).toList();
    commits.add(new History(fresh, commit.finalization()));
    bytes += bytesOf(commits.getLast());
    while (bytes > BYTES && commits.size() > 1 && roundOf(commits.getFirst()) <= neededAfter) {
      bytes -= bytesOf(commits.removeFirst());
    }
  }

  void stretchEnded(long round) {
    neededAfter = lastStretchEnd;
    lastStretchEnd = round;
  }

  /** The commits that go past a round, oldest first; none if the first of them has gone. */
  Iterator<History> after(long round) {
    return commits.isEmpty() || commits.getFirst().blocks().getFirst().parent().round() > round
        ? Collections.emptyIterator()
        : past(round).iterator();
  }

  /** The commits that must outlast a restart, if a seal proves the stretches up to that round. */
  List<History> needed(long sealedRound) {
    return commits.isEmpty()
        ? List.of()
        : past(Math.min(Math.min(neededAfter, sealedRound), roundOf(commits.getLast()) - 1));
  }

  private List<History> past(long round) {
    return commits.reversed().stream().takeWhile(one -> roundOf(one) > round).toList().reversed();
  }

  private static long bytesOf(History commit) {
    QuorumCertificate finalization = commit.finalization();
    return commit.blocks().stream().mapToLong(Block::encodedBytes).sum()
        + (finalization == null ? 0 : (long) finalization.signatures().size() * Signatures.BYTES);
  }
}
