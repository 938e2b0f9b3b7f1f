package org.quorate.consensus;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers peers' requests for blocks, in bounded chunks and at a bounded rate. */
final class HistoryServer {
  /** The largest chunk that a peer may ask for. */
  static final int MAX_CHUNK_BYTES = 256 << 10;

  /** An answer holds at most this many bytes of blocks; if need be it drops the oldest. */
  static final int MAX_ANSWER_BYTES = 3 << 20;

  /** The least gap between answers to one peer, which bounds the reading that a liar can cause. */
  private static final long GAP_MS = 10;

  private final BlockTree tree;
  private final Application application;
  private final @Nullable Fetch[] requests;
  private final long[] nextAnswerAt;

  HistoryServer(Membership members, BlockTree tree, Application application) {
    this.tree = tree;
    this.application = application;
    requests = new Fetch[members.size() + 1];
    nextAnswerAt = new long[members.size() + 1];
    Arrays.fill(nextAnswerAt, -Timing.NEVER);
  }

  void request(int peer, Fetch fetch) {
    requests[peer] = fetch;
  }

  void answer(long now, Effects effects) {
    for (int peer = 1; peer < requests.length; peer++) {
      Fetch fetch = requests[peer];
      if (fetch != null && effects.due(nextAnswerAt[peer], now)) {
        requests[peer] = null;
        nextAnswerAt[peer] = now + GAP_MS;
        boolean behind = fetch.after() < tree.committed().round();
        effects.send(peer, behind ? fromCommitted(fetch) : fromTree(fetch));
      }
    }
  }

  private History fromCommitted(Fetch fetch) {
    Answer answer = new Answer(fetch.after());
    int chunkBytes = Math.min(fetch.chunkBytes(), MAX_CHUNK_BYTES);
    QuorumCertificate finalization = null;
    Iterator<History> commits = application.committedAfter(fetch.after());
    while (answer.bytes < chunkBytes && commits.hasNext()) {
      History commit = commits.next();
      for (Block block : commit.blocks()) {
        answer.add(block);
        boolean wanted = block.round() == fetch.wanted().round();
        if (wanted && answer.bytes >= chunkBytes && block.id().equals(fetch.wanted())) {
          // A run too long for one answer is fetched from its finalized end backwards.
          return answer.with(null);
        }
      }
      finalization = commit.finalization();
    }
    return answer.with(finalization);
  }

  private History fromTree(Fetch fetch) {
    Answer answer = new Answer(fetch.after());
    tree.chainTo(fetch.wanted()).blocks().forEach(answer::add);
    return answer.with(null);
  }

  /** The newest blocks that fit in one message. */
  private static final class Answer {
    private final long after;
    private final ArrayDeque<Block> blocks = new ArrayDeque<>();
    private long bytes;

    Answer(long after) {
      this.after = after;
    }

    void add(Block block) {
      if (block.round() > after) {
        blocks.addLast(block);
        bytes += block.encodedBytes();
        while (bytes > MAX_ANSWER_BYTES) {
          bytes -= blocks.removeFirst().encodedBytes();
        }
      }
    }

    History with(@Nullable QuorumCertificate finalization) {
      return new History(List.copyOf(blocks), finalization);
    }
  }
}
