package org.quorate.voter.member;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Goes round some organisations in a random order. Each round repeats the last one's order, so she
 * tries all the others before she tries one again.
 */
public final class Turns {
  private final List<Integer> left = new ArrayList<>();
  private final List<Integer> had = new ArrayList<>();
  private int round;

  public Turns(int count, RandomGenerator random) {
    for (int number = 1; number <= count; number++) {
      left.add(number);
    }
    Collections.shuffle(left, random);
  }

  /** The next that suits her. If none does, the next of any. */
  public int next(IntPredicate suits) {
    for (int rounds = 0; rounds < 2; rounds++) {
      while (!left.isEmpty()) {
        int next = takeFirst();
        if (suits.test(next)) {
          return next;
        }
      }
      refill();
    }
    return takeFirst();
  }

  /** All of them, in the order in which their turns will come. */
  Stream<Integer> upcoming() {
    return Stream.concat(left.stream(), had.stream());
  }

  /** Moves these to the end of this round. */
  void putLast(Collection<Integer> numbers) {
    numbers.forEach(
        number -> {
          if (left.remove(/* element */ number)) {
            left.add(number);
          }
        });
  }

  /** Moves this one to the front of this round. */
  void putFirst(int number) {
    left.removeIf(other -> other == number);
    had.removeIf(other -> other == number);
    left.addFirst(number);
  }

  /** Which of an organisation's processes a member asks. It is the next one in each round. */
  public int index(int member, int processes) {
    return Math.floorMod((long) member + round, processes);
  }

  private int takeFirst() {
    had.add(left.removeFirst());
    return had.getLast();
  }

  private void refill() {
    round++;
    left.addAll(had);
    had.clear();
  }
}
