package org.quorate.registrar.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.issue.AddressCheck;
import org.quorate.registrar.store.Register;

/** Searches a register for those whom a newcomer may be. */
public record Lookalikes(Register register) {
  /** All who resemble any of these and hold a code, and all who are about to hold one. */
  public Likeness likeness(Stream<MemberRow> people) {
    return new Likeness(resembling(people));
  }

  private Stream<MemberRow> resembling(Stream<MemberRow> people) {
    return Stream.concat(
        people
            .flatMap(one -> Likeness.termsOf(one).stream())
            .distinct()
            .flatMap(register::with)
            .filter(MemberRow::hasCode),
        register.journal().pending().values().stream()
            .map(
                change ->
                    register
                        .after(change)
                        .withId(register.journal().idToBe(change.holder().id()))));
  }

  /**
   * The same, with those who have only a like name, or only an address, of one of these newcomers.
   */
  public Likeness likenessForNewcomers(List<MemberRow> newcomers) throws IOException {
    List<MemberRow> others = new ArrayList<>();
    Set<String> searched = new HashSet<>();
    Set<String> names = new HashSet<>();
    for (MemberRow newcomer : newcomers) {
      if (names.add(newcomer.name())) {
        register.withNameLike(newcomer.name()).stream()
            .filter(MemberRow::hasCode)
            .forEach(others::add);
      }
      for (String query : queriesFor(newcomer)) {
        if (searched.add(query)) {
          register.withAnySpelling(query).stream().filter(MemberRow::hasCode).forEach(others::add);
        }
      }
    }
    return new Likeness(Stream.concat(others.stream(), resembling(newcomers.stream())));
  }

  /**
   * Those with a code, and those of {@code waiting}, who have an address that she is to be given.
   */
  public List<MemberRow> atHerNewAddress(
      MemberRow earlier, MemberRow wanted, List<MemberRow> waiting) throws IOException {
    if (wanted.hasAddressesOf(earlier)) {
      return List.of();
    }
    boolean keepsEmail = wanted.withoutPostal().hasAddressesOf(earlier.withoutPostal());
    boolean keepsPostal = wanted.withEmail(earlier.email()).hasAddressesOf(earlier);
    MemberRow addresses =
        new MemberRow(
            wanted.index(),
            wanted.id(),
            "",
            keepsEmail ? "" : wanted.email(),
            "",
            (keepsPostal ? wanted.withoutPostal() : wanted).details());
    Likeness like = likenessForNewcomers(List.of(addresses));
    waiting.forEach(like::add);
    return like.othersWhoMayBe(addresses).stream()
        .filter(other -> Likeness.haveOneAddress(other, addresses))
        .toList();
  }

  private static List<String> queriesFor(MemberRow newcomer) {
    Stream<String> streets =
        newcomer.details().streets().filter(street -> street.chars().anyMatch(Character::isDigit));
    return Stream.concat(Stream.of(AddressCheck.plain(newcomer.email())), streets).toList();
  }

  /** A member with a code whose id is like this one. */
  public Optional<MemberRow> withLikeId(String id) {
    return likeness(Stream.of(register.newcomer(id))).withLikeId(id).findFirst();
  }
}
