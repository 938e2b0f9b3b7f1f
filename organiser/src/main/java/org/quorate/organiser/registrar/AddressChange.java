package org.quorate.organiser.registrar;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.Headings;
import org.quorate.organiser.members.PostalColumns;

/**
 * How new details bear on a member's postal address. Under the record's own headings any part may
 * be corrected. Under others it is a guess which part is meant, so only a whole address is taken.
 */
final class AddressChange {
  private final Details given;
  private final Details earlier;
  private final List<Integer> places;

  /** The given columns that hold part of an address for her letters, and those parts alone. */
  private final List<Integer> filled;

  private final Details address;

  AddressChange(Details given, Details earlier) {
    this.given = given;
    this.earlier = earlier;
    places = new ArrayList<>(given.headings().stream().map(earlier::indexOf).toList());
    List<Integer> postal = PostalColumns.forLetters(given.headings(), earlier.headings());
    filled = postal.stream().filter(i -> !given.cells().get(i).isEmpty()).toList();
    for (int i : Stream.concat(filled.stream(), postal.stream()).toList()) {
      if (places.get(i) < 0) {
        places.set(
            i,
            PostalColumns.placesFor(given.headings().get(i), earlier.headings()).stream()
                .filter(place -> !places.contains(place))
                .findFirst()
                .orElse(-1));
      }
    }
    address =
        new Details(
            filled.stream().map(given.headings()::get).toList(),
            filled.stream().map(given.cells()::get).toList());
  }

  /** For a given column, the earlier one with its heading or its part of an address, or -1. */
  int placeOf(int column) {
    return places.get(column);
  }

  /** Any cell under a heading that means nothing here may say where she has moved to. */
  void requireEveryCellRead() {
    List<Integer> postal = PostalColumns.all(given.headings());
    List<String> unread =
        IntStream.range(0, given.headings().size())
            .filter(i -> !given.cells().get(i).isEmpty() && isGuessed(i) && !postal.contains(i))
            .mapToObj(given.headings()::get)
            .filter(heading -> !Headings.isNameOrLanguage(heading))
            .toList();
    List<String> hers = unread.isEmpty() ? List.of() : whereHerAddressMayBe();
    if (!hers.isEmpty()) {
      throw new IllegalArgumentException(
          "%s is no column of the roll, so her letter would not go by it. Put a new postal address under %s, and leave out anything else."
              .formatted(DisplayText.quoted(unread), DisplayText.quoted(hers)));
    }
  }

  /** Where no heading is known to mean a street, her letters may be addressed from any column. */
  private List<String> whereHerAddressMayBe() {
    if (!PostalColumns.streets(earlier.headings()).isEmpty()) {
      return earlier.street().isEmpty() ? List.of() : earlierHeadings();
    }
    return earlier.headings().stream()
        .filter(heading -> !Headings.isNameOrLanguage(heading) && !earlier.get(heading).isEmpty())
        .toList();
  }

  private List<String> earlierHeadings() {
    return PostalColumns.all(earlier.headings()).stream().map(earlier.headings()::get).toList();
  }

  /** Whether it is a whole address. Fails if it is a part that cannot be put in its place. */
  boolean isWhole() {
    Set<String> parts = PostalColumns.placeParts(address.headings(), address.cells());
    Set<String> had = PostalColumns.placeParts(earlier.headings(), earlier.cells());
    // A plain town beside a street for work is that street's.
    boolean guessed =
        filled.stream().anyMatch(this::isGuessed)
            || (address.streetColumn() < 0 && given.streetColumn() >= 0);
    boolean single = !guessed || PostalColumns.areOneAddress(address.headings());
    boolean meantAsWhole = hasFirstLine() && !parts.isEmpty();
    if (meantAsWhole
        && parts.containsAll(had)
        && single
        && !(guessed && had.isEmpty() && parts.size() < 2)) {
      return true;
    }
    if (filled.stream().allMatch(this::isUnchanged)) {
      return false;
    }
    if (guessed && !(single && hadNone())) {
      throw new IllegalArgumentException(
          "%s may be only part of an address, or parts of two. Give a street with a town and a postcode, or use the roll's headings, %s."
              .formatted(
                  DisplayText.quoted(address.headings()), DisplayText.quoted(earlierHeadings())));
    }
    for (String part : had) {
      if (meantAsWhole && !parts.contains(part)) {
        throw new IllegalArgumentException(
            "the address at %s has no %s, though the earlier one has. Give the whole address."
                .formatted(DisplayText.quoted(address.street()), part));
      }
    }
    return false;
  }

  private boolean hasFirstLine() {
    int street = address.streetColumn();
    return street >= 0
        && (placeOf(filled.get(street)) < 0
            || PostalColumns.streets(earlier.headings()).contains(placeOf(filled.get(street))));
  }

  private boolean isGuessed(int column) {
    return earlier.indexOf(given.headings().get(column)) < 0;
  }

  private boolean isUnchanged(int column) {
    return placeOf(column) >= 0
        && earlier.cells().get(placeOf(column)).equals(given.cells().get(column));
  }

  private boolean hadNone() {
    return PostalColumns.all(earlier.headings()).stream()
        .allMatch(place -> earlier.cells().get(place).isEmpty());
  }
}
