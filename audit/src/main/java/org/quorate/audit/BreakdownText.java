package org.quorate.audit;

import static java.util.stream.Collectors.joining;
import static org.quorate.audit.CountTable.number;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.QuestionCount;

/** A {@link Breakdown} for a terminal. */
public final class BreakdownText {
  private BreakdownText() {}

  /** The election's totals, and around them the breakdown if it has one. */
  public static List<String> lines(
      List<String> questions,
      List<QuestionCount> totals,
      @Nullable Breakdown all,
      @Nullable PaperResult paper,
      FewBallots few) {
    List<String> lines =
        new ArrayList<>(
            CountTable.lines(paper == null ? questions : paper.marked(questions), totals));
    lines.addAll(warning(few.total()));
    if (paper != null) {
      lines.addFirst("In total, online and on paper");
      lines.addAll(paper.lines(questions, few));
    }
    if (all != null) {
      lines.addAll(0, weights(all));
      lines.addAll(sections(all, questions, totals, few));
    }
    return lines;
  }

  /** For a table in which these questions have few ballots. */
  static List<String> warning(List<Integer> few) {
    return few.isEmpty()
        ? List.of()
        : List.of(
            "Questions with so few ballots, in all or of one weight, that the figures above can show how those members voted: "
                + few.stream().map(Object::toString).collect(joining(", ")));
  }

  /** A line on the quorum in ballots, if there is one. */
  public static List<String> quorum(long ballots, long quorum) {
    return quorum == 0
        ? List.of()
        : List.of(
            "The quorum of %s ballots was %s"
                .formatted(number(quorum), ballots >= quorum ? "met" : "not met"));
  }

  private static List<String> weights(Breakdown all) {
    List<String> lines = new ArrayList<>();
    if (all.weighted()) {
      lines.add(
          "Ballots count by their weight. Votes cast: %s of %s."
              .formatted(number(all.weight()), number(all.membersWeight())));
    }
    if (all.quorumWeight() > 0) {
      lines.add(
          "The quorum of %s votes was %s."
              .formatted(
                  number(all.quorumWeight()),
                  all.weight() >= all.quorumWeight() ? "met" : "not met, so nothing is decided"));
    }
    return lines;
  }

  /** Each section's turnout and each group's votes, if there are several sections. */
  private static List<String> sections(
      Breakdown all, List<String> questions, List<QuestionCount> totals, FewBallots few) {
    if (all.sections().size() == 1) {
      return List.of();
    }
    List<String> lines = new ArrayList<>(List.of("", "Turnout by section"));
    lines.add(row(all, "ballots", "members", "votes cast", "of", "section"));
    for (SectionTurnout s : all.sections()) {
      lines.add(
          row(
              all,
              number(s.ballots()),
              number(s.members()),
              number(s.weight()),
              number(s.membersWeight()),
              SafeText.blanked(s.name())));
    }
    for (int g = 0; g < all.groups().size(); g++) {
      Breakdown.Opened group = all.groups().get(g);
      lines.add("");
      lines.add(
          "%s: %s of %s members"
              .formatted(
                  SafeText.blanked(group.label()),
                  number(group.ballots()),
                  number(group.members())));
      if (group.sections().size() > 1) {
        lines.add(
            "These sections were counted together, since one had fewer than %s ballots, in all or of one weight. That hides no answer to a question that only one of them was asked."
                .formatted(number(all.minimumGroup())));
      }
      lines.addAll(CountTable.ofGroup(questions, totals, group.questions()));
      lines.addAll(warning(few.inGroup(g)));
    }
    return lines;
  }

  private static String row(
      Breakdown all, String ballots, String members, String cast, String of, String name) {
    return "%11s %11s%s  %s"
        .formatted(ballots, members, all.weighted() ? " %11s %11s".formatted(cast, of) : "", name);
  }
}
