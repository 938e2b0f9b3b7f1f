package org.quorate.organiser;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.quorate.election.SafeText;

/**
 * The header row of a member list, which also settles the separator.
 *
 * @param offset characters before the row
 * @param line the row's line, from 1
 */
record Header(char separator, long offset, long line, List<String> headings) {
  /** The header must start within this many characters, which is room for any title. */
  static final int SEARCHED_CHARS = 64 * 1024;

  static final Set<String> NAME = Set.of("name", "fullname", "membername");
  static final Set<String> EMAIL = Set.of("email", "emailaddress", "memberemail");

  private static final Pattern NOT_WORD = Pattern.compile("[^\\p{L}\\p{N}]");

  /** The first row with the id's heading, split by the separator that gives it most columns. */
  static Optional<Header> find(String start, String idHeading) {
    return Stream.of(',', ';', '\t', '|')
        .flatMap(separator -> find(start, key(idHeading), separator).stream())
        .max(Comparator.comparingInt(header -> header.headings.size()));
  }

  private static Optional<Header> find(String start, String idKey, char separator) {
    // A title may hold stray quotes, and the sample may end inside a cell.
    CSVFormat lenient = format(separator).builder().setTrailingData(true).setLenientEof(true).get();
    try (CSVParser parser = CSVParser.parse(start, lenient)) {
      long line = 1;
      for (CSVRecord row : parser) {
        if (row.stream().map(Header::key).anyMatch(idKey::equals)) {
          return Optional.of(new Header(separator, row.getCharacterPosition(), line, row.toList()));
        }
        line = parser.getCurrentLineNumber() + 1;
      }
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A heading without its case, spacing and punctuation. */
  static String key(String heading) {
    String plain = Normalizer.normalize(heading, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    return NOT_WORD.matcher(plain).replaceAll("");
  }

  static CSVFormat format(char separator) {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(separator)
        .setIgnoreSurroundingSpaces(true)
        .get();
  }

  /** The column with one of these keys, or -1. Two such columns are refused. */
  int column(Set<String> keys) {
    List<Integer> found = new ArrayList<>();
    IntStream.range(0, headings.size())
        .filter(i -> keys.contains(key(headings.get(i))))
        .forEach(found::add);
    if (found.size() > 1) {
      throw new IllegalArgumentException(
          "line %d: the columns \"%s\" and \"%s\" mean the same. Remove or rename one."
              .formatted(
                  line,
                  SafeText.spelled(headings.get(found.get(0))),
                  SafeText.spelled(headings.get(found.get(1)))));
    }
    return found.isEmpty() ? -1 : found.getFirst();
  }
}
