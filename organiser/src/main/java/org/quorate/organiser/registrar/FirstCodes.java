package org.quorate.organiser.registrar;

import java.util.List;
import java.util.Optional;
import org.quorate.organiser.members.TypedWords;

/**
 * A member whom format 4 missed, and who was added again under her id, has a row for each code. Her
 * addresses are the same in both.
 */
final class FirstCodes {
  /** Ends the id of a member whose own went to a second code. */
  static final String SUFFIX = " (first code)";

  private FirstCodes() {}

  /** Her other row with these addresses, if they are new and she has one. */
  static Optional<Holder> following(Register register, Holder member) {
    return register
        .find(member.id())
        .filter(earlier -> !member.hasAddressesOf(earlier))
        .flatMap(earlier -> otherRow(register, earlier))
        .map(other -> other.withAddressesOf(member));
  }

  /** The rows of first codes as they are to be, where format 4 corrected only the second's. */
  static List<Holder> behind(Register register) {
    var corrected = register.journal().corrected();
    return register.journal().twins().stream()
        .filter(pair -> corrected.contains(pair.second()) && !corrected.contains(pair.first()))
        .filter(ChangeJournal.Twins::haveOneId)
        .flatMap(pair -> register.find(pair.second()).stream())
        .flatMap(
            second ->
                otherRow(register, second).map(first -> first.withAddressesOf(second)).stream())
        .toList();
  }

  /** Under another name, the id went to someone else. */
  private static Optional<Holder> otherRow(Register register, Holder row) {
    return register.journal().twins().stream()
        .filter(pair -> pair.haveOneId() && List.of(pair.first(), pair.second()).contains(row.id()))
        .findAny()
        .flatMap(
            pair -> register.find(pair.first().equals(row.id()) ? pair.second() : pair.first()))
        .filter(other -> TypedWords.mayBeOneName(row.name(), other.name()));
  }
}
