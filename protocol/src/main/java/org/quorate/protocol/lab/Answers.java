package org.quorate.protocol.lab;

import java.util.random.RandomGenerator;

/** A ballot's answers as text: one digit per question, 1 for yes and 0 for no. */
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

  public static boolean[] random(int questions, RandomGenerator random) {
    boolean[] answers = new boolean[questions];
    for (int q = 0; q < questions; q++) {
      answers[q] = random.nextBoolean();
    }
    return answers;
  }
}
