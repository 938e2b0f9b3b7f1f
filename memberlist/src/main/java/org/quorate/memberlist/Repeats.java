package org.quorate.memberlist;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.quorate.election.DisplayText;
import org.quorate.election.Fingerprints;

/**
 * Finds a person who is listed twice: under one id, under ids that are written differently, or with
 * one name and address. The first reading keeps 16 bytes a member, and a second compares the
 * suspects.
 */
public final class Repeats {
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\\u034F\\uFE00-\\uFE0F]");
  private static final Pattern ZERO_FRACTION = Pattern.compile("[.,]0+$");

  private record Seen(long line, String id, String name, String address) {}

  private final Findings findings;
  private final Fingerprints hash = new Fingerprints();
  private final LongStream.Builder fingerprints = LongStream.builder();
  private Fingerprints.Suspects suspects = Fingerprints.suspects(new long[0]);

  private final Map<String, Seen> firstOfKey = new HashMap<>();
  private final Map<String, Long> firstLineOfId = new HashMap<>();
  private final Map<String, Problems> repeatedIds = new LinkedHashMap<>();
  private long unnamed;

  Repeats(Findings findings) {
    this.findings = findings;
  }

  void add(Member row) {
    fingerprints.add(fingerprint(idKey(row.id())));
    if (row.email().contains("@")) {
      fingerprints.add(fingerprint(addressKey(row)));
    }
  }

  /** Ends the first reading, and tells whether a second is needed. */
  boolean findSuspects() {
    suspects = Fingerprints.suspects(fingerprints.build().toArray());
    return !suspects.isEmpty();
  }

  void compare(Member row) {
    if (row.id().isEmpty()) {
      return;
    }
    Seen seen =
        new Seen(
            row.line(), row.id(), Headings.key(row.name()), row.email().toLowerCase(Locale.ROOT));
    Seen sameId = earlier(idKey(row.id()), seen);
    Seen sameAddress = row.email().contains("@") ? earlier(addressKey(row), seen) : seen;
    Seen samePerson =
        sameAddress.name.equals(seen.name)
            ? sameAddress
            : firstOfKey.computeIfAbsent(addressKey(row) + "\n" + seen.name, _ -> seen);
    if (suspects.test(fingerprint(idKey(row.id())))) {
      Long first = firstLineOfId.putIfAbsent(row.id(), row.line());
      if (first != null) {
        noteRepeat(row, first);
        return;
      }
    }
    if (!sameId.equals(seen)) {
      String twin = "%s on line %d".formatted(DisplayText.quoted(sameId.id), sameId.line);
      if (isOnePerson(sameId, seen)) {
        findings.doubt(row.line(), row.about("looks like the same member as " + twin));
      } else {
        findings.warnings.add(row.about("is much like " + twin + ". Both count as members"));
      }
    } else if (!samePerson.equals(seen) && !seen.name.isEmpty()) {
      findings.warnings.add(
          row.about(
              "has the name and address of line " + samePerson.line + ". Both count as members"));
    } else if (!sameAddress.equals(seen)) {
      findings.addressWarnings.add(
          row.about(
              "shares her address with line "
                  + sameAddress.line
                  + ", so its reader gets both codes"));
    }
  }

  void finish() {
    repeatedIds.forEach(
        (id, lines) ->
            findings.problems.add(
                "the id %s is repeated, on lines %s%s"
                    .formatted(
                        DisplayText.quoted(id),
                        String.join(", ", lines.lines()),
                        id.contains("E+")
                            ? ". A spreadsheet has rounded these ids: export them as text"
                            : "")));
    findings.problems.addUnnamed(unnamed);
  }

  private void noteRepeat(Member row, long first) {
    if (repeatedIds.size() == Problems.SHOWN && !repeatedIds.containsKey(row.id())) {
      unnamed++;
      return;
    }
    Problems lines = repeatedIds.computeIfAbsent(row.id(), _ -> new Problems());
    if (lines.isEmpty()) {
      lines.add(Long.toString(first));
    }
    lines.add(Long.toString(row.line()));
  }

  /** The first row with this key, which may be the given one. */
  private Seen earlier(String key, Seen row) {
    return suspects.test(fingerprint(key)) ? firstOfKey.computeIfAbsent(key, _ -> row) : row;
  }

  /**
   * Ids are text, so 007 and 7 may be two people. Their details tell, or their looking the same.
   */
  private static boolean isOnePerson(Seen a, Seen b) {
    return visible(a.id).equals(visible(b.id))
        || (a.id.contains("@") && a.id.equalsIgnoreCase(b.id))
        || (!a.name.isEmpty() && a.name.equals(b.name))
        || (a.address.contains("@") && a.address.equals(b.address));
  }

  private static String visible(String id) {
    return DisplayText.has(id, c -> c > 127)
        ? INVISIBLE.matcher(Normalizer.normalize(id, Normalizer.Form.NFKC)).replaceAll("")
        : id;
  }

  /** An id without its letter case, leading zeros, punctuation and invisible marks. */
  public static String idKey(String id) {
    String text = visible(id).toLowerCase(Locale.ROOT);
    if (text.indexOf('.') >= 0 || text.indexOf(',') >= 0) {
      text = ZERO_FRACTION.matcher(text).replaceFirst("");
    }
    StringBuilder key = new StringBuilder(text.length());
    boolean inNumber = false;
    for (int at = 0; at < text.length(); ) {
      int c = text.codePointAt(at);
      at += Character.charCount(c);
      boolean leadingZero = c == '0' && !inNumber && at < text.length() && isDigit(text.charAt(at));
      inNumber = isDigit(c) && !leadingZero;
      if (!leadingZero && (c == '@' || isLetterOrNumber(c))) {
        key.appendCodePoint(c);
      }
    }
    return key.toString();
  }

  private static boolean isDigit(int c) {
    return c >= '0' && c <= '9';
  }

  private static boolean isLetterOrNumber(int c) {
    return Character.isLetterOrDigit(c)
        || Character.getType(c) == Character.LETTER_NUMBER
        || Character.getType(c) == Character.OTHER_NUMBER;
  }

  private static String addressKey(Member row) {
    return "\n" + row.email().toLowerCase(Locale.ROOT);
  }

  private long fingerprint(String key) {
    return hash.of(key.getBytes(UTF_8));
  }
}
