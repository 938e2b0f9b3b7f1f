package org.quorate.protocol.definition;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A bit for each box, and one for abstention if she may mark several. The slack bits say how many
 * marks she left unused.
 *
 * @param limited false for a plain yes or no, whose one bit needs no implied one
 */
record BoxBits(int boxes, int most, boolean limited) implements QuestionBits {
  @Override
  public int answers() {
    return boxes + (most > 1 ? 1 : 0);
  }

  @Override
  public int slackBits() {
    return Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(most - 1) - 1);
  }

  @Override
  public List<Implied> implied() {
    if (!limited) {
      return List.of();
    }
    List<Integer> bits = IntStream.range(0, answers() + slackBits()).boxed().toList();
    return List.of(new Implied(most, bits, bits.stream().map(this::factor).toList()));
  }

  @Override
  public boolean[] mark(List<Integer> choice) {
    boolean[] answers = new boolean[answers()];
    choice.forEach(box -> answers[Parameters.within(box, 0, boxes - 1, "a box")] = true);
    if (most > 1) {
      answers[boxes] = choice.isEmpty();
    }
    return answers;
  }

  @Override
  public List<Integer> choice(boolean[] answers) {
    return IntStream.range(0, boxes).filter(box -> answers[box]).boxed().toList();
  }

  @Override
  public boolean[] slack(boolean[] answers) {
    int left = most;
    for (int i = 0; i < answers.length; i++) {
      left -= factor(i) * (answers[i] ? 1 : 0);
    }
    boolean[] slack = new boolean[slackBits()];
    for (int i = slack.length - 1; i >= 0; i--) {
      slack[i] = left >= 2 << i;
      left -= factor(answers.length + i) * (slack[i] ? 1 : 0);
    }
    return slack;
  }

  @Override
  public String limit() {
    return "at most " + most;
  }

  /**
   * A box uses one of her marks, and an abstention uses all. With the implied bit, the slack bits
   * add up to every number below {@code most} and to no other. So a member who does not abstain
   * marks at least one box.
   */
  private int factor(int bit) {
    if (bit < answers()) {
      return bit < boxes ? 1 : most;
    }
    int power = 2 << (bit - answers());
    return Math.min(power, most - power);
  }
}
