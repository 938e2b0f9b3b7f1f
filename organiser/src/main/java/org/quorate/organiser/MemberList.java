package org.quorate.organiser;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.quorate.election.Fingerprints;
import org.quorate.election.Progress;
import org.quorate.election.SafeText;
import org.quorate.organiser.MemberRows.Row;
import org.quorate.tlog.Sha256;

/**
 * A CSV file of members, as spreadsheets and membership systems save it. Every row that is not
 * blank is one member or a reported problem: nobody is dropped. Ids are text, so 007 is not 7.
 *
 * @param encoding applies unless the file starts with a byte-order mark
 * @param idHeading the heading of the ids' column, whatever its case, spacing and punctuation
 */
public record MemberList(Path file, Charset encoding, String idHeading) {
  public static final String ID_HEADING = "member_id";

  /** Longer than any membership number, UUID or e-mail address. */
  private static final int MAX_ID_CHARS = 256;

  private static final Pattern TOTAL =
      Pattern.compile("(?i)(grand |sub)?totals?(:.*| .*)?|sum:?|count:?");
  private static final Pattern EXPONENT = Pattern.compile("\\d[.,]\\d+E\\+\\d+");

  /**
   * A list with no problem.
   *
   * @param digest covers the ids and their order, so names and addresses may still be corrected
   */
  public record Checked(int members, byte[] digest, List<String> warnings) {}

  public static MemberList of(Path file) {
    return new MemberList(file, UTF_8, ID_HEADING);
  }

  /** Reads the whole list and changes nothing. Throws with the problems and their lines. */
  public Checked check(Progress progress) throws IOException {
    Problems problems = new Problems();
    Problems warnings = new Problems();
    Fingerprints hash = new Fingerprints();
    LongStream.Builder fingerprints = LongStream.builder();
    MessageDigest digest = Sha256.digest();
    String idKey = Header.key(idHeading);
    forEach(
        "Checking the member list",
        progress,
        row -> {
          if (inspect(row, idKey, problems, warnings)) {
            fingerprints.add(hash.of(row.id().getBytes(UTF_8)));
            addTo(digest, row);
          }
        });
    long[] all = fingerprints.build().toArray();
    Fingerprints.Suspects suspects = Fingerprints.suspects(all);
    if (!suspects.isEmpty()) {
      reportRepeats(hash, suspects, problems, progress);
    }
    if (all.length == 0 && problems.isEmpty()) {
      problems.add("there is no member below the header");
    }
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(
          "correct " + file + " and try again:\n  " + String.join("\n  ", problems.lines()));
    }
    return new Checked(all.length, digest.digest(), warnings.lines());
  }

  void forEach(String what, Progress progress, MemberRows.Visitor visitor) throws IOException {
    long bytes = Files.size(file);
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(file + " is not a file. Save the list as a CSV file.");
    }
    try (Progress.Task task = progress.start(what, bytes)) {
      MemberRows.forEach(this, task, visitor);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  static void addTo(MessageDigest digest, Row row) {
    byte[] id = row.id().getBytes(UTF_8);
    digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(id.length).array());
    digest.update(id);
  }

  /** Notes what is wrong or odd in one row, and tells whether it has an id to compare. */
  private boolean inspect(Row row, String idKey, Problems problems, Problems warnings) {
    String id = row.id();
    if (id.isEmpty() || id.length() > MAX_ID_CHARS) {
      String fault = id.isEmpty() ? "is empty" : "has over " + MAX_ID_CHARS + " characters";
      problems.add("line %d: the %s %s".formatted(row.line(), SafeText.spelled(idHeading), fault));
      return false;
    }
    if (isUndecodable(id) || isUndecodable(row.name()) || isUndecodable(row.email())) {
      problems.add(
          about(row, "has bytes that are not " + encoding + " text")
              + ". Save the list as CSV UTF-8, or give its encoding, as in --encoding windows-1252");
    } else if (id.chars().anyMatch(Character::isISOControl)) {
      problems.add(about(row, "holds a line break or another control character"));
    } else if (id.codePoints().noneMatch(Character::isLetterOrDigit)) {
      problems.add(about(row, "has no letter or digit. Give this member an id, or delete the row"));
    } else if (row.overflows()) {
      problems.add(
          about(row, "has more cells than the header. Quote a cell that holds the separator"));
    } else if (Header.key(id).equals(idKey)) {
      problems.add(about(row, "repeats the header. Delete this row"));
    } else if (TOTAL.matcher(id).matches() && !row.email().contains("@")) {
      problems.add(about(row, "looks like a row of totals. Delete this row"));
    } else if (EXPONENT.matcher(id).matches()) {
      warnings.add(about(row, "looks like a long number that a spreadsheet has rounded"));
    } else if (row.bare()) {
      warnings.add(about(row, "counts as a member, but the rest of its row is empty"));
    }
    return true;
  }

  private static boolean isUndecodable(String text) {
    return text.indexOf('\uFFFD') >= 0;
  }

  private static String about(Row row, String what) {
    return "line " + row.line() + ": \"" + SafeText.spelled(row.id()) + "\" " + what;
  }

  /** Reads the list again for the lines of the suspects, of which it keeps only the first few. */
  private void reportRepeats(
      Fingerprints hash, Fingerprints.Suspects suspects, Problems problems, Progress progress)
      throws IOException {
    Map<String, Problems> lines = new LinkedHashMap<>();
    forEach(
        "Finding the repeated ids",
        progress,
        row -> {
          if (suspects.test(hash.of(row.id().getBytes(UTF_8)))
              && (lines.size() < Problems.SHOWN || lines.containsKey(row.id()))) {
            lines.computeIfAbsent(row.id(), _ -> new Problems()).add(Long.toString(row.line()));
          }
        });
    lines.forEach(
        (id, found) -> {
          List<String> numbers = found.lines();
          if (numbers.size() > 1) {
            problems.add(
                "the id \"%s\" is repeated, on lines %s"
                    .formatted(SafeText.spelled(id), String.join(", ", numbers)));
          }
        });
    problems.addUnnamed(Math.max(0, suspects.count() - lines.size()));
  }
}
