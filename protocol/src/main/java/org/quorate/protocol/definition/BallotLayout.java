package org.quorate.protocol.definition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.group.Scalar;
import org.quorate.protocol.batch.Refusal;

/**
 * How questions become the bits that a ballot proves. The bits come in three runs:
 *
 * <ol>
 *   <li>the <i>answers</i>, which are packed, shared and counted;
 *   <li>slack bits, which say how many choices she left unused;
 *   <li><i>implied</i> bits, each a number less some of a question's other bits times their
 *       factors.
 * </ol>
 *
 * <p>Nobody sends a value for an implied bit. Everyone derives it, so the proof that it is 0 or 1
 * is the proof that she kept to the question's rule.
 */
public final class BallotLayout {
  /** Each costs two fixed-base tables in every process. */
  public static final int MAX_BITS = 1024;

  /** An implied bit of a question, over the ballot's own numbers for the sent bits. */
  private record Limit(int question, int constant, int[] bits, int[] factors) {}

  private final List<QuestionRule> rules;
  private final List<QuestionBits> questions;
  private final int[] firstAnswers;
  private final List<Limit> limits = new ArrayList<>();
  private final int answers;
  private final int sent;

  /** The questions of one ballot. */
  public BallotLayout(List<QuestionRule> rules) {
    this(rules, MAX_BITS);
  }

  private BallotLayout(List<QuestionRule> rules, int maxBits) {
    Parameters.within(rules.size(), 1, Parameters.MAX_QUESTIONS, "the number of questions");
    this.rules = List.copyOf(rules);
    firstAnswers = new int[rules.size()];
    questions = rules.stream().map(QuestionBits::of).toList();
    answers = questions.stream().mapToInt(QuestionBits::answers).sum();
    int answer = 0;
    int slack = answers;
    for (int q = 0; q < firstAnswers.length; q++) {
      firstAnswers[q] = answer;
      addLimits(q, slack);
      slack += questions.get(q).slackBits();
      answer += questions.get(q).answers();
    }
    sent = slack;
    if (bits() > maxBits) {
      throw new Malformed(
          "the questions and options take %d bits, and a ballot holds %d: leave some out"
              .formatted(bits(), maxBits));
    }
  }

  private void addLimits(int question, int firstSlack) {
    int own = questions.get(question).answers();
    for (QuestionBits.Implied implied : questions.get(question).implied()) {
      limits.add(
          new Limit(
              question,
              implied.constant(),
              implied.bits().stream()
                  .mapToInt(
                      bit -> bit < own ? firstAnswers[question] + bit : firstSlack + bit - own)
                  .toArray(),
              implied.factors().stream().mapToInt(factor -> factor).toArray()));
    }
  }

  /** The questions of a whole election, which may be more than one ballot could hold. */
  public static BallotLayout ofElection(List<QuestionRule> rules) {
    return new BallotLayout(rules, Integer.MAX_VALUE);
  }

  /** Questions of yes or no, each of which is one answer. */
  public static BallotLayout plain(int questions) {
    Parameters.within(questions, 1, Parameters.MAX_QUESTIONS, "the number of questions");
    return new BallotLayout(Collections.nCopies(questions, QuestionRule.PLAIN));
  }

  public List<QuestionRule> rules() {
    return rules;
  }

  public int answers() {
    return answers;
  }

  /** The answers and the slack bits. */
  public int sent() {
    return sent;
  }

  public int bits() {
    return sent + limits.size();
  }

  /** Where a question's answers begin. */
  public int firstAnswer(int question) {
    return firstAnswers[question];
  }

  /**
   * Returns the answers of a member with these choices. Each is the boxes that she marks, the
   * options from her first to her last, or each option's score. Boxes and options count from 0.
   *
   * @throws IllegalArgumentException if a question does not allow them
   */
  public boolean[] mark(List<List<Integer>> boxes) {
    Parameters.within(boxes.size(), rules.size(), rules.size(), "the number of answers");
    boolean[] marked = new boolean[answers];
    for (int q = 0; q < rules.size(); q++) {
      boolean[] own = questions.get(q).mark(boxes.get(q));
      System.arraycopy(own, 0, marked, firstAnswers[q], own.length);
    }
    return check(marked);
  }

  /**
   * The answers of a member who marks no box: she abstains where she may, and says no elsewhere.
   */
  public boolean[] unmarked() {
    return mark(Collections.nCopies(rules.size(), List.of()));
  }

  /** The choice that some answers hold for a question, as {@link #mark} takes it. */
  public List<Integer> marked(boolean[] given, int question) {
    return questions.get(question).choice(answersTo(question, given));
  }

  private boolean[] answersTo(int question, boolean[] given) {
    int first = firstAnswers[question];
    return Arrays.copyOfRange(given, first, first + questions.get(question).answers());
  }

  /**
   * Returns these answers.
   *
   * @throws IllegalArgumentException unless a valid ballot can hold them
   */
  public boolean[] check(boolean[] given) {
    var _ = allBits(given);
    return given;
  }

  /** Returns the answers, followed by the slack and implied bits that make them valid. */
  public boolean[] allBits(boolean[] given) {
    if (given.length != answers) {
      throw Refusal.WRONG_STEP.because("there must be " + answers + " answers");
    }
    boolean[] all = Arrays.copyOf(given, bits());
    int next = answers;
    for (int q = 0; next < sent; q++) {
      for (boolean slack : questions.get(q).slack(answersTo(q, given))) {
        all[next++] = slack;
      }
    }
    for (Limit limit : limits) {
      int left = limit.constant;
      for (int i = 0; i < limit.bits.length; i++) {
        left -= limit.factors[i] * (all[limit.bits[i]] ? 1 : 0);
      }
      if (left >>> 1 != 0) {
        throw Refusal.WRONG_STEP.because(
            "question %d takes %s, or an abstention"
                .formatted(limit.question + 1, questions.get(limit.question).limit()));
      }
      all[next++] = left == 1;
    }
    return all;
  }

  /**
   * Extends one value for each sent bit with those of the implied bits.
   *
   * @param unit what stands for 1: zero among the proof's nonces, and e among its responses
   */
  public List<Scalar> complete(List<Scalar> values, Scalar unit) {
    if (limits.isEmpty()) {
      return values;
    }
    List<Scalar> all = new ArrayList<>(values.subList(0, sent));
    for (Limit limit : limits) {
      Scalar left = times(limit.constant, unit);
      for (int i = 0; i < limit.bits.length; i++) {
        Scalar term = times(Math.abs(limit.factors[i]), values.get(limit.bits[i]));
        left = limit.factors[i] < 0 ? left.add(term) : left.subtract(term);
      }
      all.add(left);
    }
    return all;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof BallotLayout that && rules.equals(that.rules);
  }

  @Override
  public int hashCode() {
    return rules.hashCode();
  }

  private static Scalar times(int weight, Scalar value) {
    return weight == 1 ? value : Scalar.of(weight).multiply(value);
  }
}
