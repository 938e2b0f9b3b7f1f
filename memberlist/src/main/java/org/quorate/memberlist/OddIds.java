package org.quorate.memberlist;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.quorate.election.DisplayText;

/**
 * Finds footers, subtotals and second headers in any language, by their ids being unlike most
 * others. Such a row at either end of the list, with no address, is refused. Others get a warning.
 */
final class OddIds {
  private static final Pattern DATE =
      Pattern.compile("(\\d{4}([-/.])\\d\\d?\\2\\d\\d?|\\d\\d?([-/.])\\d\\d?\\3\\d{4})([ T].*)?");

  /** The most rows that a footer is taken to have. */
  private static final int FOOTER_ROWS = 5;

  private record Odd(int index, Member row, boolean addressed, String how) {}

  /** One way to be odd, with the first and the last rows that are. */
  private static final class Trait {
    final String how;
    final Predicate<String> test;
    final List<Odd> rows = new ArrayList<>();
    int count;

    Trait(String how, Predicate<String> test) {
      this.how = how;
      this.test = test;
    }
  }

  private final List<Trait> traits =
      List.of(
          new Trait("has no digit", id -> !DisplayText.has(id, Character::isDigit)),
          new Trait("has several words", id -> id.indexOf(' ') >= 0 || id.indexOf(':') >= 0),
          new Trait(
              "is a date", id -> Character.isDigit(id.charAt(0)) && DATE.matcher(id).matches()),
          new Trait("is no e-mail address", id -> id.indexOf('@') < 0));

  private final Findings findings;
  private int count;

  OddIds(Findings findings) {
    this.findings = findings;
  }

  void add(Member row, boolean addressed) {
    for (Trait trait : traits) {
      if (trait.test.test(row.id())) {
        trait.count++;
        if (trait.rows.size() == Problems.SHOWN + FOOTER_ROWS) {
          trait.rows.remove(Problems.SHOWN);
        }
        trait.rows.add(new Odd(count, row, addressed, trait.how));
      }
    }
    count++;
  }

  void finish() {
    Map<Integer, Odd> odd = new TreeMap<>();
    for (Trait trait : traits) {
      // A kind of id that a tenth of a long list has is one of its own kinds.
      if (2 * trait.count <= count && trait.count <= Math.max(FOOTER_ROWS, count / 10)) {
        trait.rows.forEach(row -> odd.putIfAbsent(row.index, row));
      }
    }
    int footer = count;
    while (odd.containsKey(footer - 1)) {
      footer--;
    }
    for (Odd o : odd.values()) {
      String unlike = o.how + ", unlike most ids";
      if (!o.addressed && (o.index == 0 || o.index >= footer)) {
        findings.doubt(
            o.row.line(),
            o.row.about(
                unlike + ", and looks like a " + (o.index == 0 ? "second header" : "footer")));
      } else {
        findings.warnings.add(o.row.about(unlike + ". It counts as a member"));
      }
    }
  }
}
