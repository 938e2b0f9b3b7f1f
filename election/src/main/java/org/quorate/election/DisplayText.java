package org.quorate.election;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.quorate.protocol.definition.Majority;

/** Keeps people's text inert in a spreadsheet, and shows numbers and times in one way. */
public final class DisplayText {
  /** What makes a spreadsheet run a cell, also after blanks and in its full-width form. */
  private static final Pattern FORMULA =
      Pattern.compile("'*+([\\t\\r\\n]|[\\s\\p{Z}]*[-=+@\\uFF0D\\uFF1D\\uFF0B\\uFF20])");

  /**
   * An address that starts like a formula, but has no character that could call or fetch anything.
   */
  private static final Pattern INERT_ADDRESS = Pattern.compile("[-+][\\w.+-]*@[A-Za-z0-9.-]+");

  /** Where a motion passes or fails, for yes and for no, in twelfths. */
  private static final int[] MARKS = {0, 3, 4, 6, 8, 9, 12};

  private static final int MAX_QUOTED_CHARS = 80;
  private static final int MAX_QUOTED_TEXTS = 30;

  private DisplayText() {}

  /** For a CSV cell: an apostrophe goes before text that a spreadsheet would run. */
  public static String cell(String text) {
    return text.startsWith("'") ? textCell(text) : runs(text) ? "'" + text : text;
  }

  /** For a file that is meant for a spreadsheet: also before text that it would make a value of. */
  public static String textCell(String text) {
    return runs(text) || isValue(text) ? "'" + text : text;
  }

  /** The reverse of {@link #cell} and {@link #textCell}. */
  public static String fromCell(String cell) {
    return cell.startsWith("'") && (FORMULA.matcher(cell).lookingAt() || isValue(cell))
        ? cell.substring(1)
        : cell;
  }

  private static boolean runs(String text) {
    return FORMULA.matcher(text).lookingAt() && !INERT_ADDRESS.matcher(text).matches();
  }

  /** Also after apostrophes, so that a text's own are told from the one that is added. */
  private static boolean isValue(String text) {
    return CellValues.wouldChange(text.startsWith("'") ? text.replaceFirst("^'+", "") : text);
  }

  /** For a message: in quotes, cut short, and with its invisible characters spelled out. */
  public static String quoted(String text) {
    StringBuilder shown = new StringBuilder("\"");
    text.codePoints()
        .limit(MAX_QUOTED_CHARS)
        .forEach(
            c ->
                shown.append(
                    Character.getType(c) == Character.FORMAT
                        ? "<U+%04X>".formatted(c)
                        : Character.toString(c)));
    boolean cut = text.codePointCount(0, text.length()) > MAX_QUOTED_CHARS;
    return SafeText.spelled(shown + (cut ? "...\"" : "\""));
  }

  public static String quoted(List<String> texts) {
    return texts.stream()
        .limit(MAX_QUOTED_TEXTS)
        .map(DisplayText::quoted)
        .collect(Collectors.joining(", "));
  }

  /** For checks of every row of a list, where a stream costs several times as much. */
  public static boolean has(String text, IntPredicate kind) {
    for (int i = 0; i < text.length(); i++) {
      if (kind.test(text.charAt(i))) {
        return true;
      }
    }
    return false;
  }

  public static String count(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /**
   * A share in per cent. It has one decimal place, or as many as put it on its true side of a half,
   * two thirds, three quarters and the whole, and of what those leave.
   */
  public static String percent(long part, long whole) {
    return percent(part, whole, Majority.MORE_THAN_HALF);
  }

  /** The same, and on its true side of a majority too. */
  public static String percent(long part, long whole, Majority majority) {
    return percent(part, whole, majority.numerator(), majority.denominator(), majority.inclusive());
  }

  /** The same for a turnout, and a quorum in ballots. */
  public static String percent(long ballots, long members, long quorum) {
    return percent(ballots, members, quorum, members, true);
  }

  /**
   * Exactly the share that is needed is rounded up if that {@code isEnough}, and otherwise down.
   */
  private static String percent(long part, long whole, long above, long below, boolean isEnough) {
    if (whole == 0) {
      return "0.0";
    }
    RoundingMode toDecision = isEnough ? RoundingMode.CEILING : RoundingMode.FLOOR;
    RoundingMode rounding =
        side(BigDecimal.valueOf(part), whole, above, below) == 0
            ? toDecision
            : RoundingMode.HALF_UP;
    for (int places = 1; ; places++) {
      BigDecimal shown =
          BigDecimal.valueOf(100 * part).divide(BigDecimal.valueOf(whole), places, rounding);
      if (onItsSide(part, whole, shown, above, below)
          && Arrays.stream(MARKS).allMatch(mark -> onItsSide(part, whole, shown, mark, 12))) {
        return shown.toPlainString();
      }
    }
  }

  private static boolean onItsSide(
      long part, long whole, BigDecimal percent, long above, long below) {
    int side = side(BigDecimal.valueOf(part), whole, above, below);
    return side == 0 || side == side(percent, 100, above, below);
  }

  /** Compares two fractions. */
  private static int side(BigDecimal part, long whole, long above, long below) {
    return part.multiply(BigDecimal.valueOf(below))
        .compareTo(BigDecimal.valueOf(above).multiply(BigDecimal.valueOf(whole)));
  }

  public static String turnout(long ballots, long members) {
    return turnout(ballots, members, 0);
  }

  public static String turnout(long ballots, long members, long quorum) {
    return "%s of %s members (%s%%)"
        .formatted(count(ballots), count(members), percent(ballots, members, quorum));
  }

  /** A time in the election's zone and in UTC. */
  public static String time(Instant time, ZoneId zone) {
    return Zones.text(time, zone);
  }

  /** Whether it was read in the wrong encoding, and has lost a letter by that. */
  public static boolean isGarbled(String text) {
    return text.indexOf('\uFFFD') >= 0;
  }

  public static void requireUngarbled(String typed) {
    if (isGarbled(typed)) {
      throw new IllegalArgumentException(
          quoted(typed)
              + " has lost a letter to a wrong encoding. Type it again, in a terminal or a browser that is set to UTF-8.");
    }
  }
}
