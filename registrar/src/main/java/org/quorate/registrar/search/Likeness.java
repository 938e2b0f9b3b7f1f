package org.quorate.registrar.search;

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
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.MailAddress;
import org.quorate.memberlist.Repeats;
import org.quorate.memberlist.Spellings;
import org.quorate.memberlist.TypedWords;
import org.quorate.registrar.Details;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.issue.AddressCheck;

/**
 * Finds the member whom a newcomer may be: one with a like id, or with her name and her e-mail or
 * postal address. Someone with a {@link NameForms like name} alone may be she too, at a new
 * address, and so may someone with her address alone, under a new name.
 */
public final class Likeness {
  /** A common name has thousands. The latest are shown, so one who was just added always is. */
  private static final int NAMESAKES_SHOWN = 20;

  private final Map<String, List<MemberRow>> byTerm = new HashMap<>();

  /** By the letters of their names and by their addresses, in the order in which they came. */
  private final Map<String, SequencedMap<String, MemberRow>> byNameOrAddress = new HashMap<>();

  public Likeness(Stream<MemberRow> members) {
    members.forEach(this::add);
  }

  public void add(MemberRow member) {
    for (String key : keysOf(member)) {
      byNameOrAddress.computeIfAbsent(key, _ -> new LinkedHashMap<>()).putLast(member.id(), member);
    }
    termsOf(member)
        .forEach(term -> byTerm.computeIfAbsent(term, _ -> new ArrayList<>()).add(member));
  }

  private static List<String> keysOf(MemberRow member) {
    Set<String> nameTerms = new NameForms(member.name()).terms();
    return Stream.concat(
            addressesOf(member).stream(), nameTerms.stream().map(term -> "name " + term))
        .toList();
  }

  private Stream<MemberRow> with(String term) {
    return byTerm.getOrDefault(term, List.of()).stream();
  }

  public Stream<MemberRow> withLikeId(String id) {
    return with(idTerm(id));
  }

  /** All whom she resembles under another id, each once. */
  public List<MemberRow> othersLike(MemberRow newcomer) {
    Set<String> ids = new HashSet<>(Set.of(newcomer.id()));
    return termsOf(newcomer).stream().flatMap(this::with).filter(one -> ids.add(one.id())).toList();
  }

  /** The same, and then some of those who have only her address, her name, or one like it. */
  public List<MemberRow> othersWhoMayBe(MemberRow newcomer) {
    Map<String, MemberRow> others = new LinkedHashMap<>();
    othersLike(newcomer).forEach(one -> others.put(one.id(), one));
    UnaryOperator<Stream<MemberRow>> firstNew =
        some ->
            some.filter(one -> !one.id().equals(newcomer.id()) && !others.containsKey(one.id()))
                .distinct()
                .limit(NAMESAKES_SHOWN);
    Consumer<Stream<MemberRow>> show =
        some -> firstNew.apply(some).toList().forEach(one -> others.put(one.id(), one));
    for (String address : addressesOf(newcomer)) {
      show.accept(
          latestWith(address)
              .filter(one -> haveOneName(one, newcomer) || haveOneAddress(one, newcomer)));
    }
    NameForms name = new NameForms(newcomer.name());
    List<MemberRow> namesakes =
        name.sought().stream()
            .map(term -> latestWith("name " + term).filter(one -> name.isLike(one.name())))
            .flatMap(firstNew)
            .toList();
    show.accept(namesakes.stream().filter(one -> haveOneName(one, newcomer)));
    show.accept(namesakes.stream().filter(one -> !haveOneName(one, newcomer)));
    return List.copyOf(others.values());
  }

  private Stream<MemberRow> latestWith(String key) {
    SequencedMap<String, MemberRow> members = byNameOrAddress.get(key);
    return members == null ? Stream.empty() : members.sequencedValues().reversed().stream();
  }

  static boolean haveOneName(MemberRow one, MemberRow other) {
    return !Spellings.parts(one.name()).isEmpty() && Spellings.areOneName(one.name(), other.name());
  }

  /**
   * A street needs a number, and one of the two postal addresses must have all the other's words.
   */
  static boolean haveOneAddress(MemberRow one, MemberRow other) {
    String email = AddressCheck.plain(one.email());
    if (!email.isEmpty() && email.equals(AddressCheck.plain(other.email()))) {
      return true;
    }
    if (numberedStreets(one).noneMatch(numberedStreets(other).toList()::contains)) {
      return false;
    }
    List<String> words = postalParts(one);
    List<String> others = postalParts(other);
    return words.containsAll(others) || others.containsAll(words);
  }

  private static Stream<String> numberedStreets(MemberRow member) {
    return streetsOf(member).filter(street -> street.chars().anyMatch(Character::isDigit));
  }

  /** Those beside her street, which may be written in several ways. */
  private static List<String> postalParts(MemberRow member) {
    Details details = member.details();
    return details.postalHeadings().stream()
        .map(details::get)
        .filter(cell -> details.streets().noneMatch(street -> street.contains(cell)))
        .map(cell -> String.join("", Spellings.parts(cell)))
        .toList();
  }

  /** The terms of the index that a member shares with anyone whom she resembles. */
  public static List<String> termsOf(MemberRow member) {
    List<String> terms = new ArrayList<>(List.of(idTerm(member.id())));
    addressesOf(member).forEach(address -> terms.add("person " + person(member, address)));
    return terms;
  }

  public static String idTerm(String id) {
    return "id " + Repeats.idKey(id);
  }

  /** A sentence that names them all. */
  public static String describe(MemberRow newcomer, List<MemberRow> others) {
    return others.stream()
        .map(other -> how(newcomer, other) + " the member " + DisplayText.quoted(other.id()))
        .collect(Collectors.joining(", and", DisplayText.quoted(newcomer.id()), "."));
  }

  private static String how(MemberRow newcomer, MemberRow other) {
    if (idTerm(other.id()).equals(idTerm(newcomer.id()))) {
      return " looks like";
    }
    boolean areApart = Collections.disjoint(addressesOf(other), addressesOf(newcomer));
    if (haveOneName(other, newcomer)) {
      return areApart ? " has the name of" : " has the name and address of";
    }
    return haveOneAddress(other, newcomer) || !new NameForms(newcomer.name()).isLike(other.name())
        ? " has the address of"
        : " has nearly the name of";
  }

  private static List<String> addressesOf(MemberRow member) {
    String email = MailAddress.in(member.email()).orElse("").toLowerCase(Locale.ROOT);
    return Stream.concat(Stream.of(email), streetsOf(member))
        .filter(address -> !address.isEmpty())
        .toList();
  }

  private static Stream<String> streetsOf(MemberRow member) {
    return member.details().streets().map(street -> String.join("", TypedWords.of(street)));
  }

  private static String person(MemberRow member, String address) {
    return address + "\n" + nameOf(member);
  }

  /** A name's words may come in any order. */
  private static String nameOf(MemberRow member) {
    String[] words = TypedWords.of(member.name()).toArray(String[]::new);
    Arrays.sort(words);
    return String.join(" ", words);
  }
}
