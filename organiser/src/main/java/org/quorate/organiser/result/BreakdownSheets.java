package org.quorate.organiser.result;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.quorate.audit.Breakdown;
import org.quorate.audit.SectionTurnout;
import org.quorate.organiser.Csv;

/** Each section's turnout and each group's votes, for spreadsheets. Groups count from 1. */
final class BreakdownSheets {
  private BreakdownSheets() {}

  /**
   * A section with no ballot is in no group. Of an online and a paper group, it names the first.
   */
  static byte[] sections(Breakdown all) throws IOException {
    Map<String, Object> groups = new HashMap<>();
    for (int g = 0; g < all.groups().size(); g++) {
      for (String name : all.groups().get(g).sections()) {
        groups.putIfAbsent(name, g + 1);
      }
    }
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Csv csv =
        new Csv(
            bytes,
            Csv.Reader.SPREADSHEET,
            "section",
            "ballots",
            "members",
            "weight",
            "members_weight",
            "group");
    for (SectionTurnout s : all.sections()) {
      csv.row(
          s.name(),
          s.ballots(),
          s.members(),
          s.weight(),
          s.membersWeight(),
          groups.getOrDefault(s.name(), ""));
    }
    csv.flush();
    return bytes.toByteArray();
  }

  /** A row for each motion and each option of each group. An option's votes stand under yes. */
  static byte[] groups(Breakdown all, List<QuestionResult> questions) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Csv csv =
        new Csv(
            bytes,
            Csv.Reader.SPREADSHEET,
            "group",
            "sections",
            "number",
            "question",
            "option",
            "yes",
            "no",
            "abstain");
    int number = 0;
    for (Breakdown.Opened group : all.groups()) {
      number++;
      for (Breakdown.Figures own : group.questions()) {
        List<String> options = questions.get(own.number() - 1).count().rule().options();
        for (int row = 0; row < Math.max(1, options.size()); row++) {
          csv.row(
              number,
              group.label(),
              own.number(),
              questions.get(own.number() - 1).text(),
              options.isEmpty() ? "" : options.get(row),
              own.votes().get(row),
              options.isEmpty() ? own.votes().get(1) : "",
              own.abstain());
        }
      }
    }
    csv.flush();
    return bytes.toByteArray();
  }
}
