package org.quorate.authority.line;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.quorate.protocol.masking.CastingRequest.Step;
import org.quorate.protocol.masking.RelayFrame;

/**
 * The order of a server's work. Each round takes a fixed share from each lane, and opens a few
 * members' sessions. Every other authority's share is eight times those few, so a server keeps up
 * with peers that let in eight times as many, and slows down only its own line. A peer that floods
 * it gets no more than its share.
 *
 * <p>The authorities take turns, one mask at a time, until each has had what it was owed when the
 * round began. The turns are dealt out in short passes, so a frame that comes meanwhile does not
 * wait for the others' shares.
 *
 * @param <J> a request
 * @param <M> one mask of a frame, or a probe
 */
public final class Rounds<J, M> {
  /** Members let in for each round. */
  public static final int OPENS = 12;

  /** Requests, or masks, that a round takes from a lane. */
  private static final int SHARE = 8 * OPENS;

  /** The masks of one pass. Smaller batches cost more for each: see journal/masks-in-turns.md. */
  private static final int PASS = 32;

  /** A fetch costs about what an open does, and a lying sealer can make her send three. */
  private static final int FETCHES_SHARE = 3 * OPENS;

  /** Anybody can post a ballot from the log, so verifying those gets a small part of a round. */
  private static final int CARRIED_SHARE = 2 * OPENS;

  /** Forgeries are checked one by one, at several times the cost. */
  private static final int SUSPECTS_SHARE = 2;

  /** The least time between rounds that are not full. A lone request does not wait for it. */
  private static final int GATHER = 4;

  /** The same for the masks of members who are not waiting yet. Their sealer times those. */
  private static final int GATHER_MASKS = 40;

  /**
   * And for their own requests. Each such round sends every authority a frame, which costs more
   * than several masks. It is under the gap between probes, so those frames are the probes too.
   */
  private static final int GATHER_AHEAD = 80;

  /** What a lane holds, in rounds. */
  private static final int ROUNDS_HELD = 128;

  /** Where a member's request waits. */
  public enum Lane {
    /** The steps of members who have a session, and have pressed Cast. */
    STARTED,
    /** Posted ballots of other sealers, which are verified before they are carried. */
    CARRIED,
    /** Their opens, before they are authenticated. */
    ARRIVING,
    /** The steps of members who have a session, and have not pressed Cast. */
    AHEAD,
    /** Their opens. No commit may queue behind those. */
    ARRIVING_AHEAD,
    /** Fetches of missing masks, which need no session and wait in no line. */
    FETCHING,
    /** Requests from a connection that has sent many forgeries. */
    SUSPECT;

    /** {@code ahead} says that she has not pressed Cast. */
    public static Lane of(Step step, boolean ahead) {
      if (step == Step.MASK) {
        return FETCHING;
      }
      if (step == Step.OPEN) {
        return ahead ? ARRIVING_AHEAD : ARRIVING;
      }
      return ahead ? AHEAD : STARTED;
    }

    private int share() {
      return switch (this) {
        case STARTED, ARRIVING, AHEAD, ARRIVING_AHEAD -> SHARE;
        case FETCHING -> FETCHES_SHARE;
        case CARRIED -> CARRIED_SHARE;
        case SUSPECT -> SUSPECTS_SHARE;
      };
    }
  }

  /** One thread's work: these requests, these masks, and then each {@link #nextPass}. */
  public static final class Round<J, M> {
    public final List<J> requests = new ArrayList<>();
    public final List<M> firstPass = new ArrayList<>();
    private boolean withAhead;
    private int turnsLeft;

    private Round() {}
  }

  private record Queued<J>(J job, int bytes, long number) {}

  /** A lane, or one authority's masks. Its two queues have one share between them. */
  private static final class Source<J> {
    final Queue<Queued<J>> urgent = new ArrayDeque<>();
    final Queue<Queued<J>> ahead = new ArrayDeque<>();
    final int share;
    final long mostBytes;
    long bytes;
    long added;

    Source(int share, long mostBytes) {
      this.share = share;
      this.mostBytes = mostBytes;
    }

    /** Takes all of them, or none. */
    boolean add(List<J> jobs, int bytesEach, boolean isAhead) {
      if (waiting(true) >= ROUNDS_HELD * share || bytes >= mostBytes) {
        return false;
      }
      for (J job : jobs) {
        (isAhead ? ahead : urgent).add(new Queued<>(job, bytesEach, added++));
        bytes += bytesEach;
      }
      return true;
    }

    int waiting(boolean withAhead) {
      return urgent.size() + (withAhead ? ahead.size() : 0);
    }

    boolean hasWholeShare() {
      return waiting(true) >= share;
    }

    /** Moves up to so many, oldest first, so that neither queue can starve the other. */
    void move(int most, boolean withAhead, List<J> to) {
      for (int count = Math.min(most, waiting(withAhead)); count > 0; count--) {
        Queued<J> next = (withAhead && isAheadOlder() ? ahead : urgent).remove();
        bytes -= next.bytes;
        to.add(next.job);
      }
    }

    private boolean isAheadOlder() {
      return urgent.isEmpty()
          || (!ahead.isEmpty() && ahead.element().number < urgent.element().number);
    }
  }

  private final List<Source<J>> lanes = new ArrayList<>();
  private final List<Source<M>> authorities = new ArrayList<>();
  private final List<Source<?>> sources = new ArrayList<>();
  private final Source<J> suspects;
  private long nextRound = Long.MIN_VALUE;
  private long nextMasks = Long.MIN_VALUE;
  private long nextAhead = Long.MIN_VALUE;

  /** The index of the authority whose mask comes next. */
  private int turn;

  public Rounds(int authorityCount, BodyRoom room) {
    for (Lane lane : Lane.values()) {
      lanes.add(new Source<>(lane.share(), room.inLane(lane)));
    }
    for (int j = 1; j <= authorityCount; j++) {
      authorities.add(new Source<>(SHARE, Long.MAX_VALUE));
    }
    sources.addAll(lanes);
    sources.addAll(authorities);
    suspects = source(Lane.SUSPECT);
  }

  /**
   * How many members a round lets in. Each idle thread would wake to let in {@link #OPENS} more,
   * and send frames of its own, so this round takes theirs too.
   */
  public static int opens(int idleThreads) {
    return Math.min(RelayFrame.MAX_JOBS, OPENS * (1 + idleThreads));
  }

  /** False if the lane is full. */
  public boolean add(Lane lane, J request, int bytes) {
    boolean ahead = lane == Lane.AHEAD || lane == Lane.ARRIVING_AHEAD;
    return source(lane).add(List.of(request), bytes, ahead);
  }

  /**
   * False if that authority has far too many masks waiting.
   *
   * @param ahead whether none of the frame's members is waiting yet
   */
  public boolean addFrame(int authority, List<M> masks, boolean ahead) {
    return authorities.get(authority - 1).add(masks, 0, ahead);
  }

  /** When the next round is due, if so many opens await one; never, if there is no work. */
  public long dueAt(int admissible) {
    long due = admissible == 0 ? Long.MAX_VALUE : admissible < OPENS ? nextRound : Long.MIN_VALUE;
    for (Source<?> source : sources) {
      if (source.hasWholeShare() && !source.equals(suspects)) {
        return Long.MIN_VALUE;
      }
      due = source.urgent.isEmpty() ? due : Math.min(due, nextRound);
    }
    due = hasAhead(authorities) ? Math.min(due, nextMasks) : due;
    return hasAhead(lanes) ? Math.min(due, nextAhead) : due;
  }

  private static boolean hasAhead(List<? extends Source<?>> some) {
    for (Source<?> source : some) {
      if (!source.ahead.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** The next round. The caller lets up to {@link #opens} members in after its requests. */
  public Round<J, M> take(long now) {
    Round<J, M> round = new Round<>();
    boolean gathered = now >= nextAhead;
    nextRound = now + GATHER;
    nextAhead = gathered && hasAhead(lanes) ? now + GATHER_AHEAD : nextAhead;
    for (Source<J> lane : lanes) {
      lane.move(lane.share, gathered || lane.hasWholeShare(), round.requests);
    }
    round.withAhead = now >= nextMasks || authorities.stream().anyMatch(Source::hasWholeShare);
    nextMasks = now >= nextMasks && hasAhead(authorities) ? now + GATHER_MASKS : nextMasks;
    for (Source<M> authority : authorities) {
      int owed = Math.min(SHARE, authority.waiting(round.withAhead));
      round.turnsLeft = Math.max(round.turnsLeft, owed * authorities.size());
    }
    round.firstPass.addAll(nextPass(round, now));
    return round;
  }

  /** The masks that this round issues next. With none, it is over. */
  public List<M> nextPass(Round<J, M> round, long now) {
    List<M> pass = new ArrayList<>();
    boolean withAhead = round.withAhead || now >= nextMasks;
    for (; pass.size() < PASS && round.turnsLeft > 0; round.turnsLeft--) {
      authorities.get(turn).move(1, withAhead, pass);
      turn = (turn + 1) % authorities.size();
    }
    return pass;
  }

  @SuppressWarnings("EnumOrdinal")
  private Source<J> source(Lane lane) {
    return lanes.get(lane.ordinal());
  }
}
