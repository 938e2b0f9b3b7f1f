package org.quorate.memberlist;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.ListColumns;

/**
 * A member's section and weight, as her row gives them.
 *
 * @param section empty if no column of sections is read
 */
record Placing(String section, int weight) {
  /** A spreadsheet or a database may write 5 as 5.00. But 5.000 could be five thousand. */
  static final Pattern WEIGHT =
      Pattern.compile("0*+(?!\\d{1,3}[.,]000$)([1-9][0-9]{0,8})(?:[.,]0+)?");

  /** Throws with words that can follow a member's id. */
  static Placing of(ListColumns columns, UnaryOperator<String> cellByHeading) {
    String section = columns.section().isEmpty() ? "" : cellByHeading.apply(columns.section());
    if (section.isBlank() && !columns.section().isEmpty()) {
      throw new IllegalArgumentException(
          "is in no section: nothing stands under " + DisplayText.quoted(columns.section()));
    }
    if (columns.weight().isEmpty()) {
      return new Placing(section, 1);
    }
    String cell = cellByHeading.apply(columns.weight()).strip();
    Matcher weight = WEIGHT.matcher(cell);
    if (!weight.matches()) {
      throw new IllegalArgumentException(
          "has %s under %s. A weight is a whole number from 1 to 999999999, in digits alone"
              .formatted(
                  cell.isEmpty() ? "no weight" : "the weight " + DisplayText.quoted(cell),
                  DisplayText.quoted(columns.weight())));
    }
    return new Placing(section, Integer.parseInt(weight.group(1)));
  }

  /** Gives each row's to the visitor. Then it throws, with the lines, if either refused any. */
  static void forEach(
      MemberList list, ListColumns columns, Progress progress, Consumer<Placing> visitor)
      throws IOException {
    int section = column(list, columns.section());
    int weight = column(list, columns.weight());
    Findings findings = new Findings(_ -> false, false);
    list.forEach(
        "Reading sections and weights",
        progress,
        row -> {
          Optional<String> doubt = row.doubtAboutWeight(weight);
          if (doubt.isPresent()) {
            findings.problems.add(doubt.get());
            return;
          }
          try {
            visitor.accept(
                of(
                    columns,
                    heading ->
                        heading.equals(columns.weight()) ? row.weight(weight) : row.cell(section)));
          } catch (IllegalArgumentException e) {
            findings.problems.add(row.about(String.valueOf(e.getMessage())));
          }
        });
    findings.requireNoProblem(list.file());
  }

  private static int column(MemberList list, String heading) throws IOException {
    if (heading.isEmpty()) {
      return -1;
    }
    List<String> headings = list.headings();
    List<Integer> columns = Headings.named(heading, headings);
    if (columns.size() != 1) {
      throw new IllegalArgumentException(
          "%s: %s column is headed %s. The headings are %s."
              .formatted(
                  list.file(),
                  columns.isEmpty() ? "no" : "more than one",
                  DisplayText.quoted(heading),
                  DisplayText.quoted(headings)));
    }
    return columns.getFirst();
  }
}
