package org.quorate.organiser.members;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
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
    if (!list.emailHeading().isEmpty()) {
      return;
    }
    List<Integer> added =
        header
            .otherColumns()
            .filter(column -> !header.isOwnColumn(column) && !roll.hasOther(header.row.get(column)))
            .boxed()
            .toList();
    Set<Integer> withAddresses = new TreeSet<>();
    list.forEach(
        "",
        Progress.NONE,
        row ->
            added.stream()
                .filter(c -> MailAddress.in(row.cell(c)).isPresent())
                .forEach(withAddresses::add));
    List<String> unsure = withAddresses.stream().map(header.row::get).toList();
    if (header.email >= 0 && !header.isOwnFile() && roll.hasOther(header.emailHeading())) {
      unsure = List.of(header.emailHeading());
    }
    if (!unsure.isEmpty()) {
      throw doubt(
          "%s holds e-mail addresses, which may or may not be the members' own. Name the column of theirs with --email-column, or delete this one."
              .formatted(DisplayText.quoted(unsure)));
    }
  }

  /**
   * For a list of people who are on the roll.
   *
   * @param nameOf gives the name that the roll has for an id, or empty
   */
  public void requireSameMembers(UnaryOperator<String> nameOf) throws IOException {
    Problems strangers = new Problems();
    boolean[] confirmed = {false};
    list.forEach(
        "Comparing the names",
        Progress.NONE,
        row -> {
          String hers = nameOf.apply(row.id());
          if (!TypedWords.mayBeOneName(row.name(), hers)
              && !list.keptLines().contains(row.line())) {
            strangers.add(
                row.about(
                    "is %s on the roll, and not %s"
                        .formatted(DisplayText.quoted(hers), DisplayText.quoted(row.name()))));
          }
          confirmed[0] |= !hers.isEmpty() && !row.name().isEmpty();
        });
    if (!strangers.isEmpty()) {
      throw doubt(
          "the ids in %s seem to be other members':\n  %s\nName the ids' column with %s. If a member's name has changed, give --keep-line with her line."
              .formatted(
                  DisplayText.quoted(header.idHeading()),
                  String.join("\n  ", strangers.lines()),
                  idOption));
    }
    if (!confirmed[0] && !rivalsOfVagueIds().isEmpty()) {
      throw vagueIds();
    }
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
          named[0] |= !row.name().isEmpty();
        });
    if (!named[0] || onRoll.hasAny(cells)) {
      throw vagueIds();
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

  public boolean hasVagueIds() {
    return isGuess(list.idHeading(), header.id)
        && !Headings.means(Headings.MEMBER_ID, header.idHeading());
  }

  public IllegalArgumentException vagueIds() {
    return doubt(
        "%s may not hold the members' ids. If it does, name it with %s."
            .formatted(DisplayText.quoted(header.idHeading()), idOption));
  }

  private IllegalArgumentException doubt(String what) {
    return new IllegalArgumentException(list.file() + ": " + what + "\nNothing was done.");
  }
}
