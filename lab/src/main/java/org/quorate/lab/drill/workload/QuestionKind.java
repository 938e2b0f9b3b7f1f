package org.quorate.lab.drill.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionRule;

/**
 * A kind of question in a workload, and how simulated members answer it.
 *
 * @param abstainShare how many abstain; with none and no options, nobody may
 * @param options 0 for yes or no
 */
public record QuestionKind(double abstainShare, int options, int choose) {
  static final QuestionKind PLAIN = new QuestionKind(0, 0, 1);

  static QuestionKind read(JsonFields f) {
    int options = f.has("options") ? (int) f.integer("options", 0, QuestionRule.MAX_OPTIONS) : 0;
    int choose = f.has("choose") ? (int) f.integer("choose", 1, Math.max(1, options)) : 1;
    return new QuestionKind(f.numberOrZero("abstain_share", 1), options, choose);
  }

  QuestionRule rule() {
    if (options == 0) {
      return QuestionRule.yesOrNo(abstainShare > 0, Majority.MORE_THAN_HALF);
    }
    List<String> names = IntStream.rangeClosed(1, options).mapToObj(o -> "Option " + o).toList();
    return QuestionRule.among(names, choose, Majority.PLURALITY);
  }

  /**
   * The boxes that one member marks. Among options, the share is the chance of each further one.
   */
  List<Integer> draw(double yesShare, RandomGenerator random) {
    if (abstainShare > 0 && random.nextDouble() < abstainShare) {
      return List.of();
    }
    if (options == 0) {
      return random.nextDouble() < yesShare ? List.of(0) : no();
    }
    List<Integer> left = new ArrayList<>(IntStream.range(0, options).boxed().toList());
    List<Integer> marked = new ArrayList<>();
    do {
      // Early options are likelier, so that the counts differ and a mix-up shows.
      int place = random.nextInt(1 + random.nextInt(left.size()));
      marked.add(left.remove(/* index */ place));
    } while (marked.size() < choose && random.nextDouble() < yesShare);
    Collections.sort(marked);
    return marked;
  }

  /** Another valid answer than this one. */
  List<Integer> otherThan(List<Integer> marked) {
    return marked.equals(List.of(0)) ? no() : List.of(0);
  }

  private List<Integer> no() {
    return equals(PLAIN) ? List.of() : List.of(1);
  }
}
