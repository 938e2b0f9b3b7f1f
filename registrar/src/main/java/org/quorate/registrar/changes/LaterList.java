package org.quorate.registrar.changes;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.memberlist.Headings;
import org.quorate.memberlist.Member;
import org.quorate.memberlist.MemberList;
import org.quorate.memberlist.Problems;
import org.quorate.memberlist.TypedWords;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.issue.CodesFile;
import org.quorate.registrar.store.Register;

/**
 * A list of some members, once the roll is made. What is done with it cannot be undone, so nothing
 * about it is guessed: its first heading is {@code member_id}, and each other heading is one that
 * the roll has. {@link ListConverter} makes one from any other file.
 */
public final class LaterList {
  public static final List<String> FIXED = List.of("member_id", "name", "email");

  private final MemberList list;
  private final List<String> headings;
  private final List<String> keys;

  /** Checks it as a first list is checked, and tells its warnings. */
  public LaterList(MemberList given, Consumer<String> tell) throws IOException {
    if (!given.idHeading().isEmpty() || !given.emailHeading().isEmpty()) {
      throw new IllegalArgumentException(
          "a list's columns are named with `quorate roll convert`. Give the list that it writes.");
    }
    list = given.later();
    try {
      headings = list.headings();
    } catch (IllegalArgumentException unread) {
      throw new IllegalArgumentException(unread.getMessage() + "\n" + convert(given), unread);
    }
    if (!headings.getFirst().equals(FIXED.getFirst())) {
      throw new IllegalArgumentException(convert(given));
    }
    keys = headings.stream().map(Headings::key).toList();
    MemberList.Checked checked = list.check(Progress.NONE);
    for (int column : checked.filledColumns().stream().toArray()) {
      if (column >= keys.size()
          || keys.get(column).isEmpty()
          || Collections.frequency(headings, headings.get(column)) > 1
          || (CodesFile.OWN_KEYS.contains(keys.get(column))
              && Collections.frequency(keys, keys.get(column)) > 1)) {
        throw new IllegalArgumentException(
            "%s: column %d needs a heading of its own.".formatted(list.file(), column + 1));
      }
    }
    checked.warnings().forEach(warning -> tell.accept(list.file() + ": " + warning));
  }

  private static String convert(MemberList list) {
    return "the first heading of %s must be member_id. `quorate roll convert` makes such a list from any other, and shows whom it names."
        .formatted(list.file());
  }

  public List<String> ids() throws IOException {
    List<String> ids = new ArrayList<>();
    list.forEach("", Progress.NONE, row -> ids.add(row.id()));
    return ids;
  }

  /** Gives the name that goes with an id, or nothing. */
  public interface Names {
    String of(String id) throws IOException;
  }

  /** Refuses a row that has one member's id and another's name. */
  public void requireSameMembers(Names onRoll) throws IOException {
    Problems strangers = new Problems();
    list.forEach(
        "",
        Progress.NONE,
        row -> {
          String hers = onRoll.of(row.id());
          if (!TypedWords.mayBeOneName(row.name(), hers)
              && !list.keptLines().contains(row.line())) {
            strangers.add(
                row.about(
                    "is %s on the roll, and not %s"
                        .formatted(DisplayText.quoted(hers), DisplayText.quoted(row.name()))));
          }
        });
    if (!strangers.isEmpty()) {
      throw new IllegalArgumentException(
          "%s: the ids seem to be other members':\n  %s\nIf a member's name has changed, give --keep-line with her line.\nNothing was done."
              .formatted(list.file(), String.join("\n  ", strangers.lines())));
    }
  }

  /** Each row's member, with the details that the row gives. */
  List<MemberRow> members(Register register) throws IOException {
    boolean isReport = list.header().isOwnFile();
    List<Integer> others =
        IntStream.range(0, keys.size())
            .filter(c -> !keys.get(c).isEmpty() && !CodesFile.OWN_KEYS.contains(keys.get(c)))
            .filter(c -> !(isReport && c == FIXED.size()))
            .boxed()
            .toList();
    var columns =
        new Details.Columns(
            others.stream().map(headings::get).toList(), others, register.banding.columns());
    List<MemberRow> members = new ArrayList<>();
    list.forEach(
        "",
        Progress.NONE,
        row -> {
          MemberRow member = MemberRow.of(row, columns);
          if (isReport) {
            requireCurrent(row, member, register);
          }
          members.add(withFullName(member, register));
        });
    return members;
  }

  /** A list may have only surnames, which correct nothing. */
  private static MemberRow withFullName(MemberRow row, Register register) {
    String hers = register.find(row.id()).map(MemberRow::name).orElse("");
    List<String> words = TypedWords.of(row.name());
    return words.size() < TypedWords.of(hers).size() && TypedWords.of(hers).containsAll(words)
        ? new MemberRow(row.index(), row.id(), hers, row.email(), row.language(), row.details())
        : row;
  }

  /** A list that Quorate wrote may be older than a correction, and must not undo that. */
  private void requireCurrent(Member row, MemberRow member, Register register) {
    Optional<MemberRow> now = register.find(member.id());
    if (now.isPresent() && !member.over(now.get(), register.banding).hasAddressesOf(now.get())) {
      throw new IllegalArgumentException(
          "%s: %s. `quorate roll convert` takes the ids alone, or the addresses too if you name their columns."
              .formatted(list.file(), row.about("has another address than the roll has now")));
    }
  }
}
