package org.quorate.protocol.definition;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.quorate.base.Malformed;

/** Answers as a member types them: {@code yes}, {@code no}, {@code abstain}, or {@code 1+3}. */
public final class AnswerText {
  private AnswerText() {}

  /**
   * Reads one word for each question, parted by commas or spaces. Where no question has options,
   * single letters or digits need nothing between them, as in {@code 101}.
   */
  public static boolean[] parse(BallotLayout layout, String text) {
    List<QuestionRule> rules = layout.rules();
    String list = text.strip().replaceAll("\\s*+\\+\\s*+", "+");
    boolean compact =
        list.matches("[01ynYN]+") && rules.stream().noneMatch(QuestionRule::hasOptions);
    String[] words = compact ? list.split("") : list.split("[,\\s]+", -1);
    if (words.length != rules.size()) {
      throw new Malformed(
          "your ballot has %d questions, but %d answers were given; answer each, as in %s"
              .formatted(rules.size(), words.length, example(rules)));
    }
    List<List<Integer>> boxes = new ArrayList<>();
    for (int q = 0; q < words.length; q++) {
      try {
        boxes.add(boxes(rules.get(q), words[q]));
      } catch (IllegalArgumentException e) {
        throw new Malformed("answer " + (q + 1) + " " + e.getMessage(), e);
      }
    }
    return layout.mark(boxes);
  }

  /**
   * Returns the boxes that one answer marks.
   *
   * @throws IllegalArgumentException with what is wrong, in words that can follow "that"
   */
  public static List<Integer> boxes(QuestionRule rule, String typed) {
    String word = typed.strip().toLowerCase(Locale.ROOT);
    if (rule.abstain() && word.equals("abstain")) {
      return List.of();
    }
    if (rule.method() != CountingMethod.VOTES) {
      return oneForEach(rule, word);
    }
    if (rule.hasOptions()) {
      return options(rule, word);
    }
    return switch (word) {
      case "yes", "y", "1" -> List.of(0);
      case "no", "n", "0" -> rule.abstain() ? List.of(1) : List.of();
      default -> throw new Malformed("is not " + allowed(rule));
    };
  }

  /** What may be typed for a question. */
  public static String allowed(QuestionRule rule) {
    if (!rule.hasOptions()) {
      return rule.abstain() ? "yes, no or abstain" : "yes or no";
    }
    if (rule.method() == CountingMethod.SCORE) {
      return "%d scores from 0 to %d joined by +, in the options' order, or abstain"
          .formatted(rule.boxes(), rule.topScore());
    }
    if (rule.method().isRanked()) {
      return "all the numbers from 1 to %d joined by +, your first choice first, or abstain"
          .formatted(rule.boxes());
    }
    return rule.choose() == 1
        ? "a number from 1 to %d, or abstain".formatted(rule.boxes())
        : "up to %d numbers from 1 to %d joined by +, or abstain"
            .formatted(rule.choose(), rule.boxes());
  }

  /** Returns what {@link #parse} reads. */
  public static String format(BallotLayout layout, boolean[] answers) {
    return IntStream.range(0, layout.rules().size())
        .mapToObj(q -> word(layout.rules().get(q), layout.marked(answers, q)))
        .collect(joining(","));
  }

  /** Returns what {@link #boxes} reads. */
  public static String word(QuestionRule rule, List<Integer> boxes) {
    if (boxes.isEmpty()) {
      return rule.abstain() ? "abstain" : "no";
    }
    if (rule.hasOptions()) {
      return boxes.stream()
          .map(box -> Integer.toString(box + firstNumber(rule)))
          .collect(joining("+"));
    }
    return boxes.getFirst() == 0 ? "yes" : "no";
  }

  /** She numbers options from 1, and scores from 0. */
  private static int firstNumber(QuestionRule rule) {
    return rule.method() == CountingMethod.SCORE ? 0 : 1;
  }

  private static List<Integer> oneForEach(QuestionRule rule, String word) {
    try {
      List<Integer> choice =
          Arrays.stream(word.split("\\+", -1))
              .map(number -> Integer.parseInt(number.strip()) - firstNumber(rule))
              .toList();
      var _ = QuestionBits.of(rule).mark(choice);
      return choice;
    } catch (IllegalArgumentException e) {
      throw new Malformed("is not " + allowed(rule), e);
    }
  }

  private static List<Integer> options(QuestionRule rule, String word) {
    List<Integer> boxes = new ArrayList<>();
    for (String number : word.split("\\+", -1)) {
      int box = number.strip().matches("[0-9]{1,3}") ? Integer.parseInt(number.strip()) - 1 : -1;
      if (box < 0 || box >= rule.boxes() || boxes.size() == rule.choose()) {
        throw new Malformed("is not " + allowed(rule));
      }
      if (boxes.contains(box)) {
        throw new Malformed("names an option twice");
      }
      boxes.add(box);
    }
    return boxes.stream().sorted().toList();
  }

  private static String example(List<QuestionRule> rules) {
    return rules.stream().map(rule -> word(rule, example(rule))).collect(joining(","));
  }

  private static List<Integer> example(QuestionRule rule) {
    return switch (rule.method()) {
      case VOTES -> IntStream.range(0, Math.min(2, rule.choose())).boxed().toList();
      case SCORE -> Collections.nCopies(rule.boxes(), rule.topScore());
      case BORDA, SCHULZE -> IntStream.range(0, rule.boxes()).boxed().toList();
    };
  }
}
