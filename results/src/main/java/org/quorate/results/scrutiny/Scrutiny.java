package org.quorate.results.scrutiny;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.Breakdown;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.entries.Amendment;
import org.quorate.results.ElectionResult;
import org.quorate.results.QuestionResult;

/**
 * All the figures of a scrutineer's report.
 *
 * @param release that of the program which worded it
 */
public record Scrutiny(int version, String release, Instant made, Proven proven, DesksWord desk) {
  /** Version 1 has the same fields. Its delays leave out an outage that no server quoted. */
  public static final int VERSION = 2;

  /**
   * What follows from the public record alone.
   *
   * @param isWeighted whether votes and margins are weights, and not numbers of members
   * @param weight that of all ballots
   */
  public record Proven(
      String election,
      String title,
      String timeZone,
      Instant opens,
      Instant closes,
      Instant deadline,
      @Nullable Instant endedAt,
      String closeRoot,
      int members,
      long ballots,
      int quorum,
      boolean isWeighted,
      long weight,
      long quorumWeight,
      Amendment.Counts amendments,
      List<Question> questions) {
    public static Proven of(ElectionResult result) {
      Breakdown parts = result.breakdown();
      return new Proven(
          result.election(),
          result.title(),
          result.timeZone(),
          result.opens(),
          result.closes(),
          result.deadline(),
          result.endedAt(),
          result.closeRoot(),
          result.members(),
          result.ballots(),
          result.quorum(),
          parts != null && parts.weighted(),
          parts == null ? result.ballots() : parts.weight(),
          parts == null ? 0 : parts.quorumWeight(),
          result.amendments(),
          result.questions().stream().map(Question::of).toList());
    }
  }

  /**
   * One question's decision.
   *
   * @param margin as {@link DecisionMargin} gives it, or null if it gives none
   */
  public record Question(String text, List<Line> lines, @Nullable Long margin) {
    static Question of(QuestionResult result) {
      QuestionCount count = result.count();
      List<String> options = count.rule().options();
      List<Line> lines =
          options.isEmpty()
              ? List.of(
                  new Line("Yes", count.votes().get(0), count.decisionWord(0)),
                  new Line("No", count.votes().get(1), ""))
              : count.byVotes().stream()
                  .map(o -> new Line(options.get(o), count.votes().get(o), count.decisionWord(o)))
                  .toList();
      return new Question(result.text(), lines, DecisionMargin.of(count).orElse(null));
    }
  }

  /** One answer's votes. */
  public record Line(String answer, long votes, String decision) {}

  /**
   * What only the desk saw.
   *
   * @param stopped when too few nodes worked together for anyone to vote
   * @param unseen when no node answered the desk
   * @param unwatched when the desk was not running, or was not watching this vote
   * @param longestWaits the delays with the greatest estimates, the worst first
   */
  public record DesksWord(
      Codes codes,
      List<Spell> stopped,
      List<Spell> unseen,
      List<Spell> unwatched,
      List<Wait> longestWaits) {}

  /**
   * From the logs of mails and letters.
   *
   * @param mailed the codes that the mail server took
   * @param failed the mails that it refused, reminders included. So are the unknown
   * @param neither the first codes that are in neither log
   */
  public record Codes(long mailed, long failed, long unknown, long letters, long neither) {}

  /** A stretch of time. */
  public record Spell(Instant from, Instant to) {
    Duration length() {
      return Duration.between(from, to);
    }
  }

  /** A delay, and the greatest estimate of a wait in it. That is no bound on any member's wait. */
  public record Wait(Spell spell, long longestMs) {}
}
