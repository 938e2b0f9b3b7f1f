package org.quorate.protocol.definition;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.base.Malformed;

/** A bit for each pair of options, set if she prefers the earlier, and then one for abstention. */
record RankBits(int options) implements QuestionBits {
  @Override
  public int answers() {
    return abstention() + 1;
  }

  /**
   * No three options form a cycle, so the pairs give one order. An abstention clears the pairs of
   * neighbours, and with no cycle that clears all.
   */
  @Override
  public List<Implied> implied() {
    List<Implied> all = new ArrayList<>();
    for (int a = 0; a + 1 < options; a++) {
      all.add(new Implied(1, List.of(pair(a, a + 1), abstention()), List.of(1, 1)));
    }
    for (int a = 0; a < options; a++) {
      for (int b = a + 1; b < options; b++) {
        for (int c = b + 1; c < options; c++) {
          all.add(new Implied(1, List.of(pair(a, b), pair(b, c), pair(a, c)), List.of(1, 1, -1)));
        }
      }
    }
    return all;
  }

  @Override
  public boolean[] mark(List<Integer> order) {
    if (!order.isEmpty() && !order.stream().sorted().toList().equals(all())) {
      throw new Malformed("a ranking has " + limit());
    }
    boolean[] answers = new boolean[answers()];
    for (int a = 0; a < options; a++) {
      for (int b = a + 1; b < options; b++) {
        answers[pair(a, b)] = order.indexOf(a) < order.indexOf(b);
      }
    }
    answers[abstention()] = order.isEmpty();
    return answers;
  }

  @Override
  public List<Integer> choice(boolean[] answers) {
    if (answers[abstention()]) {
      return List.of();
    }
    List<Long> counts =
        IntStream.range(0, answers.length).mapToObj(i -> answers[i] ? 1L : 0L).toList();
    List<Long> below = Pairwise.bordaPoints(table(counts, 1));
    return all().stream().sorted(Comparator.comparingLong(option -> -below.get(option))).toList();
  }

  @Override
  public String limit() {
    return "every option once";
  }

  /** The weight that prefers each row's option to each column's. */
  List<List<Long>> table(List<Long> counts, long voting) {
    return all().stream()
        .map(a -> all().stream().map(b -> preferring(a, b, counts, voting)).toList())
        .toList();
  }

  private long preferring(int a, int b, List<Long> counts, long voting) {
    if (a == b) {
      return 0;
    }
    return a < b ? counts.get(pair(a, b)) : voting - counts.get(pair(b, a));
  }

  private List<Integer> all() {
    return IntStream.range(0, options).boxed().toList();
  }

  private int pair(int earlier, int later) {
    return earlier * (2 * options - earlier - 1) / 2 + later - earlier - 1;
  }

  private int abstention() {
    return options * (options - 1) / 2;
  }
}
