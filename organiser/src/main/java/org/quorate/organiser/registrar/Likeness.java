package org.quorate.organiser.registrar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.MailAddress;
import org.quorate.organiser.members.Repeats;
import org.quorate.organiser.members.TypedWords;

/**
 * Finds the member whom a newcomer may be: one with a like id, or with her name and her e-mail or
 * postal address.
 */
final class Likeness {
  private final Map<String, Holder> byId = new HashMap<>();
  private final Map<String, Holder> byPerson = new HashMap<>();
  private final Set<String> addresses = new HashSet<>();

  Likeness(Stream<Holder> members) {
    members.forEach(this::add);
  }

  void add(Holder member) {
    byId.put(Repeats.idKey(member.id()), member);
    for (String address : addressesOf(member)) {
      addresses.add(address);
      byPerson.put(person(member, address), member);
    }
  }

  Optional<Holder> withLikeId(String id) {
    return Optional.ofNullable(byId.get(Repeats.idKey(id)));
  }

  Optional<Holder> withNameAndAddressOf(Holder other) {
    for (String address : addresses.isEmpty() ? List.<String>of() : addressesOf(other)) {
      Holder twin = addresses.contains(address) ? byPerson.get(person(other, address)) : null;
      if (twin != null) {
        return Optional.of(twin);
      }
    }
    return Optional.empty();
  }

  /** The terms of the index that a member shares with anyone whom she resembles. */
  static List<String> termsOf(Holder member) {
    List<String> terms = new ArrayList<>(List.of(idTerm(member.id())));
    addressesOf(member).forEach(address -> terms.add("person " + person(member, address)));
    return terms;
  }

  static String idTerm(String id) {
    return "id " + Repeats.idKey(id);
  }

  void requireNobodyLike(Holder newcomer) {
    Predicate<Holder> another = member -> !member.id().equals(newcomer.id());
    Optional<Holder> likeId = withLikeId(newcomer.id()).filter(another);
    Optional<Holder> twin = likeId.or(() -> withNameAndAddressOf(newcomer).filter(another));
    if (twin.isPresent()) {
      throw new IllegalArgumentException(
          "%s %s the member %s. If she is someone else, add --another-person."
              .formatted(
                  DisplayText.quoted(newcomer.id()),
                  likeId.isPresent() ? "looks like" : "has the name and address of",
                  DisplayText.quoted(twin.get().id())));
    }
  }

  private static List<String> addressesOf(Holder member) {
    String email = MailAddress.in(member.email()).orElse("").toLowerCase(Locale.ROOT);
    Stream<String> streets =
        member.details().streets().map(street -> String.join("", TypedWords.of(street)));
    return Stream.concat(Stream.of(email), streets).filter(address -> !address.isEmpty()).toList();
  }

  private static String person(Holder member, String address) {
    return address + "\n" + nameOf(member);
  }

  /** A name's words may come in any order. */
  static String nameOf(Holder member) {
    String[] words = TypedWords.of(member.name()).toArray(String[]::new);
    Arrays.sort(words);
    return String.join(" ", words);
  }
}
