package org.quorate.results;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.audit.Breakdown;
import org.quorate.audit.SectionTurnout;
import org.quorate.memberlist.Csv;

/** Each section's turnout and each group's votes, for spreadsheets. Groups count from 1. */
final class BreakdownSheets {
  private BreakdownSheets() {}

  /** A section with no ballot of a kind is in no group of that kind. */
  static byte[] sections(Breakdown all, boolean withPaper) throws IOException {
    Map<String, Object> online = new HashMap<>();
    Map<String, Object> onPaper = new HashMap<>();
    for (int g = 0; g < all.groups().size(); g++) {
      Breakdown.Opened group = all.groups().get(g);
      for (String name : group.sections()) {
        (Breakdown.ON_PAPER.equals(group.channel()) ? onPaper : online).put(name, g + 1);
      }
    }
    List<List<Object>> rows = new ArrayList<>();
    for (SectionTurnout s : all.sections()) {
      rows.add(
          List.of(
              s.name(),
              s.ballots(),
              s.members(),
              s.weight(),
              s.membersWeight(),
              online.getOrDefault(s.name(), ""),
              onPaper.getOrDefault(s.name(), "")));
    }
    return sheet(
        List.of(
            "section", "ballots", "members", "weight", "members_weight", "group", "paper_group"),
        rows,
        withPaper);
  }

  /** A row for each motion and each option of each group. An option's votes stand under yes. */
  static byte[] groups(Breakdown all, List<QuestionResult> questions, boolean withPaper)
      throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    int number = 0;
    for (Breakdown.Opened group : all.groups()) {
      number++;
      for (Breakdown.Figures own : group.questions()) {
        List<String> options = questions.get(own.number() - 1).count().rule().options();
        for (int row = 0; row < Math.max(1, options.size()); row++) {
          rows.add(
              List.of(
                  number,
                  group.label(),
                  own.number(),
                  questions.get(own.number() - 1).text(),
                  options.isEmpty() ? "" : options.get(row),
                  own.votes().get(row),
                  options.isEmpty() ? own.votes().get(1) : "",
                  own.abstain(),
                  own.spoilt()));
        }
      }
    }
    return sheet(
        List.of(
            "group", "sections", "number", "question", "option", "yes", "no", "abstain", "spoilt"),
        rows,
        withPaper);
  }

  /** Only an election with paper has the last column. */
  private static byte[] sheet(List<String> headings, List<List<Object>> rows, boolean withPaper)
      throws IOException {
    int columns = headings.size() - (withPaper ? 0 : 1);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Csv csv =
        new Csv(bytes, Csv.Reader.SPREADSHEET, headings.subList(0, columns).toArray(String[]::new));
    for (List<Object> row : rows) {
      csv.row(row.subList(0, columns).toArray());
    }
    csv.flush();
    return bytes.toByteArray();
  }
}
