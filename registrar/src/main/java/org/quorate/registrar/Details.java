package org.quorate.registrar;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Header;
import org.quorate.memberlist.Headings;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.PostalColumns;
import org.quorate.memberlist.TypedWords;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.registrar.changes.LaterList;
import org.quorate.registrar.issue.CodesFile;

/**
 * A member's cells besides her id, name and e-mail address, such as her postal address. The
 * headings are those of the codes file, and no two have one {@link Headings#key}.
 */
public record Details(List<String> headings, List<String> cells) {
  static final Details NONE = new Details(List.of(), List.of());

  /** Millions of members share one list of headings. */
  private static final Map<List<String>, List<Integer>> STREETS = new ConcurrentHashMap<>();

  private static final Map<List<String>, List<List<Integer>>> NUMBERED_STREETS =
      new ConcurrentHashMap<>();

  private static final Map<List<String>, List<Integer>> POSTAL = new ConcurrentHashMap<>();

  private static final Pattern WORDS_ALONE = Pattern.compile("[\\p{L}\\p{N} ]*");
  private static final Pattern LEADING_ZEROS = Pattern.compile("^0+(?=.)");

  /**
   * Picks the other columns out of a list's rows.
   *
   * @param weight which of them has weights, or -1. A workbook's format is no part of one
   */
  public record Columns(List<String> headings, List<Integer> places, int weight) {
    public Columns(List<String> headings, List<Integer> places, ListColumns named) {
      this(
          headings,
          places,
          named.weight().isEmpty() ? -1 : blank(headings).indexOf(named.weight()));
    }

    /** A column with neither a heading nor any of the {@code filled} cells is left out. */
    public static Columns of(Header header, BitSet filled, ListColumns named) {
      List<Integer> places =
          header
              .otherColumns()
              .filter(c -> filled.get(c) || !header.row.get(c).isEmpty())
              .boxed()
              .toList();
      List<String> headings = new ArrayList<>();
      Set<String> taken = new HashSet<>(CodesFile.OWN_KEYS);
      // The election finds these by their headings, so any like them give way.
      Set<Integer> fixed = new HashSet<>();
      for (String heading : List.of(named.section(), named.weight())) {
        for (int column : Headings.named(heading, header.row.texts())) {
          if (taken.add(Headings.key(heading))) {
            fixed.add(column);
          }
        }
      }
      for (int column : places) {
        String heading =
            header.row.get(column).isEmpty() ? "column " + (column + 1) : header.row.get(column);
        String unique = heading;
        for (int n = 2; !fixed.contains(column) && !taken.add(Headings.key(unique)); n++) {
          unique = heading + " " + n;
        }
        headings.add(unique);
      }
      return new Columns(headings, places, named);
    }

    public Details apply(Member row) {
      List<String> cells = new ArrayList<>(places.size());
      places.forEach(
          place -> cells.add(cells.size() == weight ? row.weight(place) : row.cell(place)));
      return new Details(headings, cells);
    }
  }

  public static Details blank(List<String> headings) {
    return new Details(headings, Collections.nCopies(headings.size(), ""));
  }

  /** Empty if there is no such column. */
  public String get(String heading) {
    int column = indexOf(heading);
    return column < 0 ? "" : cells.get(column);
  }

  public int indexOf(String heading) {
    int exact = headings.indexOf(heading);
    if (exact >= 0) {
      return exact;
    }
    int alike = Headings.named(heading, headings).stream().findFirst().orElse(-1);
    if (alike < 0
        || headings.get(alike).equalsIgnoreCase(heading)
        || WORDS_ALONE.matcher(heading).matches()) {
      return alike;
    }
    // One that only punctuation sets apart was given a number, as "% Shares 2" beside "Shares".
    return IntStream.range(0, headings.size())
        .filter(c -> headings.get(c).matches("(?iu)" + Pattern.quote(heading) + " \\d+"))
        .findFirst()
        .orElse(alike);
  }

  /** The first line of her postal address, or empty. */
  public String street() {
    int column = streetColumn();
    return column < 0 ? "" : cells.get(column);
  }

  /** Her street, and each other way to read one with a number from her cells. */
  public Stream<String> streets() {
    return Stream.concat(
            Stream.of(street()),
            NUMBERED_STREETS.computeIfAbsent(headings, PostalColumns::numberedStreets).stream()
                .filter(
                    columns -> columns.stream().noneMatch(column -> cells.get(column).isEmpty()))
                .map(columns -> columns.stream().map(cells::get).collect(Collectors.joining(" ")))
                .filter(line -> line.chars().anyMatch(Character::isDigit)))
        .distinct();
  }

  /** The words of her postal address, in a form that a spreadsheet does not change. Or empty. */
  public String postalWords() {
    return postalColumns().stream()
        .flatMap(column -> TypedWords.asHashed(cells.get(column)).stream())
        .map(word -> LEADING_ZEROS.matcher(word).replaceFirst(""))
        .collect(Collectors.joining(" "));
  }

  /** By their headings, so that columns may be moved. */
  private List<Integer> postalColumns() {
    return POSTAL.computeIfAbsent(
        headings,
        all ->
            PostalColumns.all(all).stream()
                .sorted(Comparator.comparing(column -> Headings.key(all.get(column))))
                .toList());
  }

  public List<String> postalHeadings() {
    return postalColumns().stream().map(headings::get).toList();
  }

  Details withoutPostal() {
    List<String> rest = new ArrayList<>(cells);
    postalColumns().forEach(column -> rest.set(column, ""));
    return new Details(headings, rest);
  }

  int streetColumn() {
    for (int column : STREETS.computeIfAbsent(headings, PostalColumns::streets)) {
      if (!cells.get(column).isEmpty()) {
        return column;
      }
    }
    return -1;
  }

  /**
   * The earlier details, with these filled in under the same headings. An empty cell changes
   * nothing. But a whole address takes the place of every earlier one: the lines of two must not
   * mix.
   */
  Details over(Details earlier) {
    Details both = new Details(new ArrayList<>(earlier.headings), new ArrayList<>(earlier.cells));
    if (isWholeAddressAfter(earlier)) {
      earlier.postalColumns().forEach(column -> both.cells.set(column, ""));
    }
    Set<Integer> filled = new HashSet<>();
    for (int i = 0; i < headings.size(); i++) {
      if (cells.get(i).isEmpty()) {
        continue;
      }
      int place = earlier.indexOf(headings.get(i));
      if (place >= 0) {
        if (!filled.add(place)) {
          throw new IllegalArgumentException(
              "two headings mean the roll's column "
                  + DisplayText.quoted(earlier.headings.get(place))
                  + ".");
        }
        both.cells.set(place, cells.get(i));
      } else {
        requireNewKind(i, earlier);
        both.headings.add(headings.get(i));
        both.cells.add(cells.get(i));
      }
    }
    return both;
  }

  /** A new heading may give only a language or a postal address, where the roll has none. */
  private void requireNewKind(int column, Details earlier) {
    boolean language =
        Headings.surest(Headings.LANGUAGE, headings) == column
            && Headings.surest(Headings.LANGUAGE, earlier.headings) < 0;
    if (!language && !(postalColumns().contains(column) && earlier.postalColumns().isEmpty())) {
      throw new IllegalArgumentException(
          "%s is no column of the roll, which has %s. Use one of those, or leave it out."
              .formatted(
                  DisplayText.quoted(headings.get(column)),
                  DisplayText.quoted(
                      Stream.concat(LaterList.FIXED.stream(), earlier.headings.stream())
                          .toList())));
    }
  }

  /** Whether it has a street with a town or a postcode. Fails if it lacks one that she had. */
  private boolean isWholeAddressAfter(Details earlier) {
    int street = streetColumn();
    if (street < 0
        || !PostalColumns.streets(earlier.headings)
            .contains(earlier.indexOf(headings.get(street)))) {
      return false;
    }
    Set<String> parts = PostalColumns.placeParts(headings, cells);
    for (String part : PostalColumns.placeParts(earlier.headings, earlier.cells)) {
      Require.that(
          parts.isEmpty() || parts.contains(part),
          "the address at %s has no %s, though the earlier one has. Give the whole address."
              .formatted(DisplayText.quoted(street()), part));
    }
    return !parts.isEmpty();
  }
}
