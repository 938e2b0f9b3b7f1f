package org.quorate.memberlist;

import java.util.BitSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.xlsx.Workbook;

/** Notes what is wrong or odd in each row of a member list, taken by itself. */
final class RowChecks {
  /** Longer than any membership number, UUID or e-mail address. */
  private static final int MAX_ID_CHARS = 256;

  /** The rows of a sheet in the .xls and .xlsx formats. A spreadsheet drops any more. */
  private static final Set<Long> SHEET_ROWS = Set.of(65_536L, 1_048_576L);

  private static final Pattern TOTAL =
      Pattern.compile("(?i)(grand |sub)?totals?(:.*| .*)?|sum:?|count:?|summe:?|gesamt:?|totaal:?");
  private static final Pattern EXPONENT = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");
  private static final Pattern NUMBER = Pattern.compile("[\\d\\s.,]+");

  /** What spreadsheets, in any language, and databases write where a value is missing. */
  static final Pattern MISSING =
      Pattern.compile(
          "#[¡¿]?\\p{Lu}[\\p{Lu}/_.]+0?[!?]?|Err:\\d{3}|\\\\N|(?i:n/a|\\(?(null|blank|empty)\\)?|undefined)|NaN");

  /** With two more, which could name a region but not a member. */
  private static final Pattern NO_VALUE = Pattern.compile(MISSING.pattern() + "|None|NA");

  private final Header header;
  private final Findings findings;
  private final OddIds oddIds;
  private final LostRows lostRows;
  private final BitSet filledColumns = new BitSet();
  private int count;
  private int swapped;
  private int withAddress;
  private @Nullable Member last;

  RowChecks(Header header, Findings findings) {
    this.header = header;
    this.findings = findings;
    oddIds = new OddIds(findings);
    header.source.warn(findings.warnings::add);
    lostRows = new LostRows(header, findings);
    lostRows.inspectTitles();
    if (!header.addressCandidates.isEmpty()) {
      findings.addressWarnings.add(
          "there are e-mail addresses under %s. Name the column of the members' own with --email-column"
              .formatted(DisplayText.quoted(header.addressCandidates)));
    }
  }

  /** Tells whether the row has an id to compare. */
  boolean inspect(Member row) {
    lostRows.inspectQuotes(row);
    String id = row.id();
    if (id.isEmpty() || id.length() > MAX_ID_CHARS) {
      findings.problems.add(
          "line %d: the id (%s) %s"
              .formatted(
                  row.line(),
                  DisplayText.quoted(header.row.get(header.id)),
                  id.isEmpty() ? "is empty" : "has over " + MAX_ID_CHARS + " characters"));
      return false;
    }
    count++;
    for (int column = 0; column < header.width(); column++) {
      if (!row.cells.get(column).isEmpty()) {
        filledColumns.set(column);
      }
    }
    boolean addressed = row.address().isPresent();
    last = row;
    withAddress += addressed ? 1 : 0;
    if (isWellFormed(row) && looksLikeAMember(row, addressed)) {
      oddIds.add(row, addressed);
      warnOfId(row);
      lostRows.inspectCells(row);
      warnOfDetails(row, addressed);
    }
    return true;
  }

  private boolean isWellFormed(Member row) {
    String fault;
    if (hasUndecodedBytes(row)) {
      fault =
          "has bytes that are not text in this encoding. Save the list as CSV UTF-8, or give its"
              + " encoding, as in --encoding windows-1252";
    } else if (row.cells.texts().contains(Workbook.NO_RESULT)) {
      fault =
          "has a formula with no stored result. Open the workbook in a spreadsheet, and save it";
    } else if (DisplayText.has(row.id(), Character::isISOControl)) {
      fault = "holds a line break or another control character";
    } else if (!Character.isLetterOrDigit(row.id().charAt(0))
        && row.id().codePoints().noneMatch(Character::isLetterOrDigit)) {
      fault = "has no letter or digit. Give this member an id, or delete the row";
    } else if (row.cells.filledFrom(header.width()) > 0) {
      fault =
          "has more cells than the header. Quote a cell that holds the separator, or add a heading";
    } else {
      return true;
    }
    findings.problems.add(row.about(fault));
    return false;
  }

  private static boolean hasUndecodedBytes(Member row) {
    for (String cell : row.cells.texts()) {
      if (DisplayText.isGarbled(cell)) {
        return true;
      }
    }
    return false;
  }

  private boolean looksLikeAMember(Member row, boolean addressed) {
    String id = row.id();
    boolean digit = DisplayText.has(id, Character::isDigit);
    String doubt;
    if (NO_VALUE.matcher(id).matches()) {
      doubt = "stands for a missing value, not for an id";
    } else if (addressed) {
      return true;
    } else if (!digit && Headings.key(id).equals(Headings.key(header.row.get(header.id)))) {
      doubt = "repeats the header";
    } else if (isHeading(row, digit)) {
      doubt = "looks like a second header";
    } else if (TOTAL.matcher(id).matches() || (!digit && NUMBER.matcher(row.name()).matches())) {
      doubt = "looks like a row of totals";
    } else {
      return true;
    }
    findings.doubt(row.line(), row.about(doubt));
    return false;
  }

  private static boolean isHeading(Member row, boolean digit) {
    return (!row.email().isEmpty() && Headings.means(Headings.EMAIL, row.email()))
        || (!digit
            && (Headings.means(Headings.ID, row.id())
                || Headings.means(Headings.NAME, row.name())));
  }

  private void warnOfId(Member row) {
    if (row.id().contains("E+") && EXPONENT.matcher(row.id()).matches()) {
      findings.caution(
          row.line(), row.about("looks like a long number that a spreadsheet has rounded"));
    } else if (row.cells.hidden()) {
      findings.caution(row.line(), row.about("is in a hidden row, and counts as a member"));
    } else if (row.cells.filledFrom(0) == 1 && header.row.filledFrom(0) > 1) {
      findings.warnings.add(row.about("counts as a member, but the rest of its row is empty"));
    } else if (row.name().startsWith("#") && NO_VALUE.matcher(row.name()).matches()) {
      findings.caution(
          row.line(),
          row.about("counts as a member, but its name is " + DisplayText.quoted(row.name())));
    }
  }

  private void warnOfDetails(Member row, boolean addressed) {
    if (addressed || header.email < 0) {
      return;
    }
    if (!row.email().isEmpty() && MailAddress.in(row.name()).isPresent()) {
      swapped++;
    }
    findings.addressWarnings.add(
        row.about(
            row.email().isEmpty()
                ? "counts as a member, but has no e-mail address and needs a letter"
                : "has %s, which is not one e-mail address. Correct it, or send a letter"
                    .formatted(DisplayText.quoted(row.email()))));
  }

  void finish() {
    header.source.warnOfBlankRows(findings.warnings::add);
    oddIds.finish();
    if (last != null && isCount(last)) {
      findings.doubt(last.line(), last.about("looks like the number of members above it"));
    }
    if (last != null
        && (SHEET_ROWS.contains(last.line()) || SHEET_ROWS.contains(header.row.line() + count))) {
      findings.doubt(
          last.line(),
          last.about(
              "is on the last row that a spreadsheet can hold, so the list may have been cut there."
                  + " Export it straight to CSV"));
    }
    if (count == 0 && findings.problems.isEmpty()) {
      findings.problems.add("there is no member below the header");
    }
    if (2 * swapped > count) {
      findings.problems.add(
          "line %d: the addresses are among the names, and not under %s. Swap the headings"
              .formatted(header.row.line(), DisplayText.quoted(header.row.get(header.email))));
    }
  }

  /** A last row whose id is the count, and which lacks what the other rows have. */
  private boolean isCount(Member row) {
    boolean bare = row.cells.filledFrom(0) == 1 && filledColumns.cardinality() > 1;
    return count > 1
        && row.id().replaceAll("[ ,.]", "").equals(Integer.toString(count - 1))
        && (bare || (row.address().isEmpty() && withAddress == count - 1));
  }

  int count() {
    return count;
  }

  BitSet filledColumns() {
    return filledColumns;
  }
}
