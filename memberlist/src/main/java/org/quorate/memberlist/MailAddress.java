package org.quorate.memberlist;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the one e-mail address in a cell. */
public final class MailAddress {
  /** The limit of RFC 5321, and room for a name before it. */
  private static final int MAX_CHARS = 254;

  private static final int MAX_CELL_CHARS = 512;

  private static final String ATOM = "[\\p{L}\\p{M}\\p{N}!#$%&'*+/=?^_`{|}~-]++";
  private static final String LABEL = "[\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N}-]*+(?<!-)";
  private static final Pattern CELL =
      Pattern.compile(
          "(?:[^<>@\\r\\n]*+(<))?(?i:mailto:)?(%1$s(?:\\.%1$s)*+)@(%2$s(?:\\.%2$s)++)(>?)"
              .formatted(ATOM, LABEL));

  private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");

  private MailAddress() {}

  /** The bare address, also out of {@code mailto:a@b.org} and {@code Name <a@b.org>}. */
  public static Optional<String> in(String cell) {
    if (cell.indexOf('@') < 0 || cell.length() > MAX_CELL_CHARS) {
      return Optional.empty();
    }
    if (isPlain(cell)) {
      return Optional.of(cell);
    }
    Matcher parts = CELL.matcher(INVISIBLE.matcher(cell).replaceAll(""));
    if (!parts.matches() || (parts.group(1) == null) != parts.group(4).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(parts.group(2) + "@" + parts.group(3)).filter(a -> a.length() <= MAX_CHARS);
  }

  /**
   * The same for what someone has typed or pasted into a page. Any space or invisible mark may come
   * with it, and a phone's keyboard curls an apostrophe.
   */
  public static Optional<String> typed(String text) {
    if (text.indexOf('@') < 0) {
      return Optional.empty();
    }
    StringBuilder seen = new StringBuilder();
    text.codePoints()
        .filter(c -> !UCharacter.hasBinaryProperty(c, UProperty.DEFAULT_IGNORABLE_CODE_POINT))
        .map(c -> UCharacter.isUWhiteSpace(c) || Character.isISOControl(c) ? ' ' : c)
        .forEach(seen::appendCodePoint);
    String bare = seen.toString().strip();
    return in(bare).or(() -> in(Spellings.withPlainApostrophes(bare)));
  }

  /** Spares most cells the pattern: runs of ASCII letters and digits, with one mark between two. */
  private static boolean isPlain(String cell) {
    int at = cell.indexOf('@');
    boolean afterMark = true;
    for (int i = 0; i < cell.length(); i++) {
      char c = cell.charAt(i);
      boolean mark = i == at || c == '.' || c == '-' || (i < at && (c == '_' || c == '+'));
      if (mark ? afterMark : c > 127 || !Character.isLetterOrDigit(c)) {
        return false;
      }
      afterMark = mark;
    }
    return !afterMark && cell.lastIndexOf('.') > at && cell.length() <= MAX_CHARS;
  }
}
