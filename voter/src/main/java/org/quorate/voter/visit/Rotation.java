package org.quorate.voter.visit;

import static org.quorate.voter.visit.MemberTimes.FIRST_GAP;
import static org.quorate.voter.visit.MemberTimes.LONGEST_GAP;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.quorate.boardclient.addresses.Peer;

/**
 * A member's random order of the authorities or of the replicas, and the least gaps between her
 * tries of them. So her cost is bounded whatever the nodes do, and however often she reloads.
 */
final class Rotation {
  private final List<Integer> order = new ArrayList<>();
  private final int quick;

  /** A try at a process, and whether she then had lights. */
  private record Turn(int process, boolean wasLit) {}

  /** For each organisation, her last try there, until it has answered. */
  private final Map<Integer, Turn> unanswered = new HashMap<>(2);

  private int tries;
  private long triedAt;
  private int gap;
  private boolean isLastAnswered;

  /** The first {@code quick} tries need no gap, since one of them is with an honest node. */
  Rotation(int count, int quick, IntUnaryOperator draw) {
    this.quick = quick;
    for (int number = 1; number <= count; number++) {
      order.add(draw.applyAsInt(number), number);
    }
  }

  /** Those that suit her, the next first. */
  List<Integer> among(IntPredicate suits) {
    List<Integer> suited = new ArrayList<>(order);
    suited.removeIf(number -> !suits.test(number));
    return suited;
  }

  void putFirst(Integer number) {
    order.remove(/* element */ number);
    order.addFirst(number);
  }

  /** The same, unless she is part of the way round, as after a reload. */
  void offerFirst(int number) {
    if (tries == 0) {
      putFirst(number);
    }
  }

  void putLast(Collection<Integer> numbers) {
    List<Integer> moved = among(numbers::contains);
    order.removeAll(moved);
    order.addAll(moved);
  }

  /**
   * She tries that organisation, so it goes to the end of her order. This gives the index of the
   * process. It is her usual one, or the next after one that has not answered her. Lights pick a
   * process that runs, so with them she skips only the one that they picked last time. Without
   * them, each silent organisation moves her on by one, since the same process may be down at all.
   */
  int turnTo(int number, int usual, boolean isLit, int processes) {
    Turn last = unanswered.get(number);
    boolean skips = last != null && (!isLit || last.equals(new Turn(usual, true)));
    int shift = isLit ? 0 : unanswered.size();
    int process = (last != null && skips ? last.process + 1 : usual + shift) % processes;
    note(number, new Turn(process, isLit));
    return process;
  }

  /** The same for a process that she has chosen herself. */
  void turnTo(Peer process, boolean isLit) {
    note(process.number(), new Turn(process.index(), isLit));
  }

  private void note(int number, Turn turn) {
    putLast(List.of(number));
    unanswered.put(number, turn);
    isLastAnswered = false;
  }

  /** Whether she has tried that organisation, and has had no word since. */
  boolean isUnanswered(int number) {
    return unanswered.containsKey(number);
  }

  long nextTryAt() {
    return triedAt + gap;
  }

  /** The same, if a try that had no answer at all costs her only this long. */
  long nextTryAt(int unansweredGap) {
    return triedAt + (isLastAnswered ? gap : Math.min(gap, unansweredGap));
  }

  /** She makes a try. The gaps start afresh once she has let the longest pass unused. */
  void spend(long now, IntUnaryOperator draw) {
    tries = (now - nextTryAt() < LONGEST_GAP ? tries : 0) + 1;
    triedAt = now;
    gap = tries < quick ? 0 : Math.min(FIRST_GAP << Math.min(tries - quick, 3), LONGEST_GAP);
    gap -= gap == 0 ? 0 : draw.applyAsInt(gap / 8);
  }

  void answeredBy(Peer node) {
    unanswered.remove(node.number());
    isLastAnswered |= order.getLast() == node.number();
  }

  /** Whether her quick tries are spent, and one more. */
  boolean isPastQuick() {
    return tries > quick;
  }

  /** Her last try brought one of the few words that she must collect, so it does not count. */
  void refund() {
    tries = Math.max(0, tries - 1);
    gap = 0;
  }

  void startAfresh() {
    tries = 0;
    gap = 0;
  }
}
