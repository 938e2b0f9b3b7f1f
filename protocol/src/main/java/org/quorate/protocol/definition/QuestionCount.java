package org.quorate.protocol.definition;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/**
 * One question's votes and what they decide, in whole numbers only.
 *
 * @param votes for yes and then no, or for each option. Where she scores or ranks they are points,
 *     and by Schulze's rule how many others the option beats
 * @param voting the weight of the ballots that do not abstain, of which a majority is needed
 * @param decisions the motion's, or each option's
 * @param table a row for each option: the weight that prefers it to each option, or that gave it
 *     each score from 0. Empty where she marks boxes
 * @param spoilt the weight of the paper ballots that hold it and have no valid answer to it
 */
public record QuestionCount(
    QuestionRule rule,
    List<Long> votes,
    long voting,
    long abstain,
    List<Decision> decisions,
    List<List<Long>> table,
    long spoilt) {

  /** What became of a motion or an option. */
  public enum Decision {
    CARRIED,
    LOST,
    TIED,
    NO_VOTES,
    NOT_QUORATE;

    /** As in "not quorate". */
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  /** The weight of all ballots that hold the question. */
  public long cast() {
    return voting + abstain + spoilt;
  }

  public QuestionCount withSpoilt(long weight) {
    return new QuestionCount(rule, votes, voting, abstain, decisions, table, weight);
  }

  public QuestionCount withDecisions(List<Decision> others) {
    return new QuestionCount(rule, votes, voting, abstain, others, table, spoilt);
  }

  /** The options' indices, the most votes first. Those that are level keep the ballot's order. */
  public List<Integer> byVotes() {
    return IntStream.range(0, votes.size())
        .boxed()
        .sorted(Comparator.comparing(votes::get, Comparator.reverseOrder()))
        .toList();
  }

  /** The most that one of {@link #votes} could be. */
  public long mostPossible() {
    return switch (rule.method()) {
      case VOTES -> voting;
      case SCORE -> voting * rule.topScore();
      case BORDA -> voting * (votes.size() - 1);
      case SCHULZE -> votes.size() - 1L;
    };
  }

  /** A decision as people say it: a motion is carried, and a candidate is elected. */
  public String decisionWord(int index) {
    Decision decision = decisions.get(index);
    boolean elects = rule.hasOptions() || rule.unopposed();
    if (elects && (decision == Decision.CARRIED || decision == Decision.LOST)) {
      return decision == Decision.CARRIED ? "elected" : "not elected";
    }
    return decision.toString();
  }

  /** Decides every question, from the tally's count of each answer. */
  public static List<QuestionCount> all(Definition definition, Turnout turnout, List<Long> counts) {
    Sections sections = definition.sections();
    boolean quorate = definition.isQuorate(turnout.ballots(), turnout.weight());
    List<Long> cast = new ArrayList<>();
    for (int paper = 0; paper < sections.papers().size(); paper++) {
      cast.addAll(Collections.nCopies(sections.papers().get(paper), turnout.cast().get(paper)));
    }
    return all(definition.parameters().layout(), quorate, cast, counts);
  }

  /** The same for one paper, where every ballot has a weight of 1. */
  public static List<QuestionCount> all(
      BallotLayout layout, int quorum, long ballots, List<Long> counts) {
    return all(
        layout, ballots >= quorum, Collections.nCopies(layout.rules().size(), ballots), counts);
  }

  /** {@code cast} has the weight cast on each question. */
  private static List<QuestionCount> all(
      BallotLayout layout, boolean quorate, List<Long> cast, List<Long> counts) {
    List<QuestionCount> all = new ArrayList<>();
    for (QuestionRule rule : layout.rules()) {
      int first = layout.firstAnswer(all.size());
      List<Long> own = counts.subList(first, first + rule.answers());
      all.add(of(rule, cast.get(all.size()), own, quorate));
    }
    return all;
  }

  /** One question, from the counts of its own answers. */
  public static QuestionCount of(QuestionRule rule, long cast, List<Long> counts, boolean quorate) {
    QuestionCount count =
        rule.method() == CountingMethod.VOTES
            ? ofVotes(rule, cast, counts)
            : ofTable(rule, cast, counts);
    if (quorate && count.voting > 0) {
      return count;
    }
    List<Decision> none =
        Collections.nCopies(
            count.decisions.size(), quorate ? Decision.NO_VOTES : Decision.NOT_QUORATE);
    return count.withDecisions(none);
  }

  private static QuestionCount ofTable(QuestionRule rule, long cast, List<Long> counts) {
    int options = rule.options().size();
    long voting = cast - counts.getLast();
    boolean ranked = rule.method().isRanked();
    List<List<Long>> table =
        ranked
            ? new RankBits(options).table(counts, voting)
            : new ScoreBits(options, rule.topScore()).table(counts, voting);
    List<Long> points = ranked ? Pairwise.bordaPoints(table) : ScoreBits.points(table);
    boolean byPaths = rule.method() == CountingMethod.SCHULZE;
    BiPredicate<Integer, Integer> beats =
        byPaths ? Pairwise.schulze(table) : (a, b) -> points.get(a) > points.get(b);
    List<Long> wins = new ArrayList<>();
    List<Decision> decisions = new ArrayList<>();
    for (int option = 0; option < options; option++) {
      int own = option;
      long behind = IntStream.range(0, options).filter(other -> beats.test(own, other)).count();
      long ahead = IntStream.range(0, options).filter(other -> beats.test(other, own)).count();
      wins.add(behind);
      if (options - behind <= rule.choose()) {
        decisions.add(Decision.CARRIED);
      } else {
        decisions.add(ahead < rule.choose() ? Decision.TIED : Decision.LOST);
      }
    }
    return new QuestionCount(
        rule, byPaths ? wins : points, voting, counts.getLast(), decisions, table, 0);
  }

  private static QuestionCount ofVotes(QuestionRule rule, long cast, List<Long> counts) {
    List<Long> votes =
        rule.abstain()
            ? List.copyOf(counts.subList(0, rule.boxes()))
            : List.of(counts.getFirst(), cast - counts.getFirst());
    long voting =
        rule.choose() > 1
            ? cast - counts.getLast()
            : votes.stream().mapToLong(Long::longValue).sum();
    List<Decision> decisions =
        rule.hasOptions()
            ? votes.stream().map(own -> option(rule, own, votes, voting)).toList()
            : List.of(motion(rule.majority(), votes.getFirst(), voting));
    return new QuestionCount(rule, votes, voting, cast - voting, decisions, List.of(), 0);
  }

  private static Decision motion(Majority majority, long yes, long voting) {
    if (majority.isMet(yes, voting)) {
      return Decision.CARRIED;
    }
    return majority.isEven(yes, voting) ? Decision.TIED : Decision.LOST;
  }

  /**
   * An option needs one of the places and the majority. Those level for the last place are tied.
   */
  private static Decision option(QuestionRule rule, long own, List<Long> votes, long voting) {
    long ahead = votes.stream().filter(other -> other > own).count();
    long aheadOrLevel = votes.stream().filter(other -> other >= own).count();
    boolean met = rule.majority().isMet(own, voting);
    if (aheadOrLevel <= rule.choose()) {
      return met ? Decision.CARRIED : Decision.LOST;
    }
    return ahead < rule.choose() && (met || rule.majority().isEven(own, voting))
        ? Decision.TIED
        : Decision.LOST;
  }
}
