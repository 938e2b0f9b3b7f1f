package org.quorate.lab.crowd;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.Consumer;
import org.quorate.voter.visit.Answer;
import org.quorate.voter.visit.Verdict;

/** A model of the board: one queue, with a capacity and a latency. It never lies. */
final class Board {
  static final byte[] NO_BYTES = {};
  static final Answer RECEIPT = new Answer.Settled(new Verdict.Receipt(0, NO_BYTES, NO_BYTES));
  static final Answer VOTED = new Answer.Settled(new Verdict.AlreadyVoted(0, NO_BYTES, NO_BYTES));
  static final Answer CLOSED = new Answer.Refused(new Verdict.Closed(0));
  static final Answer NOT_CAST = new Answer.Settled(new Verdict.Closed(0));

  /** How long a server's probes take to find that no replica answers. */
  private static final int UNREACHED_AFTER = 8_000;

  private record Post(HeldCall call, Consumer<Answer> then) {}

  private final Crowd crowd;
  private final Queue<Post> queue = new ArrayDeque<>();
  private double credit;

  /** A replica answers these members' later posts from its log. */
  private final BitSet receipted = new BitSet();

  /** The members whose ballots are in the log. */
  final BitSet counted = new BitSet();

  boolean hasQuorum = true;
  boolean closed;
  int killedAt = Setting.NEVER;

  Board(Crowd crowd) {
    this.crowd = crowd;
  }

  /** The post is dropped if the server learns that she has left before its turn comes. */
  void post(HeldCall call, Consumer<Answer> then) {
    if (!call.voter().isSpare()) {
      queue.add(new Post(call, then));
    }
  }

  boolean isReached() {
    return crowd.now() - killedAt < UNREACHED_AFTER;
  }

  /** Call it each millisecond. */
  void step() {
    double each = crowd.setting.boardRate / 1_000.0;
    credit = Math.min(credit, 1) + each;
    while (hasQuorum && credit >= 1 && !queue.isEmpty()) {
      Post post = queue.remove();
      if (post.call.left) {
        continue;
      }
      int member = post.call.voter().member;
      if (!closed && !counted.get(member)) {
        credit--;
        counted.set(member);
      }
      Answer answer = counted.get(member) ? RECEIPT : CLOSED;
      int least = crowd.setting.boardLatency;
      long latency =
          least + Math.round(crowd.random.nextExponential() * least * crowd.setting.boardSpread);
      crowd.time.after(
          receipted.get(member) ? crowd.setting.siteDelay : latency,
          () -> {
            receipted.set(member, counted.get(member));
            post.then.accept(answer);
          });
    }
  }
}
