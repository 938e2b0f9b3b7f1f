package org.quorate.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.Majority;
import org.quorate.protocol.definition.QuestionCount;
import org.quorate.protocol.definition.QuestionRule;

/** The votes and decisions, for a terminal. An option's votes stand in the column for yes. */
public final class CountTable {
  private static final String ROW = "%11s %11s %11s  %-11s  %s";

  private CountTable() {}

  public static List<String> lines(List<String> questions, List<QuestionCount> counts) {
    List<String> lines = new ArrayList<>();
    lines.add(ROW.formatted("yes", "no", "abstain", "decision", "question"));
    for (int q = 0; q < counts.size(); q++) {
      QuestionCount count = counts.get(q);
      QuestionRule rule = count.rule();
      String abstain = rule.abstain() ? number(count.abstain()) : "-";
      String text = (q + 1) + ". " + SafeText.blanked(questions.get(q));
      if (rule.hasOptions() || !rule.majority().equals(Majority.MORE_THAN_HALF)) {
        text += " (" + rule.summary() + ")";
      }
      List<String> votes = count.votes().stream().map(CountTable::number).toList();
      if (rule.hasOptions()) {
        lines.add(ROW.formatted("", "", abstain, "", text));
        for (int o : count.byVotes()) {
          String option = "   " + SafeText.blanked(rule.options().get(o));
          lines.add(ROW.formatted(votes.get(o), "", "", count.decisionWord(o), option));
        }
      } else {
        lines.add(
            ROW.formatted(votes.get(0), votes.get(1), abstain, count.decisions().getFirst(), text));
      }
    }
    return lines;
  }

  static String number(long value) {
    return String.format(Locale.ROOT, "%,d", value);
  }
}
