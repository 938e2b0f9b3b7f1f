package org.quorate.audit;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.paper.Appointment;
import org.quorate.protocol.paper.PaperCounts;
import org.quorate.protocol.paper.PaperGroups;
import org.quorate.protocol.paper.PaperVotes;
import org.quorate.protocol.tally.GroupCount;

/**
 * What paper ballots add to a result.
 *
 * @param verified always false: the counts are the paper officer's word
 * @param deputyAppointedBy the authorities who let a deputy sign, or none if the paper officer did
 * @param withheld the numbers of the questions whose paper ballots are too few to show
 * @param online each question's figures from the log alone
 * @param paper each question's figures from paper alone, but for those withheld
 * @param groups the groups in which the paper was counted
 * @param totals each question's decisions. A withheld one's figures are those of the log alone
 * @param byBand the number of paper ballots in each band that has any
 */
public record PaperResult(
    boolean verified,
    Instant signedAt,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> deputyAppointedBy,
    long ballots,
    long weight,
    int minimumGroup,
    List<Integer> withheld,
    List<Breakdown.Figures> online,
    List<Breakdown.Figures> paper,
    @JsonIgnore List<Breakdown.Opened> groups,
    @JsonIgnore List<QuestionCount> totals,
    @JsonIgnore Map<Integer, Long> byBand) {

  static PaperResult of(
      Definition definition, Outcome log, PaperCounts counts, List<SectionTurnout> sections) {
    PaperGroups groups = new PaperGroups(definition, counts.ballots());
    boolean quorate = isQuorate(definition, log, groups);
    List<QuestionRule> rules = definition.rules();
    List<PaperVotes> logged = votesIn(definition, log);
    List<Integer> withheld = new ArrayList<>();
    List<Breakdown.Figures> online = new ArrayList<>();
    List<Breakdown.Figures> paper = new ArrayList<>();
    List<QuestionCount> totals = new ArrayList<>();
    for (int q = 0; q < rules.size(); q++) {
      QuestionRule rule = rules.get(q);
      PaperVotes sum = PaperVotes.none(rule);
      long cast = 0;
      for (int g = 0; g < counts.groups().size(); g++) {
        sum = sum.plus(1, counts.groups().get(g).questions().get(q));
        cast += groups.cast(g, q);
      }
      QuestionCount own = logged.get(q).decide(rule, quorate);
      QuestionCount total = logged.get(q).plus(1, sum).decide(rule, quorate);
      online.add(Breakdown.Figures.of(q + 1, own));
      if (groups.isWithheld(q)) {
        withheld.add(q + 1);
        totals.add(own.withDecisions(total.decisions()));
      } else {
        paper.add(figures(q, rule, sum, cast));
        totals.add(total.withSpoilt(paper.getLast().spoilt()));
      }
    }
    return new PaperResult(
        false,
        counts.signedAt(),
        counts.appointments().stream().map(Appointment::authority).toList(),
        groups.ballots(),
        groups.weight(),
        definition.paperVoting().orElseThrow().minimum(),
        withheld,
        online,
        paper,
        IntStream.range(0, counts.groups().size())
            .mapToObj(g -> opened(rules, groups, g, counts.groups().get(g), sections))
            .toList(),
        totals,
        counts.ballots());
  }

  /** Each question's votes in the log, in the form to which paper is added. */
  public static List<PaperVotes> votesIn(Definition definition, Outcome log) {
    List<Long> yes = Objects.requireNonNull(log.yes());
    List<PaperVotes> all = new ArrayList<>();
    int first = 0;
    for (QuestionCount count : log.questions(definition)) {
      int end = first + count.rule().answers();
      all.add(new PaperVotes(count.cast(), yes.subList(first, end)));
      first = end;
    }
    return all;
  }

  /** Every accepted envelope counts towards the quorum, as an abstention does. */
  public static boolean isQuorate(Definition definition, Outcome log, PaperGroups paper) {
    List<GroupCount> groups = log.groups();
    long weight = groups == null ? log.ballots() : GroupCount.totalTurnout(groups).weight();
    return definition.isQuorate(log.ballots() + paper.ballots(), weight + paper.weight());
  }

  private static Breakdown.Opened opened(
      List<QuestionRule> rules,
      PaperGroups all,
      int g,
      PaperCounts.Counted group,
      List<SectionTurnout> sections) {
    List<SectionTurnout> own = group.sections().stream().map(sections::get).toList();
    List<PaperGroups.Pile> piles = all.piles().stream().filter(pile -> pile.group() == g).toList();
    return new Breakdown.Opened(
        own.stream().map(SectionTurnout::name).toList(),
        own.stream().mapToLong(SectionTurnout::members).sum(),
        piles.stream().mapToLong(PaperGroups.Pile::ballots).sum(),
        piles.stream().mapToLong(pile -> pile.ballots() * pile.weight()).sum(),
        IntStream.range(0, rules.size())
            .filter(q -> all.cast(g, q) > 0 && !all.isWithheld(q))
            .mapToObj(q -> figures(q, rules.get(q), group.questions().get(q), all.cast(g, q)))
            .toList(),
        Breakdown.ON_PAPER);
  }

  private static Breakdown.Figures figures(int q, QuestionRule rule, PaperVotes votes, long cast) {
    return Breakdown.Figures.of(q + 1, votes.decide(rule, true).withSpoilt(cast - votes.valid()));
  }

  /** The questions' texts for the table of totals. */
  List<String> marked(List<String> questions) {
    return IntStream.range(0, questions.size())
        .mapToObj(
            q ->
                questions.get(q)
                    + (withheld.contains(q + 1)
                        ? " [ONLINE figures only; decided with paper]"
                        : ""))
        .toList();
  }

  /** For a terminal, below the totals. */
  List<String> lines(List<String> questions, FewBallots few) {
    List<String> lines = new ArrayList<>();
    for (int number : withheld) {
      lines.add(
          "Question %d: its decision includes the paper ballots, and its figures do not. Fewer than %s of the paper ballots hold it, or share one of its weights, so their figures could show how those members voted."
              .formatted(number, CountTable.number(minimumGroup)));
    }
    lines.addAll(List.of("", "Online, verified"));
    lines.addAll(CountTable.ofGroup(questions, totals, online));
    lines.addAll(BreakdownText.warning(few.online()));
    lines.add("");
    lines.add(
        "On paper, NOT verified. Ballots: %s. %s signed these counts at %s."
            .formatted(
                CountTable.number(ballots),
                deputyAppointedBy.isEmpty()
                    ? "The paper officer"
                    : "A deputy, appointed by authorities " + deputyAppointedBy + ",",
                signedAt));
    if (!withheld.isEmpty()) {
      lines.add("The figures of questions " + withheld + " are withheld.");
    }
    if (!paper.isEmpty()) {
      lines.addAll(CountTable.ofGroup(questions, totals, paper));
      lines.addAll(BreakdownText.warning(few.paper()));
    }
    return lines;
  }
}
