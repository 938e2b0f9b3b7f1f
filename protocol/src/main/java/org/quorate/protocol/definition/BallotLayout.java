package org.quorate.protocol.definition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Scalar;
import org.quorate.protocol.batch.Refusal;

/**
 * How questions become the bits that a ballot proves. The bits come in three runs:
 *
 * <ol>
 *   <li>the <i>answers</i>, which are packed, shared and counted;
 *   <li>slack bits, which say how many choices she left unused;
 *   <li>one <i>implied</i> bit for each question with a limit: the limit less the question's other
 *       bits, each times its weight.
 * </ol>
 *
 * <p>Nobody sends a value for an implied bit. Everyone derives it, so the proof that it is 0 or 1
 * is the proof that she kept to the limit.
 */
public final class BallotLayout {
  /** Each costs two fixed-base tables in every process. */
  public static final int MAX_BITS = 1024;

  /** A question on which she may abstain, and where its bits begin. */
  private record Limit(int question, QuestionRule rule, int firstAnswer, int firstSlack) {}

  private final List<QuestionRule> rules;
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
    answers = rules.stream().mapToInt(QuestionRule::answers).sum();
    int answer = 0;
    int slack = answers;
    for (int q = 0; q < firstAnswers.length; q++) {
      QuestionRule rule = rules.get(q);
      firstAnswers[q] = answer;
      if (rule.abstain()) {
        limits.add(new Limit(q, rule, answer, slack));
        slack += slackWeights(rule.choose()).length;
      }
      answer += rule.answers();
    }
    sent = slack;
    if (bits() > maxBits) {
      throw new IllegalArgumentException(
          "the questions and options take %d bits, and a ballot holds %d: leave some out"
              .formatted(bits(), maxBits));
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
   * Returns the answers of a member who marks these boxes, numbered from 0, in each question.
   *
   * @throws IllegalArgumentException if a question does not allow them
   */
  public boolean[] mark(List<List<Integer>> boxes) {
    Parameters.within(boxes.size(), rules.size(), rules.size(), "the number of answers");
    boolean[] marked = new boolean[answers];
    for (int q = 0; q < rules.size(); q++) {
      QuestionRule rule = rules.get(q);
      for (int box : boxes.get(q)) {
        marked[firstAnswers[q] + Parameters.within(box, 0, rule.boxes() - 1, "a box")] = true;
      }
      if (rule.choose() > 1) {
        marked[firstAnswers[q] + rule.boxes()] = boxes.get(q).isEmpty();
      }
    }
    return check(marked);
  }

  /**
   * The answers of a member who marks no box: she abstains where she may, and says no elsewhere.
   */
  public boolean[] unmarked() {
    return mark(Collections.nCopies(rules.size(), List.of()));
  }

  /** The boxes, numbered from 0, that some answers mark in a question. */
  public List<Integer> marked(boolean[] given, int question) {
    List<Integer> boxes = new ArrayList<>();
    for (int box = 0; box < rules.get(question).boxes(); box++) {
      if (given[firstAnswers[question] + box]) {
        boxes.add(box);
      }
    }
    return boxes;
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
    int implied = sent;
    for (Limit limit : limits) {
      int left = limit.rule.choose();
      for (int i = 0; i < limit.rule.answers(); i++) {
        left -= weight(limit.rule, i) * (given[limit.firstAnswer + i] ? 1 : 0);
      }
      int[] weights = slackWeights(limit.rule.choose());
      for (int i = weights.length - 1; i >= 0; i--) {
        boolean used = left >= 2 << i;
        all[limit.firstSlack + i] = used;
        left -= weights[i] * (used ? 1 : 0);
      }
      if (left >>> 1 != 0) {
        throw Refusal.WRONG_STEP.because(
            "question %d takes at most %d, or an abstention"
                .formatted(limit.question + 1, limit.rule.choose()));
      }
      all[implied++] = left == 1;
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
      Scalar left = times(limit.rule.choose(), unit);
      for (int i = 0; i < limit.rule.answers(); i++) {
        left = left.subtract(times(weight(limit.rule, i), values.get(limit.firstAnswer + i)));
      }
      int[] weights = slackWeights(limit.rule.choose());
      for (int i = 0; i < weights.length; i++) {
        left = left.subtract(times(weights[i], values.get(limit.firstSlack + i)));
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

  /** A box uses one of her choices, and an abstention uses all. */
  private static int weight(QuestionRule rule, int answer) {
    return answer < rule.boxes() ? 1 : rule.choose();
  }

  /**
   * With the implied bit, whose weight is 1, these add up to every number below {@code choose} and
   * to no other. So a member who does not abstain marks at least one box.
   */
  private static int[] slackWeights(int choose) {
    int count = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(choose - 1) - 1);
    int[] weights = new int[count];
    Arrays.setAll(weights, i -> Math.min(2 << i, choose - (2 << i)));
    return weights;
  }

  private static Scalar times(int weight, Scalar value) {
    return weight == 1 ? value : Scalar.of(weight).multiply(value);
  }
}
