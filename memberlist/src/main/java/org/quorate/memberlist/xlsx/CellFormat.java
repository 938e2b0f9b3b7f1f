package org.quorate.memberlist.xlsx;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.DoublePredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A cell's number format, which gives an id its leading zeros and fixed text. What depends on the
 * reader's country is left out: a date is year-month-day, and thousands are not separated. A
 * negative number, a time, a fraction or a percentage is shown as it is stored. So is a number that
 * its format would round.
 */
final class CellFormat {
  /** A spreadsheet takes no longer format. */
  private static final int MAX_CHARS = 255;

  /** A spreadsheet shows 15 digits, and stores a few more that are noise. */
  private static final MathContext SHOWN_DIGITS = new MathContext(15);

  private static final int LAST_DAY = 2_957_003;
  private static final Pattern TOKEN =
      Pattern.compile("(?is)\"[^\"]*\"?|\\[[^]]*]|[\\\\_*].|General|.");
  private static final Pattern CONDITION = Pattern.compile("\\[([<>=]{1,2})(-?\\d+(\\.\\d+)?)]");
  static final CellFormat GENERAL = parse("General");

  /** One of a format's sections, which semicolons part. */
  private static final class Section {
    /** One sign for each piece: 0, # or ? for a digit, the point, @ for the value, ' for text. */
    final StringBuilder signs = new StringBuilder();

    final List<String> texts = new ArrayList<>();
    DoublePredicate applies = _ -> true;
    boolean conditional;
    boolean forText;
    boolean date;
    boolean asStored;

    void add(char sign, String text) {
      signs.append(sign);
      texts.add(text);
    }

    void take(String token) {
      char first = token.charAt(0);
      switch (first) {
        case '"' -> add('\'', token.replace("\"", ""));
        case '\\' -> add('\'', token.substring(1));
        case '_' -> add('\'', " ");
        case '*', ',' -> {}
        case '[' -> takeBracket(token);
        case '0', '#', '?' -> add(first, "");
        case '.' -> add(signs.indexOf(".") < 0 ? '.' : '\'', ".");
        case '@' -> {
          forText = true;
          add('@', "");
        }
        case 'y', 'Y', 'd', 'D' -> date = true;
        case '%', '/', 'e', 'E', 'h', 'H', 'm', 'M', 's', 'S' -> asStored = true;
        default -> add(token.equalsIgnoreCase("General") ? '@' : '\'', token);
      }
    }

    /** A condition or a currency's sign. Colours and locales show nothing. */
    private void takeBracket(String token) {
      Matcher condition = CONDITION.matcher(token);
      if (condition.matches()) {
        String signs = condition.group(1);
        double bound = Double.parseDouble(condition.group(2));
        applies = n -> signs.contains(n < bound ? "<" : n > bound ? ">" : "=");
        conditional = true;
      } else if (token.startsWith("[$")) {
        add('\'', token.substring(2).replaceFirst("[-\\]].*", ""));
      }
    }

    String around(String value) {
      if (signs.length() == 1 && signs.charAt(0) == '@') {
        return value;
      }
      StringBuilder shown = new StringBuilder();
      for (int i = 0; i < signs.length(); i++) {
        shown.append(signs.charAt(i) == '@' ? value : texts.get(i));
      }
      return shown.toString();
    }

    /** Deals the digits out from the point. The first place takes all that are left over. */
    String fill(BigDecimal number) {
      int point = signs.indexOf(".") < 0 ? signs.length() : signs.indexOf(".");
      int decimals = places(point, signs.length());
      if (number.scale() > decimals) {
        return number.toPlainString();
      }
      String whole = number.compareTo(BigDecimal.ONE) < 0 ? "" : number.toBigInteger().toString();
      String fraction = number.toPlainString().replaceFirst("^\\d*\\.?", "");
      StringBuilder shown = new StringBuilder();
      int next = whole.length() - places(0, point);
      int used = 0;
      int decimal = 0;
      for (int i = 0; i < signs.length(); i++) {
        char sign = signs.charAt(i);
        if (!isPlace(sign)) {
          shown.append(whole, used, i == point ? whole.length() : used).append(texts.get(i));
          used = i == point ? whole.length() : used;
        } else if (i < point && ++next > 0) {
          shown.append(whole, used, next);
          used = next;
        } else if (i > point && decimal < fraction.length()) {
          shown.append(fraction.charAt(decimal++));
        } else if (sign == '0') {
          shown.append('0');
        }
      }
      return shown.toString();
    }

    int places(int from, int to) {
      int places = 0;
      for (int i = from; i < to; i++) {
        places += isPlace(signs.charAt(i)) ? 1 : 0;
      }
      return places;
    }

    private static boolean isPlace(char sign) {
      return sign == '0' || sign == '#' || sign == '?';
    }
  }

  private final List<Section> sections = new ArrayList<>(List.of(new Section()));

  private CellFormat() {}

  static CellFormat parse(String code) {
    CellFormat format = new CellFormat();
    Matcher token = TOKEN.matcher(code.length() > MAX_CHARS ? "General" : code);
    while (token.find()) {
      if (token.group().equals(";")) {
        format.sections.add(new Section());
      } else {
        format.sections.getLast().take(token.group());
      }
    }
    return format;
  }

  /** The formats that a workbook names by number alone. Only the dates among them matter. */
  static CellFormat builtIn(int id) {
    boolean date = (id >= 14 && id <= 17) || id == 22 || (id >= 27 && id <= 31) || id == 36;
    return date ? parse("yyyy-mm-dd") : GENERAL;
  }

  String text(String value) {
    Section last = sections.getLast();
    return last.forText && !value.isBlank() ? last.around(value) : value;
  }

  /** {@code stored} is the number as the file writes it. */
  String number(String stored, LocalDate dayZero) {
    if (stored.length() > MAX_CHARS) {
      throw new NumberFormatException("a number is too long");
    }
    BigDecimal number = new BigDecimal(stored, SHOWN_DIGITS).stripTrailingZeros();
    if (Math.abs((long) number.scale()) > 30 || number.precision() - number.scale() > 15) {
      // Longer numbers have lost digits, and the exponent gets them a warning.
      return String.format(Locale.ROOT, "%.14E", number.doubleValue());
    }
    Section section = sectionFor(number.doubleValue());
    if (number.signum() < 0) {
      return number.toPlainString();
    }
    if (section.date && number.longValue() <= LAST_DAY) {
      return dayZero.plusDays(number.longValue()).toString();
    }
    if (section.date || section.asStored) {
      return number.toPlainString();
    }
    if (section.signs.indexOf("@") >= 0) {
      return section.around(number.toPlainString());
    }
    String shown = section.places(0, section.signs.length()) == 0 ? "" : section.fill(number);
    // A format that hides the number must not hide a member.
    return shown.isBlank() ? number.toPlainString() : shown;
  }

  private Section sectionFor(double number) {
    if (sections.getFirst().conditional) {
      return sections.stream()
          .filter(section -> section.applies.test(number))
          .findFirst()
          .orElse(GENERAL.sections.getFirst());
    }
    return sections.get(number == 0 && sections.size() > 2 ? 2 : 0);
  }
}
