package org.quorate.registrar.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.memberlist.MailAddress;
import org.quorate.memberlist.TypedWords;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.store.RegisterTables;

/**
 * Matches the members who have every word of a query in their id, name, address or other cells. The
 * start of a word is enough, but not the start of a number. An e-mail address must match whole. It
 * finds a name's {@link OtherSpellings} too, and gives those with the typed one first.
 *
 * <p>In a locked register every word must. Hashes of words' starts would show the tree of them all,
 * from which names can be read letter by letter.
 */
public final class MemberSearch {
  /** The first matches, and whether there may be more. */
  public record Found(List<MemberRow> members, boolean hasMore) {}

  /** The index has every start of a word up to this length. */
  private static final int LONGEST_START = 12;

  /** Reading this many members costs about as much as walking a common term's list. */
  private static final int QUICK_EFFORT = 300;

  private static final int MOST_CHANGES = 2;

  private final boolean wholeWords;
  private final String email;
  private final List<String> typed;
  private final OtherSpellings others;

  /** Each word may be spelt with up to {@code changes} cuts, marks or vowels changed. */
  MemberSearch(String query, boolean wholeWords, int changes) {
    this.wholeWords = wholeWords;
    email = MailAddress.typed(query).orElse("");
    typed = SearchWords.ofQuery(TypedWords.of(query), wholeWords);
    others = new OtherSpellings(email.isEmpty() ? query : "", wholeWords, changes);
  }

  /**
   * Spellings with two changes in a word are slow to find, so they are tried only if no other is.
   */
  public static Found find(String query, RegisterTables tables, int most, int effort)
      throws IOException {
    boolean isLocked = tables.key.isLocked();
    Found near = new MemberSearch(query, isLocked, 1).in(tables, most, effort);
    return near.members.isEmpty() && !near.hasMore
        ? new MemberSearch(query, isLocked, MOST_CHANGES).in(tables, most, effort)
        : near;
  }

  public static List<MemberRow> withAnySpelling(String query, RegisterTables tables)
      throws IOException {
    return new MemberSearch(query, tables.key.isLocked(), MOST_CHANGES)
        .in(tables, Integer.MAX_VALUE, Integer.MAX_VALUE)
        .members;
  }

  /** All that the index has for a member. A change to this needs a new format of the register. */
  public static Set<String> termsOf(MemberRow member, boolean wholeWords) {
    Set<String> terms = new HashSet<>(Likeness.termsOf(member));
    Stream.concat(Stream.of(member.email()), member.details().cells().stream())
        .filter(cell -> cell.indexOf('@') >= 0)
        .forEach(cell -> terms.add(mailTerm(cell)));
    for (String word : wordsOf(member, wholeWords)) {
      if (SearchWords.mustBeWhole(word, wholeWords)) {
        terms.add(word + ".");
      }
      for (int length = 1;
          !wholeWords && length <= Math.min(LONGEST_START, word.length());
          length++) {
        // A query's word that ends with a digit must match whole, so no such start is looked up.
        if (length == LONGEST_START || !Character.isDigit(word.charAt(length - 1))) {
          terms.add(word.substring(0, length));
        }
      }
    }
    return terms;
  }

  private static String mailTerm(String address) {
    return "mail " + address.toLowerCase(Locale.ROOT);
  }

  private static List<String> wordsOf(MemberRow member, boolean wholeWords) {
    List<String> words = new ArrayList<>();
    Stream.concat(
            Stream.of(member.id(), member.name(), member.email()),
            member.details().cells().stream())
        .forEach(cell -> words.addAll(SearchWords.ofCell(cell, wholeWords)));
    return words;
  }

  /** The term that a member has if she has this word of a query. */
  private String termOf(String word) {
    return SearchWords.mustBeWhole(word, wholeWords)
        ? word + "."
        : word.substring(0, Math.min(LONGEST_START, word.length()));
  }

  /**
   * It gives up once it has read {@code effort} members as typed, or as many in other spellings.
   */
  Found in(RegisterTables tables, int most, int effort) throws IOException {
    List<Set<List<String>>> asTyped =
        (email.isEmpty() ? typed.stream().map(this::termOf) : Stream.of(mailTerm(email)))
            .map(term -> Set.of(List.of(term)))
            .toList();
    Found first = with(tables, asTyped, most, effort);
    if (first.hasMore) {
      return first;
    }
    List<Set<List<String>>> choices = others.in(tables, this::termOf);
    if (choices.equals(asTyped)) {
      return first;
    }
    Set<MemberRow> found = new LinkedHashSet<>(first.members);
    Found more = with(tables, choices, most, effort);
    found.addAll(more.members);
    return new Found(
        found.stream().limit(most).toList(),
        found.size() > most || (more.hasMore && more.members.size() == most));
  }

  private Found with(RegisterTables tables, List<Set<List<String>>> all, int most, int effort)
      throws IOException {
    // The index walks the whole list of each term, which for "road" is millions long. So it is
    // first asked for the other words alone. Every candidate is checked anyway.
    List<Set<List<String>>> rare = new ArrayList<>();
    for (Set<List<String>> choice : all) {
      List<String> plainest = choice.iterator().next();
      if (all.size() == 1 || plainest.size() > 1 || !tables.isCommon(plainest.getFirst())) {
        rare.add(choice);
      }
    }
    if (!rare.isEmpty() && rare.size() < all.size()) {
      Found quick = among(tables, rare, most, QUICK_EFFORT);
      if (!quick.hasMore || quick.members.size() == most) {
        return quick;
      }
    }
    return among(tables, all, most, effort);
  }

  private Found among(RegisterTables tables, List<Set<List<String>>> choices, int most, int effort)
      throws IOException {
    List<MemberRow> found = new ArrayList<>();
    int[] read = {0};
    if (!choices.isEmpty()) {
      tables.candidatesFor(
          choices,
          member -> {
            if (matches(member)) {
              found.add(member);
            }
            return found.size() <= most && ++read[0] < effort;
          });
    }
    return new Found(found.stream().limit(most).toList(), found.size() > most || read[0] >= effort);
  }

  boolean matches(MemberRow member) {
    if (!email.isEmpty()) {
      return member.email().equalsIgnoreCase(email)
          || member.details().cells().stream().anyMatch(email::equalsIgnoreCase);
    }
    List<String> words = wordsOf(member, wholeWords);
    return (!typed.isEmpty() && SearchWords.areAmong(typed, words, wholeWords))
        || others.match(member, words);
  }
}
