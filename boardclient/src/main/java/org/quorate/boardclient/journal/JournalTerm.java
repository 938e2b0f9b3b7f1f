package org.quorate.boardclient.journal;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.protocol.journal.JournalKeeper;
import org.quorate.protocol.journal.JournalReply;
import org.quorate.protocol.journal.JournalRequest;
import org.quorate.protocol.journal.TermClaim;
import org.quorate.protocol.journal.Transaction;
import org.quorate.protocol.journal.TransactionPage;

/**
 * A writer's term: it sends the chain to each authority from where that one's copy ends. Replies
 * wait in a queue, and are read only on the writer's thread.
 */
final class JournalTerm {
  /** Appends that one authority may have unanswered. Each repeats what is not yet confirmed. */
  private static final int MOST_OPEN = 4;

  /** The writer's chain. */
  interface Chain {
    Transaction at(long number) throws IOException;
  }

  private static final class Follower {
    final int authority;

    /** The first transaction that it may lack. */
    long next;

    /** The last one that it has confirmed in this term. */
    long confirmed;

    /** How far back to go, if it lacks what comes before {@link #next}. */
    long stride = 1;

    int open;

    /** Whether it gets nothing until the term's first transaction is stored. */
    boolean waits;

    Follower(int authority, long next) {
      this.authority = authority;
      this.next = next;
    }
  }

  private record Answer(Follower follower, long from, long through, @Nullable JournalReply reply) {}

  private final JournalCalls calls;
  private final TermClaim claim;
  private final Chain chain;
  private final List<Follower> followers = new ArrayList<>();
  private final BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
  private long size;
  private boolean superseded;
  private boolean leftOneOut;

  /**
   * Sends nothing yet.
   *
   * @param size that of the adopted chain
   * @param grants the replies to the claim, by authority
   */
  JournalTerm(
      JournalCalls calls,
      TermClaim claim,
      Chain chain,
      long size,
      Map<Integer, JournalReply> grants) {
    this.calls = calls;
    this.claim = claim;
    this.chain = chain;
    this.size = size;
    long witnesses = JournalCalls.witnesses(grants.values());
    boolean witnessesSuffice = witnesses >= JournalKeeper.quorum(calls.definition());
    for (int j = 1; j <= calls.authorities(); j++) {
      JournalReply grant = grants.get(j);
      followers.add(new Follower(j, 1 + (grant == null ? size : Math.min(size, grant.size()))));
      // An emptied store may have forgotten a later term, so it must not help to begin this one.
      followers.getLast().waits = witnessesSuffice && (grant == null || !grant.isWitness());
    }
  }

  long term() {
    return claim.term();
  }

  long size() {
    return size;
  }

  /** Whether an authority has proven that a later term was claimed. */
  boolean isSuperseded() {
    return superseded;
  }

  /** Whether an authority is empty, and takes nothing until there is a new claim. */
  boolean leftOneOut() {
    return leftOneOut;
  }

  /** How many authorities hold the whole chain. */
  int holders() {
    return (int) followers.stream().filter(one -> one.confirmed == size).count();
  }

  /** Sends the chain, which has grown by one. Tells whether a quorum has stored it all. */
  boolean store() throws IOException {
    size++;
    for (Answer late = answers.poll(); late != null; late = answers.poll()) {
      take(late);
    }
    for (Follower follower : followers) {
      if (follower.open < MOST_OPEN && !follower.waits) {
        send(follower);
      }
    }
    int quorum = JournalKeeper.quorum(calls.definition());
    run(() -> holders() >= quorum, calls.patience());
    if (holders() < quorum) {
      return false;
    }
    for (Follower follower : followers) {
      if (follower.waits) {
        follower.waits = false;
        send(follower);
      }
    }
    return true;
  }

  /** Goes on with those that lack some of the chain, for so long at most. */
  void finish(Duration limit) throws IOException {
    run(() -> holders() == followers.size(), limit);
  }

  private void run(BooleanSupplier done, Duration limit) throws IOException {
    long end = System.nanoTime() + limit.toNanos();
    while (!done.getAsBoolean() && followers.stream().anyMatch(one -> one.open > 0)) {
      Answer answer;
      try {
        long left = end - System.nanoTime();
        answer = left > 0 ? answers.poll(left, TimeUnit.NANOSECONDS) : null;
      } catch (InterruptedException e) {
        throw Futures.interrupted();
      }
      if (answer == null) {
        return;
      }
      Follower follower = answer.follower();
      if (take(answer) && follower.open == 0 && follower.confirmed < size) {
        send(follower);
      }
    }
  }

  private void send(Follower follower) throws IOException {
    long from = follower.next;
    TransactionPage page = new TransactionPage();
    long through = from - 1;
    while (through < size && page.add(chain.at(through + 1))) {
      through++;
    }
    long last = through;
    follower.open++;
    Futures.then(
        calls.send(follower.authority, new JournalRequest.Append(claim, page.transactions())),
        (reply, _) -> answers.add(new Answer(follower, from, last, reply)));
  }

  /** Tells whether that authority would take more now. */
  private boolean take(Answer answer) {
    Follower follower = answer.follower();
    follower.open--;
    JournalReply reply = answer.reply();
    if (reply == null) {
      return false;
    }
    switch (reply.result()) {
      case DONE -> {
        follower.confirmed = Math.max(follower.confirmed, answer.through());
        follower.next = Math.max(follower.next, answer.through() + 1);
        follower.stride = 1;
        return true;
      }
      case GAP -> {
        follower.next = Math.max(1, Math.min(reply.size() + 1, answer.from() - follower.stride));
        follower.confirmed = 0;
        follower.stride = Math.min(size, 2 * follower.stride);
        return answer.from() > 1;
      }
      case SUPERSEDED -> superseded |= reply.term() > claim.term();
      case UNCLAIMED -> leftOneOut = true;
    }
    return false;
  }
}
