package org.quorate.audit;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.CountingMethod;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionRule;

/** The votes and decisions, for a terminal. An option's votes stand in the column for yes. */
public final class CountTable {
  private static final String INDENT = " ".repeat(10);

  private final List<String> lines = new ArrayList<>();
  private final boolean decides;

  private CountTable(boolean decides) {
    this.decides = decides;
    row("yes", "no", "abstain", "decision", "question");
  }

  public static List<String> lines(List<String> questions, List<QuestionCount> counts) {
    CountTable table = new CountTable(true);
    for (int q = 0; q < counts.size(); q++) {
      table.add(q + 1, questions.get(q), counts.get(q));
    }
    return table.lines;
  }

  /** The same without decisions. */
  static List<String> ofGroup(
      List<String> questions, List<QuestionCount> totals, List<Breakdown.Figures> figures) {
    CountTable table = new CountTable(false);
    figures.forEach(
        own ->
            table.add(
                own.number(),
                questions.get(own.number() - 1),
                own.count(totals.get(own.number() - 1).rule())));
    return table.lines;
  }

  private void add(int number, String question, QuestionCount count) {
    QuestionRule rule = count.rule();
    String abstain = rule.abstain() ? number(count.abstain()) : "-";
    String text = number + ". " + SafeText.blanked(question);
    if (decides && (rule.hasOptions() || !rule.majority().equals(Majority.MORE_THAN_HALF))) {
      text += " (" + rule.summary() + ")";
    }
    if (count.spoilt() > 0) {
      text += " [spoilt on paper: " + number(count.spoilt()) + "]";
    }
    List<String> votes = count.votes().stream().map(CountTable::number).toList();
    if (!rule.hasOptions()) {
      row(votes.get(0), votes.get(1), abstain, decides ? count.decisionWord(0) : "", text);
      return;
    }
    row("", "", abstain, "", text);
    for (int o : count.byVotes()) {
      row(
          votes.get(o),
          "",
          "",
          decides ? count.decisionWord(o) : "",
          "   " + SafeText.blanked(rule.options().get(o)));
    }
    if (!count.table().isEmpty()) {
      addTable(count);
    }
  }

  /** The pairwise table, or how often each score was given. */
  private void addTable(QuestionCount count) {
    CountingMethod method = count.rule().method();
    lines.add(
        INDENT
            + (method == CountingMethod.SCHULZE
                ? "Above: how many others each beats."
                : "Above: points.")
            + (method.isRanked()
                ? " Below: the votes that prefer the row to the column."
                : " Below: the votes for each score."));
    int width = Math.max(4, number(count.voting()).length()) + 2;
    Function<Stream<String>, String> cells =
        all ->
            all.map(cell -> " ".repeat(width - cell.length()) + cell)
                .collect(joining("", INDENT, ""));
    List<Integer> columns = IntStream.range(0, count.table().getFirst().size()).boxed().toList();
    lines.add(
        cells.apply(columns.stream().map(c -> method.isRanked() ? (c + 1) + ")" : c.toString())));
    for (int row = 0; row < count.table().size(); row++) {
      int o = row;
      lines.add(
          cells.apply(
                  columns.stream()
                      .map(
                          c ->
                              method.isRanked() && c == o
                                  ? "-"
                                  : number(count.table().get(o).get(c))))
              + "  "
              + (o + 1)
              + ") "
              + SafeText.blanked(count.rule().options().get(o)));
    }
  }

  private void row(String yes, String no, String abstain, String decision, String text) {
    lines.add(
        "%11s %11s %11s  %s%s"
            .formatted(yes, no, abstain, decides ? "%-11s  ".formatted(decision) : "", text));
  }

  static String number(long value) {
    return String.format(Locale.ROOT, "%,d", value);
  }
}
