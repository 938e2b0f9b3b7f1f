package org.quorate.protocol.definition;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/**
 * How a question is answered and decided.
 *
 * @param abstain whether she may abstain. Among options she always may, by choosing none
 * @param options empty for a question of yes or no
 * @param choose how many options she may choose, and how many are carried; 1 for yes or no
 */
public record QuestionRule(boolean abstain, List<String> options, int choose, Majority majority) {
  /** Yes or no, carried by more than half. Every question of version 1 is of this kind. */
  public static final QuestionRule PLAIN = yesOrNo(false, Majority.MORE_THAN_HALF);

  /** Their count is one byte. */
  public static final int MAX_OPTIONS = 255;

  public QuestionRule {
    options = List.copyOf(options);
    if (!options.isEmpty()) {
      Parameters.within(options.size(), 2, MAX_OPTIONS, "the number of options");
      DefinitionRules.checkOptions(options);
      if (!abstain) {
        throw new IllegalArgumentException("a member may always choose none of the options");
      }
    }
    Parameters.within(choose, 1, Math.max(1, options.size()), "the number to choose");
  }

  public static QuestionRule yesOrNo(boolean abstain, Majority majority) {
    return new QuestionRule(abstain, List.of(), 1, majority);
  }

  public static QuestionRule among(List<String> options, int choose, Majority majority) {
    return new QuestionRule(true, options, choose, majority);
  }

  public boolean hasOptions() {
    return !options.isEmpty();
  }

  /** The boxes that she can mark: yes alone, yes and no, or the options. */
  public int boxes() {
    return hasOptions() ? options.size() : abstain ? 2 : 1;
  }

  /** Its counted bits: the boxes, and abstention where their counts do not give it. */
  public int answers() {
    return boxes() + (choose > 1 ? 1 : 0);
  }

  /** How it is decided, in words. */
  public String summary() {
    String needs = majority + (abstain ? " of those who do not abstain" : " of the votes");
    if (!hasOptions()) {
      return "needs " + needs;
    }
    String places = choose == 1 ? "choose 1" : "choose up to " + choose;
    return places
        + (majority.equals(Majority.PLURALITY)
            ? "; the most votes win"
            : "; a winner needs " + needs);
  }

  static QuestionRule read(ByteReader in) {
    return new QuestionRule(
        in.flag(), in.list(in.u8(), ByteReader::text), in.u8(), Majority.read(in));
  }

  void write(ByteWriter out) {
    out.u8(abstain ? 1 : 0).u8(options.size());
    options.forEach(out::text);
    majority.write(out.u8(choose));
  }
}
