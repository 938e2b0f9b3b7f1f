package org.quorate.protocol.paper;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.QuestionRule;

/**
 * Votes to publish in place of too few paper ballots' own. They give the same decisions, so anyone
 * can check that so many ballots could have brought those about, and learns no more than that.
 */
public final class StandInVotes {
  /** One paper ballot's answer to the question, and its weight. */
  public record Marked(int weight, PaperVotes answer) {}

  private static final int LEAST_STEPS = 50_000;
  private static final int STEPS_FOR_A_BALLOT = 10;

  /** Enough different answers to draw from, for a question of any kind. */
  private static final int ANSWERS_DRAWN = 4096;

  private StandInVotes() {}

  /**
   * No votes at all, if the paper changes no decision. Otherwise it gives two ballots random
   * answers, or small changes, again and again, and keeps each change that leaves the decisions as
   * they are.
   */
  public static PaperVotes of(
      QuestionRule rule,
      boolean quorate,
      PaperVotes online,
      List<Marked> real,
      RandomGenerator random) {
    List<Marked> ballots = new ArrayList<>(real);
    PaperVotes total = online;
    for (Marked ballot : ballots) {
      total = total.plus(ballot.weight, ballot.answer);
    }
    var decisions = total.decide(rule, quorate).decisions();
    if (decisions.equals(online.decide(rule, quorate).decisions())) {
      return PaperVotes.none(rule);
    }
    BallotLayout layout = new BallotLayout(List.of(rule));
    List<PaperVotes> answers =
        Stream.generate(
                () ->
                    random.nextInt(8) == 0
                        ? PaperVotes.none(rule)
                        : PaperVotes.of(layout.mark(List.of(anyChoice(rule, random)))))
            .limit(ANSWERS_DRAWN)
            .toList();
    for (long left = LEAST_STEPS + (long) STEPS_FOR_A_BALLOT * ballots.size(); left > 0; left--) {
      Map<Integer, Marked> changes = new HashMap<>();
      PaperVotes tried = total;
      for (int at : random.ints(2, 0, ballots.size()).distinct().toArray()) {
        Marked old = ballots.get(at);
        PaperVotes answer =
            random.nextBoolean() || old.answer.valid() == 0
                ? answers.get(random.nextInt(answers.size()))
                : nudged(layout, old.answer, random);
        changes.put(at, new Marked(old.weight, answer));
        tried = tried.plus(-old.weight, old.answer).plus(old.weight, answer);
      }
      if (decisions.equals(tried.decide(rule, quorate).decisions())) {
        changes.forEach(ballots::set);
        total = tried;
      }
    }
    return total.plus(-1, online);
  }

  /** It differs in two boxes at most. Where a paper decides many places, few others would do. */
  private static PaperVotes nudged(BallotLayout layout, PaperVotes answer, RandomGenerator random) {
    QuestionRule rule = layout.rules().getFirst();
    boolean[] bits = new boolean[answer.counts().size()];
    IntStream.range(0, bits.length).forEach(a -> bits[a] = answer.counts().get(a) > 0);
    List<Integer> choice = new ArrayList<>(layout.marked(bits, 0));
    int one = random.nextInt(rule.boxes());
    int other = random.nextInt(rule.boxes());
    if (rule.method() == CountingMethod.VOTES) {
      List<Integer> boxes =
          IntStream.range(0, rule.boxes())
              .filter(box -> choice.contains(box) != (box == one || box == other))
              .boxed()
              .toList();
      return boxes.size() > rule.choose() ? answer : PaperVotes.of(layout.mark(List.of(boxes)));
    }
    if (choice.isEmpty()) {
      return answer;
    }
    if (rule.method().isRanked()) {
      Collections.swap(choice, one, other);
    } else {
      choice.set(one, random.nextInt(rule.topScore() + 1));
    }
    return PaperVotes.of(layout.mark(List.of(choice)));
  }

  static List<Integer> anyChoice(QuestionRule rule, RandomGenerator random) {
    List<Integer> boxes = new ArrayList<>(IntStream.range(0, rule.boxes()).boxed().toList());
    Collections.shuffle(boxes, random);
    if (rule.method() == CountingMethod.VOTES) {
      return boxes.stream().limit(random.nextInt(rule.choose() + 1)).sorted().toList();
    }
    if (random.nextInt(8) == 0) {
      return List.of();
    }
    return rule.method().isRanked()
        ? boxes
        : random.ints(boxes.size(), 0, rule.topScore() + 1).boxed().toList();
  }
}
