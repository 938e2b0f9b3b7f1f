package org.quorate.memberlist;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.RowSource.Cells;

/** The header row of a member list, and what its columns hold. An absent column is -1. */
public final class Header {
  /** The headings of Quorate's own lists: who is waiting, whom mail did not reach, and codes. */
  private static final Pattern OWN_FILE =
      Pattern.compile(
          "(?s)member_id\tname\temail\t(language((\t.*)?\tplace of her code)?|reason|code\tlink(\t.*)?)");

  final RowSource source;
  public final Cells row;
  private final boolean isOwnFile;
  final int id;
  final int name;
  final int firstName;
  final int lastName;
  final int email;
  final int language;

  /** The columns that might hold the members' own addresses, when no heading settles it. */
  final List<String> addressCandidates;

  private Header(RowSource source, Cells row, Pattern idHeading, ColumnChoice choice) {
    this.source = source;
    this.row = row;
    isOwnFile = OWN_FILE.matcher(String.join("\t", row.texts())).matches();
    List<Integer> ids =
        choice.id().isEmpty() ? columns(idHeading) : Headings.named(choice.id(), row.texts());
    id = isOwnFile() && choice.id().isEmpty() ? 0 : only(ids, "--id-column");
    name = first(Headings.NAME);
    firstName = first(Headings.FIRST_NAME);
    lastName = first(Headings.LAST_NAME);
    language = first(Headings.LANGUAGE);
    String emailHeading = choice.email();
    List<Integer> usual = isOwnFile() ? List.of(2) : best(choice.usualEmailPatterns());
    List<Integer> headed =
        emailHeading.isEmpty() ? usual : Headings.named(emailHeading, row.texts());
    if (headed.isEmpty() && !emailHeading.isEmpty()) {
      throw new IllegalArgumentException(
          "no column is headed %s. The headings are %s."
              .formatted(DisplayText.quoted(emailHeading), DisplayText.quoted(row.texts())));
    }
    List<Integer> found =
        headed.isEmpty() && !choice.isLater() ? columnsOfAddresses(0.5) : List.of();
    email = found.size() == 1 ? found.getFirst() : only(headed, "--email-column");
    addressCandidates =
        email < 0 ? columnsOfAddresses(0).stream().map(row::get).toList() : List.of();
  }

  /**
   * The first row with the surest heading for the ids, in the reading of the file that gives that
   * row the most columns.
   */
  static Header find(List<? extends RowSource> readings, ColumnChoice choice) {
    record Found(RowSource source, Cells row) {}
    for (Pattern pattern : choice.idPatterns()) {
      Optional<Found> found =
          readings.stream()
              .flatMap(
                  source -> headerRow(source, pattern).map(row -> new Found(source, row)).stream())
              .max(Comparator.comparingInt(f -> f.row.texts().size()));
      if (found.isPresent()) {
        return new Header(found.get().source, found.get().row, pattern, choice);
      }
    }
    throw notFound(readings, choice.id());
  }

  static boolean isIn(RowSource source, ColumnChoice choice) {
    return choice.idPatterns().stream().anyMatch(p -> headerRow(source, p).isPresent());
  }

  private static Optional<Cells> headerRow(RowSource source, Pattern idHeading) {
    for (Cells row : source.top()) {
      for (int column = 0; column < row.texts().size(); column++) {
        if (idHeading.matcher(Headings.key(row.get(column))).matches()
            && !isAMembers(row, column, source)) {
          return Optional.of(row);
        }
      }
    }
    return Optional.empty();
  }

  /**
   * A member's cell may say "Member" too. Her row has an address, or else another row is a better
   * header, and has no id in that column.
   */
  private static boolean isAMembers(Cells row, int column, RowSource source) {
    return row.texts().stream().anyMatch(cell -> MailAddress.in(cell).isPresent())
        || (Headings.known(row.texts()) == 1
            && Headings.means(Headings.ID, row.get(column))
            && source.top().stream()
                .filter(other -> other.filledFrom(0) >= Math.max(2, row.filledFrom(0)))
                .filter(other -> !DisplayText.has(other.get(column), Character::isDigit))
                .anyMatch(
                    other -> Headings.known(other.texts()) > (other.line() < row.line() ? 0 : 1)));
  }

  /** The first members' rows. */
  List<Cells> rowsNearTop() {
    return source.top().stream()
        .filter(below -> below.line() > row.line() && !below.get(id).isEmpty())
        .toList();
  }

  Set<String> idShapes() {
    return rowsNearTop().stream()
        .map(below -> MemberIds.shape(below.get(id)))
        .collect(Collectors.toSet());
  }

  private static IllegalArgumentException notFound(
      List<? extends RowSource> readings, String idHeading) {
    String seen =
        readings.stream()
            .flatMap(source -> source.top().stream().limit(10))
            .max(Comparator.comparingInt(row -> row.filledFrom(0)))
            .map(row -> " Line %d has %s.".formatted(row.line(), DisplayText.quoted(row.texts())))
            .orElse("");
    return new IllegalArgumentException(
        "no row near the top has %s.%s Add a header row, or name the ids' column with --id-column."
            .formatted(
                idHeading.isEmpty()
                    ? "a heading for the ids, such as member_id or Member No"
                    : "the heading " + DisplayText.quoted(idHeading),
                seen));
  }

  public boolean isOwnFile() {
    return isOwnFile;
  }

  public String idHeading() {
    return row.get(id);
  }

  /** Empty if there is no such column. */
  public String emailHeading() {
    return row.get(email);
  }

  int width() {
    return row.texts().size();
  }

  /** The whole name. Beside a column of first names, a plain "Name" may hold either part. */
  String nameIn(Cells cells) {
    String whole = cells.get(name);
    String first = cells.get(firstName);
    String last = cells.get(lastName);
    if ((isOwnFile() || (firstName >= 0 && lastName >= 0)) && !whole.isEmpty()) {
      return whole;
    }
    return (holds(whole, first) ? "" : first + " ")
        .concat(whole)
        .concat(holds(whole, last) ? "" : whole.isEmpty() ? last : " " + last)
        .strip();
  }

  /** Peter Petersen and Martin Martin have first names too. */
  private static boolean holds(String whole, String part) {
    return part.isEmpty()
        || (whole.contains(part)
            && TypedWords.of(whole).size() > TypedWords.of(part).size()
            && TypedWords.of(whole).containsAll(TypedWords.of(part)));
  }

  /** The columns that are not copied into the id, the name or the address as they stand. */
  public IntStream otherColumns() {
    boolean nameIsPart = firstName >= 0 || lastName >= 0;
    return IntStream.range(0, width())
        .filter(column -> column != id && column != email && (column != name || nameIsPart));
  }

  public List<String> otherHeadings() {
    return otherColumns().mapToObj(row::get).toList();
  }

  /** Says which columns were read, and as what. */
  String describe() {
    List<String> names =
        Stream.of(firstName, name, lastName).filter(c -> c >= 0).map(row::get).toList();
    List<String> others =
        otherHeadings().stream().filter(h -> !h.isEmpty() && !names.contains(h)).toList();
    return "Ids from %s, %s, %s%s."
        .formatted(
            DisplayText.quoted(row.get(id)),
            names.isEmpty() ? "no names" : "names from " + DisplayText.quoted(names),
            email < 0
                ? "no e-mail addresses"
                : "e-mail addresses from " + DisplayText.quoted(row.get(email)),
            others.isEmpty() ? "" : ". Also kept: " + DisplayText.quoted(others));
  }

  /** Those near whose top more than this share of the filled cells are addresses. */
  List<Integer> columnsOfAddresses(double share) {
    List<Cells> sample = source.top().stream().filter(r -> r.line() > row.line()).toList();
    return IntStream.range(0, width())
        .filter(
            column -> {
              List<String> cells =
                  sample.stream().map(r -> r.get(column)).filter(c -> !c.isEmpty()).toList();
              long addresses = cells.stream().filter(c -> MailAddress.in(c).isPresent()).count();
              return addresses > share * cells.size();
            })
        .boxed()
        .toList();
  }

  private List<Integer> columns(Pattern heading) {
    return IntStream.range(0, width())
        .filter(column -> heading.matcher(Headings.key(row.get(column))).matches())
        .boxed()
        .toList();
  }

  private List<Integer> best(List<Pattern> meaning) {
    return meaning.stream()
        .map(this::columns)
        .filter(c -> !c.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private int first(List<Pattern> meaning) {
    return Headings.surest(meaning, row.texts());
  }

  private int only(List<Integer> columns, String option) {
    if (columns.size() > 1) {
      throw new IllegalArgumentException(
          "line %d: the columns %s mean the same. Rename all but one, or choose with %s."
              .formatted(
                  row.line(), DisplayText.quoted(columns.stream().map(row::get).toList()), option));
    }
    return columns.isEmpty() ? -1 : columns.getFirst();
  }
}
