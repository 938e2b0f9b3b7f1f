package org.quorate.audit;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionRule;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.tally.GroupCount;

/**
 * What sections and weights add to a final result. Questions are decided by the whole election's
 * counts, so a group has figures and no decisions.
 *
 * @param weighted whether any ballot counts more than once
 * @param weight that of all ballots
 * @param quorumWeight the weight without which nothing is decided; 0 if there is no such rule
 */
public record Breakdown(
    int minimumGroup,
    boolean weighted,
    long membersWeight,
    long weight,
    long quorumWeight,
    List<SectionTurnout> sections,
    List<Opened> groups) {

  public static final String ONLINE = "online";
  public static final String ON_PAPER = "paper";

  /**
   * A section that was opened by itself, or several that were merged.
   *
   * @param channel {@link #ONLINE} or {@link #ON_PAPER}; null in an election without paper
   */
  public record Opened(
      List<String> sections,
      long members,
      long ballots,
      long weight,
      List<Figures> questions,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String channel) {
    public String label() {
      return String.join(" + ", sections) + (channel == null ? "" : " (" + channel + ")");
    }
  }

  /** One group's votes on a question that it answered. The number counts from 1. */
  public record Figures(
      int number,
      List<Long> votes,
      long voting,
      long abstain,
      List<List<Long>> table,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
          long spoilt) {
    /** With no decisions. */
    public QuestionCount count(QuestionRule rule) {
      return new QuestionCount(rule, votes, voting, abstain, List.of(), table, spoilt);
    }

    static Figures of(int number, QuestionCount count) {
      return new Figures(
          number, count.votes(), count.voting(), count.abstain(), count.table(), count.spoilt());
    }
  }

  public static Breakdown of(
      Definition definition,
      List<SectionTurnout> sections,
      List<GroupCount> groups,
      List<Opened> onPaper) {
    Sections defined = definition.sections();
    return new Breakdown(
        defined.minimum(),
        defined.isWeighted(),
        sections.stream().mapToLong(SectionTurnout::membersWeight).sum(),
        sections.stream().mapToLong(SectionTurnout::weight).sum(),
        defined.quorumByWeight(),
        sections,
        Stream.concat(
                groups.stream()
                    .filter(group -> group.turnout().ballots() > 0)
                    .map(group -> opened(definition, sections, group)),
                onPaper.stream())
            .toList());
  }

  private static Opened opened(Definition definition, List<SectionTurnout> all, GroupCount group) {
    List<SectionTurnout> own = group.sections().stream().map(all::get).toList();
    List<QuestionCount> counts = QuestionCount.all(definition, group.turnout(), group.yes());
    return new Opened(
        own.stream().map(SectionTurnout::name).toList(),
        own.stream().mapToLong(SectionTurnout::members).sum(),
        group.turnout().ballots(),
        group.turnout().weight(),
        IntStream.range(0, counts.size())
            .filter(q -> counts.get(q).cast() > 0)
            .mapToObj(q -> Figures.of(q + 1, counts.get(q)))
            .toList(),
        definition.paperVoting().isPresent() ? ONLINE : null);
  }
}
