package org.quorate.organiser.registrar;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.Header;
import org.quorate.organiser.members.Headings;
import org.quorate.organiser.members.Member;
import org.quorate.organiser.members.PostalColumns;

/**
 * A member's cells besides her id, name and e-mail address, such as her postal address. The
 * headings are those of the codes file, and no two have one {@link Headings#key}.
 */
public record Details(List<String> headings, List<String> cells) {
  static final Details NONE = new Details(List.of(), List.of());

  /** Millions of members share one list of headings. */
  private static final Map<List<String>, List<Integer>> STREETS = new ConcurrentHashMap<>();

  /** Picks the other columns out of a list's rows. */
  record Columns(List<String> headings, List<Integer> places) {
    /**
     * A column with neither a heading nor any of the {@code filled} cells is left out. So are the
     * columns under the {@code dropped} keys.
     */
    static Columns of(Header header, BitSet filled, List<String> dropped) {
      List<Integer> places =
          header
              .otherColumns()
              .filter(c -> filled.get(c) || !header.row.get(c).isEmpty())
              .filter(c -> !dropped.contains(Headings.key(header.row.get(c))))
              .boxed()
              .toList();
      List<String> headings = new ArrayList<>();
      Set<String> taken = new HashSet<>(CodesFile.OWN_KEYS);
      for (int column : places) {
        String heading =
            header.row.get(column).isEmpty() ? "column " + (column + 1) : header.row.get(column);
        String unique = heading;
        for (int n = 2; !taken.add(Headings.key(unique)); n++) {
          unique = heading + " " + n;
        }
        headings.add(unique);
      }
      return new Columns(headings, places);
    }

    Details apply(Member row) {
      List<String> cells = new ArrayList<>(places.size());
      places.forEach(place -> cells.add(row.cell(place)));
      return new Details(headings, cells);
    }
  }

  static Details blank(List<String> headings) {
    return new Details(headings, Collections.nCopies(headings.size(), ""));
  }

  /** Empty if there is no such column. */
  String get(String heading) {
    int column = indexOf(heading);
    return column < 0 ? "" : cells.get(column);
  }

  private int indexOf(String heading) {
    int exact = headings.indexOf(heading);
    return exact >= 0
        ? exact
        : headings.stream().map(Headings::key).toList().indexOf(Headings.key(heading));
  }

  /** The first line of her postal address, or empty. */
  String street() {
    int column = streetColumn();
    return column < 0 ? "" : cells.get(column);
  }

  private int streetColumn() {
    for (int column : STREETS.computeIfAbsent(headings, PostalColumns::streets)) {
      if (!cells.get(column).isEmpty()) {
        return column;
      }
    }
    return -1;
  }

  /**
   * The earlier details, with these filled in and any new columns after them. An empty cell changes
   * nothing. But a new address takes the place of every earlier one: the lines of two must not mix.
   */
  Details over(Details earlier) {
    Details both = new Details(new ArrayList<>(earlier.headings), new ArrayList<>(earlier.cells));
    List<Integer> places = placesIn(earlier);
    if (isNewAddress(earlier, places)) {
      PostalColumns.all(earlier.headings).forEach(column -> both.cells.set(column, ""));
    }
    for (int i = 0; i < headings.size(); i++) {
      if (places.get(i) < 0) {
        both.headings.add(headings.get(i));
        both.cells.add(cells.get(i));
      } else if (!cells.get(i).isEmpty()) {
        both.cells.set(places.get(i), cells.get(i));
      }
    }
    return both;
  }

  /** For each column, the earlier one with its heading or its part of an address, or -1. */
  private List<Integer> placesIn(Details earlier) {
    List<Integer> places = new ArrayList<>(headings.stream().map(earlier::indexOf).toList());
    for (int i : PostalColumns.all(headings)) {
      if (places.get(i) < 0) {
        places.set(
            i,
            PostalColumns.placesFor(headings.get(i), earlier.headings).stream()
                .filter(place -> !places.contains(place))
                .findFirst()
                .orElse(-1));
      }
    }
    return places;
  }

  /** A first line with a town or a postcode is one, and so is a whole address in a new column. */
  private boolean isNewAddress(Details earlier, List<Integer> places) {
    int street = streetColumn();
    if (street < 0
        || (places.get(street) >= 0
            && !PostalColumns.streets(earlier.headings).contains(places.get(street)))) {
      return false;
    }
    Set<String> given = PostalColumns.placeParts(headings, cells);
    if (given.isEmpty()) {
      return earlier.indexOf(headings.get(street)) < 0 && street().matches("(?s).*[,\\n].*");
    }
    for (String part : PostalColumns.placeParts(earlier.headings, earlier.cells)) {
      if (!given.contains(part)) {
        throw new IllegalArgumentException(
            "the address at %s has no %s, though the earlier one has. Give the whole address."
                .formatted(DisplayText.quoted(street()), part));
      }
    }
    return true;
  }
}
