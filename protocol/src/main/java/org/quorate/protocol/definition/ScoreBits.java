package org.quorate.protocol.definition;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.base.Malformed;

/** For each option, a bit for each score from 1 to {@code top}. Then one for abstention. */
record ScoreBits(int options, int top) implements QuestionBits {
  @Override
  public int answers() {
    return abstention() + 1;
  }

  /** An option's implied bit is that of the score 0. */
  @Override
  public List<Implied> implied() {
    return IntStream.range(0, options)
        .mapToObj(
            o ->
                IntStream.concat(
                    IntStream.range(o * top, o * top + top), IntStream.of(abstention())))
        .map(bits -> new Implied(1, bits.boxed().toList(), Collections.nCopies(top + 1, 1)))
        .toList();
  }

  @Override
  public boolean[] mark(List<Integer> scores) {
    if (!scores.isEmpty() && scores.size() != options) {
      throw new Malformed("a scored question takes " + limit());
    }
    boolean[] answers = new boolean[answers()];
    for (int bit = 0; bit < scores.size() * top; bit++) {
      answers[bit] = Parameters.within(scores.get(bit / top), 0, top, "a score") == bit % top + 1;
    }
    answers[abstention()] = scores.isEmpty();
    return answers;
  }

  @Override
  public List<Integer> choice(boolean[] answers) {
    return IntStream.range(0, answers[abstention()] ? 0 : options)
        .mapToObj(
            o -> IntStream.rangeClosed(1, top).filter(score -> answers[o * top + score - 1]).sum())
        .toList();
  }

  @Override
  public String limit() {
    return "one score for each option";
  }

  /** For each option, the weight that gave it each score from 0. */
  List<List<Long>> table(List<Long> counts, long voting) {
    List<List<Long>> table = new ArrayList<>();
    for (int o = 0; o < options; o++) {
      List<Long> row = new ArrayList<>(counts.subList(o * top, o * top + top));
      row.addFirst(voting - row.stream().mapToLong(count -> count).sum());
      table.add(List.copyOf(row));
    }
    return table;
  }

  static List<Long> points(List<List<Long>> table) {
    return table.stream()
        .map(row -> IntStream.range(0, row.size()).mapToLong(score -> score * row.get(score)).sum())
        .toList();
  }

  private int abstention() {
    return options * top;
  }
}
