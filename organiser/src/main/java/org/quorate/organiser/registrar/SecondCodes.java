package org.quorate.organiser.registrar;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.base.Require;

/** The members whom an {@link UnkeyedRegister} lacked, and who may have been added again. */
final class SecondCodes {
  /** Ends the id of a member whose own went to a second code. */
  static final String FIRST_CODE = " (first code)";

  private SecondCodes() {}

  /** Whether this pending change would add someone who may have a code. */
  static boolean bars(Register register, Register.Change change) {
    return !change.holder().hasCode() && !twinsIn(register, change.holder().id()::equals).isEmpty();
  }

  /**
   * The row of her first code with these newer details, if she was added again under her id and
   * name, and it lacks them.
   */
  static Optional<Holder> firstRowAfter(Register register, Holder second) {
    String id = second.id() + FIRST_CODE;
    if (!register.journal().twins().contains(new ChangeJournal.Twins(id, second.id()))) {
      return Optional.empty();
    }
    Holder first = register.find(id).filter(Holder::hasCode).orElse(null);
    Holder added =
        register.journal().logged().stream()
            .map(Register.Change::holder)
            .filter(one -> one.id().equals(second.id()))
            .findFirst()
            .orElse(second);
    if (first == null || !added.mayBe(first)) {
      return Optional.empty();
    }
    Holder now =
        new Holder(
                first.index(),
                id,
                second.name().isEmpty() ? first.name() : second.name(),
                second.email().isEmpty() && added.email().isEmpty()
                    ? first.email()
                    : second.email(),
                first.language(),
                second.details().street().isEmpty() ? first.details() : second.details())
            .placedAs(first, register.banding);
    return Optional.of(now).filter(one -> !one.isStoredLike(first));
  }

  /** The same for the details that an earlier release was given. */
  static List<Holder> firstRowsBehind(Register register) {
    return register.journal().twins().stream()
        .filter(pair -> !register.journal().corrected().contains(pair.second() + FIRST_CODE))
        .flatMap(pair -> register.find(pair.second()).stream())
        .flatMap(second -> firstRowAfter(register, second).stream())
        .toList();
  }

  /** A sentence for each pair that a migration found, for as long as both have codes, or are to. */
  static List<String> twinsIn(Register register) {
    return twinsIn(register, _ -> true);
  }

  /** Refuses the id of an unfinished addition that may be a second code. */
  static void requireNoTwin(Register register, String id) {
    List<String> twins = twinsIn(register, id::equals);
    Require.that(twins.isEmpty(), String.join(" ", twins));
  }

  private static List<String> twinsIn(Register register, Predicate<String> secondId) {
    List<String> lines = new ArrayList<>();
    for (ChangeJournal.Twins pair : register.journal().twins()) {
      List<String> both =
          Stream.of(pair.first(), pair.second())
              .map(id -> register.journal().renamedTo(id).orElse(id))
              .distinct()
              .flatMap(
                  id ->
                      register
                          .find(id)
                          .filter(Holder::hasCode)
                          .or(() -> register.journal().pending(id).map(register::after))
                          .stream())
              .map(Holder::describe)
              .toList();
      if (both.size() == 2 && secondId.test(pair.second())) {
        lines.add(
            "one person may have two codes, since an earlier release did not find her: %s and %s. If so, use `quorate roll revoke` on one that has not voted. If both have, tell the returning officer."
                .formatted(both.getFirst(), both.getLast()));
      }
    }
    return lines;
  }
}
