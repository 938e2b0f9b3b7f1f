package org.quorate.client.member;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** Goes round some organisations in random order. Each has its turn in every round. */
final class Turns {
  private final int count;
  private final RandomGenerator random;
  private final List<Integer> left = new ArrayList<>();
  private int round = -1;

  Turns(int count, RandomGenerator random) {
    this.count = count;
    this.random = random;
    refill();
  }

  /** The next that suits her. If none does, the next of any. */
  int next(IntPredicate suits) {
    for (int rounds = 0; rounds < 2; rounds++) {
      while (!left.isEmpty()) {
        int next = left.removeFirst();
        if (suits.test(next)) {
          return next;
        }
      }
      refill();
    }
    return left.removeFirst();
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
    left.addFirst(number);
  }

  /** Which of an organisation's processes a member asks. It is the next one in each round. */
  int index(int member, int processes) {
    return Math.floorMod((long) member + round, processes);
  }

  private void refill() {
    round++;
    left.clear();
    for (int number = 1; number <= count; number++) {
      left.add(number);
    }
    Collections.shuffle(left, random);
  }
}
