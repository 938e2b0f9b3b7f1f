package org.quorate.lab.drill.workload;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.quorate.lab.drill.Words;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionRule;

/**
 * A kind of question in a workload, and how simulated members answer it.
 *
 * @param abstainShare how many abstain; with none and no options, nobody may
 * @param options 0 for yes or no
 */
public record QuestionKind(double abstainShare, int options, int choose, CountingMethod method) {
  static final QuestionKind PLAIN = new QuestionKind(0, 0, 1, CountingMethod.VOTES);

  private static final int TOP_SCORE = 5;

  static QuestionKind read(JsonFields f) {
    int options = f.has("options") ? (int) f.integer("options", 0, QuestionRule.MAX_OPTIONS) : 0;
    int choose = f.has("choose") ? (int) f.integer("choose", 1, Math.max(1, options)) : 1;
    CountingMethod method =
        f.has("method")
            ? Words.parse(CountingMethod.values(), "method", f.text("method"))
            : CountingMethod.VOTES;
    if (options == 0 && method != CountingMethod.VOTES) {
      throw new IllegalArgumentException("that method needs options");
    }
    return new QuestionKind(f.numberOrZero("abstain_share", 1), options, choose, method);
  }

  QuestionRule rule() {
    if (options == 0) {
      return QuestionRule.yesOrNo(abstainShare > 0, Majority.MORE_THAN_HALF);
    }
    List<String> names = IntStream.rangeClosed(1, options).mapToObj(o -> "Option " + o).toList();
    return QuestionRule.counted(
        method, names, choose, method == CountingMethod.SCORE ? TOP_SCORE : 0);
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
    if (method == CountingMethod.SCORE) {
      return random.ints(options, 0, TOP_SCORE + 1).boxed().toList();
    }
    List<Integer> left = new ArrayList<>(IntStream.range(0, options).boxed().toList());
    List<Integer> marked = new ArrayList<>();
    do {
      // Early options are likelier, so that the counts differ and a mix-up shows.
      int place = random.nextInt(1 + random.nextInt(left.size()));
      marked.add(left.remove(/* index */ place));
    } while (method.isRanked()
        ? !left.isEmpty()
        : marked.size() < choose && random.nextDouble() < yesShare);
    if (!method.isRanked()) {
      Collections.sort(marked);
    }
    return marked;
  }

  /** Another valid answer than this one. */
  List<Integer> otherThan(List<Integer> marked) {
    if (method != CountingMethod.VOTES) {
      return marked.isEmpty()
          ? IntStream.range(0, options).mapToObj(o -> method.isRanked() ? o : 1).toList()
          : List.of();
    }
    return marked.equals(List.of(0)) ? no() : List.of(0);
  }

  private List<Integer> no() {
    return equals(PLAIN) ? List.of() : List.of(1);
  }
}
