package org.quorate.protocol.lab;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.quorate.protocol.AnswerText;
import org.quorate.protocol.BallotLayout;
import org.quorate.protocol.QuestionRule;

/** A ballot's answers as text: one digit for each, which for a plain question is 1 for yes. */
public final class Answers {
  private Answers() {}

  public static boolean[] parse(String digits, int questions) {
    if (digits.length() != questions || !digits.matches("[01]*")) {
      throw new IllegalArgumentException(
          "give the answers as " + questions + " digits, 1 for yes and 0 for no");
    }
    boolean[] answers = new boolean[questions];
    for (int q = 0; q < questions; q++) {
      answers[q] = digits.charAt(q) == '1';
    }
    return answers;
  }

  public static String format(boolean[] answers) {
    StringBuilder digits = new StringBuilder(answers.length);
    for (boolean answer : answers) {
      digits.append(answer ? '1' : '0');
    }
    return digits.toString();
  }

  /** Digits where each question is one, and otherwise words. {@link AnswerText} reads both. */
  public static String show(BallotLayout layout, boolean[] answers) {
    return answers.length == layout.rules().size()
        ? format(answers)
        : AnswerText.format(layout, answers);
  }

  /** Valid answers, in which each number of marks that a question allows is as likely. */
  public static boolean[] random(BallotLayout layout, RandomGenerator random) {
    return layout.mark(layout.rules().stream().map(rule -> boxes(rule, random)).toList());
  }

  /** Valid answers that differ from these in every question. */
  public static boolean[] otherThan(
      BallotLayout layout, boolean[] answers, RandomGenerator random) {
    List<List<Integer>> all = new ArrayList<>();
    while (all.size() < layout.rules().size()) {
      List<Integer> boxes = boxes(layout.rules().get(all.size()), random);
      if (!boxes.equals(layout.marked(answers, all.size()))) {
        all.add(boxes);
      }
    }
    return layout.mark(all);
  }

  private static List<Integer> boxes(QuestionRule rule, RandomGenerator random) {
    List<Integer> boxes = new ArrayList<>(IntStream.range(0, rule.boxes()).boxed().toList());
    Collections.shuffle(boxes, random);
    return boxes.stream().limit(random.nextInt(rule.choose() + 1)).sorted().toList();
  }
}
