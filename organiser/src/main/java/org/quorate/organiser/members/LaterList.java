package org.quorate.organiser.members;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.election.Progress;
import org.quorate.organiser.DisplayText;

/**
 * A list of some members, once the roll is made. What is done with it cannot be undone, so a doubt
 * about who is meant refuses it.
 */
public final class LaterList {
  public final MemberList list;
  public final MemberList.Checked checked;
  private final Header header;
  private final RollColumns roll;
  private final String idOption;

  /**
   * Checks it as a first list is checked, and tells its columns and its warnings.
   *
   * @param idOption the option that names the ids' column
   */
  public LaterList(MemberList given, RollColumns roll, String idOption, Consumer<String> tell)
      throws IOException {
    this.list = given.after(roll);
    this.roll = roll;
    this.idOption = idOption;
    header = list.header();
    if (isGuess(list.idHeading(), header.id) && roll.hasOther(header.idHeading())) {
      throw doubt(
          "%s did not hold the ids in the list that the roll was made from. Name the ids' column with %s."
              .formatted(DisplayText.quoted(header.idHeading()), idOption));
    }
    if (isGuess(list.idHeading(), header.id)
        && newHeadings().anyMatch(heading -> Headings.means(Headings.MEMBER_ID, heading))) {
      throw doubt("more than one column may hold the ids. Name it with " + idOption + ".");
    }
    checked = list.check(Progress.NONE);
    tell.accept(list.file() + ": " + checked.columns());
    checked.warnings().forEach(warning -> tell.accept(list.file() + ": " + warning));
  }

  private boolean isGuess(String given, int column) {
    return given.isEmpty() && column >= 0 && !header.isOwnFile();
  }

  /** Those of the other columns that the first list did not have. */
  private Stream<String> newHeadings() {
    return header.otherHeadings().stream().filter(heading -> !roll.hasOther(heading));
  }

  /** For a list whose addresses will get codes. */
  public void requireSureAddresses() throws IOException {
    requireNoRepeatedPostalHeading();
    if (!list.emailHeading().isEmpty()) {
      return;
    }
    List<Integer> added =
        header
            .otherColumns()
            .filter(column -> !header.isOwnColumn(column) && !roll.hasOther(header.row.get(column)))
            .boxed()
            .toList();
    Map<Integer, Long> firstLines = new TreeMap<>();
    list.forEach(
        "",
        Progress.NONE,
        row ->
            added.stream()
                .filter(c -> row.cell(c).contains("@"))
                .forEach(c -> firstLines.putIfAbsent(c, row.line())));
    List<String> unsure = firstLines.keySet().stream().map(header.row::get).toList();
    long line = firstLines.values().stream().min(Long::compare).orElse(header.row.line());
    if (header.email >= 0 && !header.isOwnFile() && roll.hasOther(header.emailHeading())) {
      unsure = List.of(header.emailHeading());
    }
    if (!unsure.isEmpty()) {
      throw doubt(
          "line %d: %s holds e-mail addresses, which may or may not be the members' own. Name the column of theirs with --email-column, or delete this one."
              .formatted(line, DisplayText.quoted(unsure)));
    }
  }

  /** The second may be a further line of her address, or begin her new one. */
  private void requireNoRepeatedPostalHeading() {
    Set<String> seen = new HashSet<>();
    for (int column : header.otherColumns().toArray()) {
      String heading = header.row.get(column);
      if (!seen.add(Headings.key(heading))
          && checked.filledColumns().get(column)
          && !PostalColumns.all(List.of(heading)).isEmpty()) {
        throw doubt(
            "line %d: %s heads two columns. Delete those of an old address, and number the lines of one address."
                .formatted(header.row.line(), DisplayText.quoted(heading)));
      }
    }
  }

  /** The roll's heading for e-mail addresses, if a column was named to be read in its place. */
  public Optional<String> supersededEmailHeading() {
    return Optional.of(roll.email())
        .filter(heading -> !heading.isEmpty() && !list.emailHeading().isEmpty());
  }

  /**
   * What the roll has for an id. All is empty if it has nothing.
   *
   * @param cell gives her cell under another heading
   */
  public record Known(String name, String email, UnaryOperator<String> cell) {
    public static final Known NOBODY = new Known("", "", _ -> "");
  }

  /**
   * For a list of people who are on the roll. Under a heading that does not name members, the ids
   * may be the rows' numbers. Then each row's name must bear its id out, or else every cell.
   */
  public void requireSameMembers(Function<String, Known> onRoll) throws IOException {
    Problems strangers = new Problems();
    Problems differing = new Problems();
    boolean vague = hasVagueIds();
    list.forEach(
        "Comparing the names",
        Progress.NONE,
        row -> {
          Known known = onRoll.apply(row.id());
          String hers = known.name();
          if (!TypedWords.mayBeOneName(row.name(), hers)
              && !list.keptLines().contains(row.line())) {
            strangers.add(
                row.about(
                    "is %s on the roll, and not %s"
                        .formatted(DisplayText.quoted(hers), DisplayText.quoted(row.name()))));
          }
          if (vague && !(TypedWords.hasAny(hers) && TypedWords.hasAny(row.name()))) {
            firstDifference(row, known)
                .ifPresent(
                    cell ->
                        differing.add(
                            row.about(
                                "has " + DisplayText.quoted(cell) + " here, but not on the roll")));
          }
        });
    if (!strangers.isEmpty()) {
      throw doubt(
          "the ids in %s seem to be other members':\n  %s\nName the ids' column with %s. If a member's name has changed, give --keep-line with her line."
              .formatted(
                  DisplayText.quoted(header.idHeading()),
                  String.join("\n  ", strangers.lines()),
                  idOption));
    }
    if (!differing.isEmpty()) {
      throw vagueIds("\n  " + String.join("\n  ", differing.lines()));
    }
  }

  private Optional<String> firstDifference(Member row, Known known) {
    return IntStream.range(0, header.width())
        .filter(column -> column != header.id && !row.cell(column).isEmpty())
        .filter(
            column ->
                column == header.email
                    ? !bare(row.email()).equalsIgnoreCase(bare(known.email()))
                    : !row.cell(column)
                        .equalsIgnoreCase(known.cell().apply(header.row.get(column))))
        .mapToObj(row::cell)
        .findFirst();
  }

  private static String bare(String email) {
    return MailAddress.in(email).orElse(email);
  }

  /** Asks the roll whether it has any of these ids, in the form of {@link MemberIds#likeness}. */
  public interface RollIds {
    boolean hasAny(Set<String> ids) throws IOException;
  }

  /** For a list of people who are not on the roll, so that its names bear out no id. */
  public void requireSureIds(RollIds onRoll) throws IOException {
    List<Integer> rivals = rivalsOfVagueIds();
    if (rivals.isEmpty()) {
      return;
    }
    Set<String> cells = new HashSet<>();
    boolean[] named = {false};
    list.forEach(
        "",
        Progress.NONE,
        row -> {
          rivals.forEach(column -> cells.add(MemberIds.likeness(row.cell(column))));
          named[0] |= TypedWords.hasAny(row.name());
        });
    if (!named[0] || onRoll.hasAny(cells)) {
      throw vagueIds("");
    }
  }

  /**
   * Beside a heading that does not name members, such as ID or No, the columns that could as well
   * hold the ids.
   */
  private List<Integer> rivalsOfVagueIds() {
    if (!hasVagueIds()) {
      return List.of();
    }
    return header
        .otherColumns()
        .filter(column -> column != header.language && checked.filledColumns().get(column))
        .filter(column -> !roll.hasOther(header.row.get(column)))
        .boxed()
        .toList();
  }

  private boolean hasVagueIds() {
    return isGuess(list.idHeading(), header.id)
        && !Headings.means(Headings.MEMBER_ID, header.idHeading());
  }

  private IllegalArgumentException vagueIds(String rows) {
    return doubt(
        "%s may not hold the members' ids. If it does, name it with %s.%s"
            .formatted(DisplayText.quoted(header.idHeading()), idOption, rows));
  }

  private IllegalArgumentException doubt(String what) {
    return new IllegalArgumentException(list.file() + ": " + what + "\nNothing was done.");
  }
}
