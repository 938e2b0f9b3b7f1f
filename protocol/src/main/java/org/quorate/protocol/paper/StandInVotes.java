package org.quorate.protocol.paper;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionCount.Decision;
import org.quorate.protocol.definition.QuestionRule;

/**
 * Votes to publish in place of too few paper ballots' own. They give the same decisions, so anyone
 * can check that so many ballots could have brought those about. They are worked out from public
 * figures alone, so they show nothing more.
 */
public final class StandInVotes {
  private StandInVotes() {}

  /**
   * No votes at all, if the paper changes no decision. Empty if it finds none that give these.
   *
   * @param cast the weight of the envelopes that hold the question
   */
  public static Optional<PaperVotes> of(
      QuestionRule rule, boolean quorate, PaperVotes online, long cast, List<Decision> decisions) {
    QuestionCount alone = online.decide(rule, quorate);
    if (alone.decisions().equals(decisions)) {
      return Optional.of(PaperVotes.none(rule));
    }
    return candidates(alone, cast, decisions)
        .filter(votes -> votes.fit(rule, cast))
        .filter(votes -> online.plus(1, votes).decide(rule, quorate).decisions().equals(decisions))
        .findFirst();
  }

  /**
   * An exact tie or share may need less weight than was cast, as if the rest were spoilt. Two
   * opposite rankings cancel, so for those only odd or even matters.
   */
  private static Stream<PaperVotes> candidates(
      QuestionCount online, long cast, List<Decision> decisions) {
    LongStream weights = LongStream.range(0, cast).map(spoilt -> cast - spoilt);
    TieLevels levels = new TieLevels(online.votes(), decisions);
    return switch (online.rule().method()) {
      case VOTES -> weights.mapToObj(weight -> new StandInMarks(online, decisions, weight).votes());
      case SCORE -> Stream.of(scores(online, levels, cast));
      case BORDA -> weights.limit(2).mapToObj(weight -> bordaPairs(online, levels, weight));
      case SCHULZE -> SchulzeSearch.find(online, cast, decisions, Long.MAX_VALUE).stream();
    };
  }

  /** Each option gets the points that it needs, in top scores and one lesser one. */
  private static PaperVotes scores(QuestionCount online, TieLevels levels, long weight) {
    int top = online.rule().topScore();
    long level =
        TieLevels.lowest(
            -1,
            online.mostPossible() + 1,
            tried -> Arrays.stream(levels.most(tried, 0)).allMatch(room -> room == 0));
    long[] points = levels.least(level);
    long[] counts = new long[points.length * top];
    for (int o = 0; o < points.length; o++) {
      counts[o * top + top - 1] = points[o] / top;
      if (points[o] % top > 0) {
        counts[o * top + (int) (points[o] % top) - 1] = 1;
      }
    }
    return PaperVotes.of(online.rule(), weight, counts);
  }

  private static PaperVotes bordaPairs(QuestionCount online, TieLevels levels, long weight) {
    int options = online.votes().size();
    long limit = weight * (options - 1);
    long level =
        TieLevels.lowest(
            -1,
            online.mostPossible() + limit,
            tried -> new PairTable(options, weight).lowerTo(levels.most(tried, limit)));
    PairTable pairs = new PairTable(options, weight);
    if (pairs.lowerTo(levels.most(level, limit))) {
      pairs.raiseTo(levels.least(level));
    }
    return pairs.votes(online.rule());
  }
}
