package org.quorate.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks one peer at a time for blocks that are certified and absent, and takes the answers in. */
final class Fetcher {
  /** An absent block is most often on its way from the leader, so wait this long before asking. */
  private static final long FIRST_WAIT_MS = 20;

  /** A replica this many rounds behind is sent whole chunks, which take long on a slow link. */
  private static final int FAR_ROUNDS = 64;

  /** No peer holds it up for longer. On a thin link it asks for less instead. */
  private static final long MOST_PATIENCE_MS = 2000;

  /** A chunk grows to what would come in this time, so a long link is not taken for a thin one. */
  private static final long IN_TIME_MS = MOST_PATIENCE_MS * 7 / 8;

  private static final int LEAST_CHUNK_BYTES = 4 << 10;

  private static final long SILENT_WAIT_MS = 400;

  private final int[] others;
  private final BlockTree tree;
  private final PeerStatuses peers;
  private final Pacemaker pacemaker;
  private final long[] owedSince = new long[Long.SIZE];
  private @Nullable BlockId wanted;
  private long askAt = Timing.NEVER;
  private long askedAt;
  private long unanswered;
  private int source;
  private boolean keepSource;

  /** How long a chunk may take before another peer is asked, which would share the link. */
  private long patience;

  /** Halved while answers are late, since those that it gave up on still fill its link. */
  private int chunkBytes = HistoryServer.MAX_CHUNK_BYTES;

  Fetcher(int[] others, BlockTree tree, PeerStatuses peers, Pacemaker pacemaker) {
    this.others = others;
    this.tree = tree;
    this.peers = peers;
    this.pacemaker = pacemaker;
  }

  /** Asks for the block if it is time to, or stops asking if none is absent. */
  void want(@Nullable BlockId absent, long now, Effects effects) {
    if (absent == null || others.length == 0) {
      wanted = null;
      askAt = Timing.NEVER;
      return;
    }
    if (wanted == null) {
      askAt = now + FIRST_WAIT_MS;
    }
    wanted = absent;
    if (isOwed()) {
      // The time-out may have shrunk since the question.
      askAt = Math.min(askAt, askedAt + Math.max(pacemaker.timeout() / 2, MOST_PATIENCE_MS));
    }
    if (effects.due(Math.min(askAt, sourceLostAt()), now)) {
      if (isOwed()) {
        chunkBytes = Math.max(chunkBytes / 2, LEAST_CHUNK_BYTES);
      }
      if (!keepSource) {
        chooseSource(now);
      }
      keepSource = false;
      if (!isOwed()) {
        owedSince[others[source]] = now;
      }
      unanswered |= 1L << others[source];
      askedAt = now;
      long wait = pacemaker.timeout() / 2;
      if (tree.highestFinalized() - tree.committed().round() > FAR_ROUNDS) {
        wait = Math.max(wait, patience);
        patience = Math.min(2 * wait, MOST_PATIENCE_MS);
      }
      askAt = now + wait;
      effects.due(Math.min(askAt, sourceLostAt()), now);
      effects.send(others[source], new Fetch(tree.committed().round(), absent, chunkBytes));
    }
  }

  /** A time-out that has grown long is not waited out for a source that has fallen silent. */
  private long sourceLostAt() {
    return isOwed() && askAt - askedAt > SILENT_WAIT_MS
        ? Math.max(askedAt + SILENT_WAIT_MS, pacemaker.silentAt(others[source]))
        : Timing.NEVER;
  }

  private boolean isOwed() {
    return (unanswered & (1L << others[source])) != 0;
  }

  /** Moves to the next peer that is talking, and that is ahead if this replica is behind. */
  private void chooseSource(long now) {
    boolean behind = tree.nextFinalization() != null;
    int first = source + 1;
    for (int demand = behind ? 2 : 1; demand > 0; demand--) {
      for (int i = 0; i < others.length; i++) {
        source = (first + i) % others.length;
        int peer = others[source];
        boolean ahead = peers.committed(peer) > tree.committed().round();
        if (now < pacemaker.silentAt(peer) && (ahead || demand == 1)) {
          return;
        }
      }
    }
    source = first % others.length;
  }

  /** Tells whether the peer owes an answer. Each request is answered once. */
  boolean claimAnswer(int peer) {
    boolean owed = (unanswered & (1L << peer)) != 0;
    unanswered &= ~(1L << peer);
    return owed;
  }

  /**
   * Keeps the blocks that something certified vouches for, and returns them. That need not be the
   * answer's own finalization, which the tree drops if it is neither the next nor a recent one.
   */
  List<Block> accept(int peer, List<Block> answer, long now) {
    int end = answer.size();
    while (end > 0 && !isVouchedFor(answer.subList(0, end), end - 1)) {
      end--;
    }
    List<Block> blocks = answer.subList(0, end);
    int first = blocks.size();
    long bytes = 0;
    while (first > 0 && isVouchedFor(blocks, first - 1)) {
      Block block = blocks.get(--first);
      tree.at(block.round()).fetched = block;
      bytes += block.encodedBytes();
    }
    if (peer == others[source]) {
      // Only a peer that sends whole chunks promptly is asked again, so none can drip-feed.
      boolean joins = bytes > 0 && blocks.get(first).parent().equals(tree.committed());
      if (bytes > 0) {
        patience = Math.min(2 * (now - askedAt), MOST_PATIENCE_MS);
      }
      boolean prompt = now - askedAt < pacemaker.timeout() / 4;
      keepSource = joins && prompt && bytes >= chunkBytes;
      askAt = Math.min(askAt, bytes > 0 ? now : now + FIRST_WAIT_MS);
    }
    // Also an answer that it gave up on, as on a long link, shows what the link carries.
    if (answer.stream().mapToLong(Block::encodedBytes).sum() >= chunkBytes) {
      long inTime = chunkBytes * IN_TIME_MS / Math.max(1, now - owedSince[peer]);
      chunkBytes =
          Math.clamp(inTime, chunkBytes, Math.min(2 * chunkBytes, HistoryServer.MAX_CHUNK_BYTES));
    }
    return blocks.subList(first, blocks.size());
  }

  private boolean isVouchedFor(List<Block> blocks, int index) {
    Block block = blocks.get(index);
    if (block.round() <= tree.committed().round()) {
      return false;
    }
    return index == blocks.size() - 1
        ? block.id().equals(wanted) || tree.isNotarized(block.id())
        : block.id().equals(blocks.get(index + 1).parent());
  }
}
