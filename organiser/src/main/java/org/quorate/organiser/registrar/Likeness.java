package org.quorate.organiser.registrar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.MailAddress;
import org.quorate.organiser.members.Repeats;
import org.quorate.organiser.members.TypedWords;

/**
 * Finds the member whom a newcomer may be: one with a like id, or with her name and her e-mail or
 * postal address. Someone with her name alone may be she too, at a new address.
 */
final class Likeness {
  /** A common name has thousands. The latest are shown, so one who was just added always is. */
  private static final int NAMESAKES_SHOWN = 20;

  private final Map<String, List<Holder>> byTerm = new HashMap<>();

  /** In the order in which they came. */
  private final Map<String, SequencedMap<String, Holder>> byName = new HashMap<>();

  Likeness(Stream<Holder> members) {
    members.forEach(this::add);
  }

  void add(Holder member) {
    byName.computeIfAbsent(nameOf(member), _ -> new LinkedHashMap<>()).putLast(member.id(), member);
    termsOf(member)
        .forEach(term -> byTerm.computeIfAbsent(term, _ -> new ArrayList<>()).add(member));
  }

  private Stream<Holder> with(String term) {
    return byTerm.getOrDefault(term, List.of()).stream();
  }

  Stream<Holder> withLikeId(String id) {
    return with(idTerm(id));
  }

  /** All whom she resembles under another id, each once. */
  List<Holder> othersLike(Holder newcomer) {
    Set<String> ids = new HashSet<>(Set.of(newcomer.id()));
    return termsOf(newcomer).stream().flatMap(this::with).filter(one -> ids.add(one.id())).toList();
  }

  /** The same, and then those who have only her name. */
  List<Holder> othersLikeOrNamed(Holder newcomer) {
    List<Holder> others = new ArrayList<>(othersLike(newcomer));
    Set<String> ids = new HashSet<>(Set.of(newcomer.id()));
    others.forEach(one -> ids.add(one.id()));
    SequencedMap<String, Holder> named = byName.get(nameOf(newcomer));
    if (named != null && !nameOf(newcomer).isEmpty()) {
      named.sequencedValues().reversed().stream()
          .filter(one -> !ids.contains(one.id()))
          .limit(NAMESAKES_SHOWN)
          .forEach(others::add);
    }
    return others;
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

  /** A sentence that names them all. */
  static String describe(Holder newcomer, List<Holder> others) {
    return others.stream()
        .map(
            other ->
                (idTerm(other.id()).equals(idTerm(newcomer.id()))
                        ? " looks like"
                        : Collections.disjoint(termsOf(other), termsOf(newcomer))
                            ? " has the name of"
                            : " has the name and address of")
                    + " the member "
                    + DisplayText.quoted(other.id()))
        .collect(Collectors.joining(", and", DisplayText.quoted(newcomer.id()), "."));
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
