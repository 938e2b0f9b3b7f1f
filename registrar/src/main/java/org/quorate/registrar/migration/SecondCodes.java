package org.quorate.registrar.migration;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.store.ChangeJournal;
import org.quorate.registrar.store.Register;

/** The members whom an {@link UnkeyedRegister} lacked, and who may have been added again. */
public final class SecondCodes {
  /** Ends the id of a member whose own went to a second code. */
  public static final String FIRST_CODE = " (first code)";

  private SecondCodes() {}

  /** The id without {@link #FIRST_CODE} if it has that, and otherwise with it. */
  public static String otherFormOf(String id) {
    return id.endsWith(FIRST_CODE)
        ? id.substring(0, id.length() - FIRST_CODE.length())
        : id + FIRST_CODE;
  }

  /** Whether this pending change would add someone who may have a code. */
  public static boolean bars(Register register, Register.Change change) {
    return !change.holder().hasCode() && !twinsIn(register, change.holder().id()::equals).isEmpty();
  }

  /** The row of her first code, with whatever this correction changes in that of her second. */
  public static Optional<MemberRow> firstRowAfter(Register register, MemberRow second) {
    return firstRow(register, second)
        .flatMap(
            first ->
                register
                    .find(second.id())
                    .flatMap(before -> changed(register, first, before, second)));
  }

  /** Each first code's row that was never corrected, with the newer details of her second. */
  public static List<MemberRow> firstRowsBehind(Register register) {
    return register.journal().twins().stream()
        .filter(pair -> pair.sharedAnId() && !register.journal().corrected().contains(pair.first()))
        .flatMap(pair -> register.find(pair.second()).stream())
        .flatMap(second -> firstRowBehind(register, second).stream())
        .toList();
  }

  private static Optional<MemberRow> firstRowBehind(Register register, MemberRow second) {
    boolean hadEmail = !register.journal().addedAs(second.id()).orElse(second).email().isEmpty();
    return firstRow(register, second)
        .flatMap(
            first ->
                changed(
                    register,
                    first,
                    first,
                    new MemberRow(
                        second.index(),
                        second.id(),
                        second.name().isEmpty() ? first.name() : second.name(),
                        second.email().isEmpty() && !hadEmail ? first.email() : second.email(),
                        second.language(),
                        second.details().street().isEmpty() ? first.details() : second.details())));
  }

  /** Her first code's row, if she was added again under her id and name. */
  private static Optional<MemberRow> firstRow(Register register, MemberRow second) {
    return register
        .journal()
        .sharingTwins(second.id())
        .flatMap(pair -> register.find(pair.first()))
        .filter(MemberRow::hasCode)
        .filter(register.journal().addedAs(second.id()).orElse(second)::mayBe);
  }

  /** Gives a row what differs between two others. A postal address changes whole. */
  private static Optional<MemberRow> changed(
      Register register, MemberRow row, MemberRow before, MemberRow after) {
    boolean moved = !after.details().postalWords().equals(before.details().postalWords());
    Details details = row.details();
    List<String> cells =
        details.headings().stream()
            .map(
                heading ->
                    after.differsIn(heading, before)
                            || (moved && details.postalHeadings().contains(heading))
                        ? after.details().get(heading)
                        : details.get(heading))
            .toList();
    MemberRow now =
        new MemberRow(
                row.index(),
                row.id(),
                after.name().equals(before.name()) ? row.name() : after.name(),
                after.email().equals(before.email()) ? row.email() : after.email(),
                row.language(),
                new Details(details.headings(), cells))
            .placedAs(row, register.banding);
    return Optional.of(now).filter(one -> !one.isStoredLike(row));
  }

  /** A sentence for each pair that a migration found, for as long as both have codes, or are to. */
  public static List<String> twinsIn(Register register) {
    return twinsIn(register, _ -> true);
  }

  /** Refuses the id of an unfinished addition that may be a second code. */
  public static void requireNoTwin(Register register, String id) {
    List<String> twins = twinsIn(register, id::equals);
    Require.that(twins.isEmpty(), String.join(" ", twins));
  }

  private static List<String> twinsIn(Register register, Predicate<String> secondId) {
    List<String> lines = new ArrayList<>();
    for (ChangeJournal.Twins pair : register.journal().twins()) {
      List<String> both =
          Stream.of(pair.first(), pair.second())
              .distinct()
              .flatMap(
                  id ->
                      register
                          .find(id)
                          .filter(MemberRow::hasCode)
                          .or(() -> register.journal().pending(id).map(register::after))
                          .stream())
              .map(MemberRow::describe)
              .toList();
      if (both.size() == 2 && secondId.test(pair.second())) {
        lines.add(
            "one person may have two codes, since an earlier release did not find her: %s and %s. If so, use `quorate roll revoke` on one that has not voted. If both have, tell the returning officer."
                .formatted(both.getFirst(), both.getLast()));
      }
    }
    return lines.stream().distinct().toList();
  }
}
