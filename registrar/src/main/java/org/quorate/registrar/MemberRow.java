package org.quorate.registrar;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.Banding;
import org.quorate.memberlist.Headings;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.TypedWords;
import org.quorate.protocol.entries.Amendment;
import org.quorate.registrar.issue.AddressCheck;
import org.quorate.registrar.issue.CodesFile;
import org.quorate.registrar.store.CheckedLines;
import org.quorate.registrar.store.Register;

/**
 * A member as the {@link Register} knows her.
 *
 * @param index her credential's place in the roll, or {@link Amendment#NONE} if she has none
 */
public record MemberRow(
    int index, String id, String name, String email, String language, Details details) {
  /** Longer than any membership number, UUID or e-mail address. */
  private static final int MAX_ID_CHARS = 256;

  /** Given as her address, it removes the earlier one. */
  static final String NO_EMAIL = "none";

  private static final int FIXED_FIELDS = 5;

  /** Someone who is named on the command line. */
  public static MemberRow named(String id, String name, String email) {
    String plain = Normalizer.normalize(id.strip(), Normalizer.Form.NFC);
    return new MemberRow(Amendment.NONE, plain, name, email, "", Details.NONE).checked();
  }

  /** The same, with cells for the list's other columns, by their headings. */
  public MemberRow with(Map<String, String> cells) {
    for (String heading : cells.keySet()) {
      if (Headings.key(heading).isEmpty() || CodesFile.OWN_KEYS.contains(Headings.key(heading))) {
        throw new IllegalArgumentException(
            "--column cannot set " + DisplayText.quoted(heading) + ".");
      }
    }
    Details given = new Details(List.copyOf(cells.keySet()), List.copyOf(cells.values()));
    int column = Headings.surest(Headings.LANGUAGE, given.headings());
    String spoken = column < 0 ? language : given.cells().get(column);
    return new MemberRow(index, id, name, email, spoken, given).checked();
  }

  public static MemberRow of(Member row, Details.Columns columns) {
    String email = row.address().orElse(row.email());
    return new MemberRow(
        Amendment.NONE, row.id(), row.name(), email, row.language(), columns.apply(row));
  }

  public MemberRow checked() {
    if (id.isEmpty()
        || id.length() > MAX_ID_CHARS
        || id.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "a member's id is 1 to " + MAX_ID_CHARS + " characters on one line.");
    }
    // The headings are the roll's own, or are refused for not being so.
    Stream.of(List.of(name, email), details.cells())
        .flatMap(List::stream)
        .forEach(DisplayText::requireUngarbled);
    return this;
  }

  public MemberRow withId(String other) {
    return new MemberRow(index, other, name, email, language, details);
  }

  public MemberRow withEmail(String other) {
    return new MemberRow(index, id, name, other, language, details);
  }

  public MemberRow withoutPostal() {
    return new MemberRow(index, id, name, email, language, details.withoutPostal());
  }

  public MemberRow at(int other) {
    return new MemberRow(other, id, name, email, language, details);
  }

  /**
   * These details, with any that are empty taken from an earlier record. A new postal address
   * leaves her section, even if that is a part of it.
   */
  public MemberRow over(MemberRow earlier, Banding banding) {
    Details both;
    try {
      both = details.over(earlier.details);
    } catch (IllegalArgumentException doubt) {
      throw new IllegalArgumentException(shown(id) + ": " + doubt.getMessage(), doubt);
    }
    int section =
        banding.columns().section().isEmpty() ? -1 : both.indexOf(banding.columns().section());
    if (section >= 0 && both.cells().get(section).isEmpty()) {
      both.cells().set(section, earlier.details.get(banding.columns().section()));
    }
    return new MemberRow(
            earlier.index,
            id,
            name.isEmpty() ? earlier.name : name,
            email.isEmpty() ? earlier.email : email.equalsIgnoreCase(NO_EMAIL) ? "" : email,
            language.isEmpty() ? earlier.language : language,
            both)
        .withNameAfter(earlier);
  }

  /** Carries a new first or last name into her whole name, unless that is new too. */
  MemberRow withNameAfter(MemberRow earlier) {
    if (!name.equals(earlier.name)) {
      return this;
    }
    String whole = withPart(withPart(name, earlier, true), earlier, false);
    return new MemberRow(index, id, whole, email, language, details);
  }

  private String withPart(String whole, MemberRow earlier, boolean isFirst) {
    int column =
        Headings.surest(isFirst ? Headings.FIRST_NAME : Headings.LAST_NAME, details.headings());
    String was = column < 0 ? "" : earlier.details.get(details.headings().get(column));
    String part = column < 0 ? "" : details.cells().get(column);
    if (was.equals(part)) {
      return whole;
    }
    String words = " " + whole + " ";
    if (words.contains(" " + part + " ") && part.contains(was)) {
      return whole;
    }
    if (was.isEmpty()) {
      return (isFirst ? part + words : words + part).strip();
    }
    int at = isFirst ? words.indexOf(" " + was + " ") : words.lastIndexOf(" " + was + " ");
    return at < 0
        ? whole
        : (words.substring(0, at + 1) + part + words.substring(at + 1 + was.length())).strip();
  }

  /** Her id, name and addresses, for a message. */
  public String describe() {
    return Stream.of(id, name, email, details.street())
        .filter(text -> !text.isEmpty())
        .map(MemberRow::shown)
        .collect(Collectors.joining(", "));
  }

  private static String shown(String text) {
    return DisplayText.quoted(text.replace("\r", "").replace("\n", ", "));
  }

  /** A sentence for each of her name and her two addresses that was otherwise before. */
  public List<String> changesFrom(MemberRow earlier) {
    List<String> changes = new ArrayList<>();
    List<String> parts = List.of("name", "e-mail address", "street");
    List<String> before = List.of(earlier.name, earlier.email, earlier.details.street());
    List<String> now = List.of(name, email, details.street());
    for (int i = 0; i < parts.size(); i++) {
      if (!CheckedLines.areStoredAlike(before.subList(i, i + 1), now.subList(i, i + 1))) {
        changes.add(
            "the %s of %s changes from %s to %s."
                .formatted(parts.get(i), shown(id), shown(before.get(i)), shown(now.get(i))));
      }
    }
    return changes;
  }

  public boolean hasAddressesOf(MemberRow other) {
    return AddressCheck.plain(email).equals(AddressCheck.plain(other.email))
        && details.postalWords().equals(other.details.postalWords());
  }

  /** The band that her cells name. */
  public int band(Banding banding) {
    return bandOf(details::get, banding);
  }

  private int bandOf(UnaryOperator<String> cellByHeading, Banding banding) {
    try {
      return banding.bandOf(cellByHeading);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(shown(id) + " " + e.getMessage() + ".", e);
    }
  }

  /**
   * The band that she is to have, if this is her record with {@code asked} laid {@link #over} it.
   */
  public int bandAsked(MemberRow asked, Banding banding) {
    Details given = asked.details.over(Details.blank(details.headings()));
    return bandBy(heading -> !given.get(heading).isEmpty(), banding);
  }

  /** Whether a cell that has changed names another section or weight than her code has. */
  public boolean needsMoveFrom(MemberRow earlier, Banding banding) {
    if (equals(placedAs(earlier, banding))) {
      return false;
    }
    int band = bandBy(heading -> differsIn(heading, earlier), banding);
    return hasCode() && band != banding.bandAt(index);
  }

  public boolean differsIn(String heading, MemberRow other) {
    return !details.get(heading).equals(other.details.get(heading));
  }

  /**
   * Her code gives the section and the weight that are not named. Her cells cannot: after a refused
   * move, her address may be in another section.
   */
  private int bandBy(Predicate<String> isNamed, Banding banding) {
    if (!hasCode()) {
      return band(banding);
    }
    Map<String, String> own = banding.cellsOf(banding.bandAt(index));
    return own.keySet().stream().noneMatch(isNamed)
        ? banding.bandAt(index)
        : bandOf(one -> isNamed.test(one) ? details.get(one) : own.getOrDefault(one, ""), banding);
  }

  /** This member, with the section and the weight that the other's cells name. */
  public MemberRow placedAs(MemberRow other, Banding banding) {
    List<String> cells = new ArrayList<>(details.cells());
    for (String heading : List.of(banding.columns().section(), banding.columns().weight())) {
      if (!heading.isEmpty() && details.indexOf(heading) >= 0) {
        cells.set(details.indexOf(heading), other.details.get(heading));
      }
    }
    return new MemberRow(index, id, name, email, language, new Details(details.headings(), cells));
  }

  /** The same, with those of this code. */
  public MemberRow placedAt(int code, Banding banding) {
    Map<String, String> cells = banding.cellsOf(banding.bandAt(code));
    Details place = new Details(List.copyOf(cells.keySet()), List.copyOf(cells.values()));
    return placedAs(new MemberRow(index, id, name, email, language, place), banding);
  }

  /**
   * What holds of these details while her move waits. A new postal address holds whole, even if her
   * section is a part of it.
   */
  public MemberRow untilMovedFrom(MemberRow earlier, Banding banding) {
    MemberRow waiting = placedAs(earlier, banding);
    if (!waiting.details.postalWords().equals(earlier.details.postalWords())) {
      details
          .postalHeadings()
          .forEach(one -> waiting.details.cells().set(details.indexOf(one), details.get(one)));
    }
    return waiting;
  }

  public boolean isStoredLike(MemberRow other) {
    return CheckedLines.areStoredAlike(fields(true), other.fields(true));
  }

  public void requireNoMoveFrom(MemberRow earlier, Banding banding) {
    if (needsMoveFrom(earlier, banding)) {
      throw new IllegalArgumentException(
          "the code of %s is for %s. To move her, use `quorate roll replace --move`."
              .formatted(shown(id), banding.describe(banding.bandAt(index))));
    }
  }

  /** Whether this gives no name, or one like hers. */
  public boolean mayBe(MemberRow earlier) {
    return name.isEmpty()
        || (!earlier.name.isEmpty() && TypedWords.mayBeOneName(name, earlier.name));
  }

  public boolean givesAnAddress() {
    return !email.isEmpty() || !details.street().isEmpty();
  }

  /** Whether this gives the address to which that member's next code would go. */
  public boolean givesTheAddressOf(MemberRow known) {
    return known.email.isEmpty() ? givesAnAddress() : !email.isEmpty();
  }

  public boolean hasCode() {
    return index != Amendment.NONE;
  }

  /** The fixed fields, her other cells, and then their headings if they are asked for. */
  public List<String> fields(boolean withHeadings) {
    List<String> fields =
        new ArrayList<>(List.of(String.valueOf(index), id, name, email, language));
    details.cells().forEach(cell -> fields.add(CheckedLines.escape(cell)));
    if (withHeadings) {
      fields.addAll(details.headings().stream().map(CheckedLines::escape).toList());
    }
    return fields;
  }

  /** Reads fields that end with their own headings. */
  public static MemberRow read(List<String> fields) {
    int end = FIXED_FIELDS + (fields.size() - FIXED_FIELDS) / 2;
    return read(fields.subList(0, end), CheckedLines.unescape(fields.subList(end, fields.size())));
  }

  public static MemberRow read(List<String> fields, List<String> headings) {
    return new MemberRow(
        Integer.parseInt(fields.get(0)),
        fields.get(1),
        fields.get(2),
        fields.get(3),
        fields.get(4),
        new Details(headings, CheckedLines.unescape(fields.subList(FIXED_FIELDS, fields.size()))));
  }
}
