package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.organiser.members.MailAddress;

/**
 * Matches the members who have every word of a query in their id, name, address or other cells. The
 * start of a word is enough, but not the start of a number. An e-mail address must match whole.
 *
 * <p>In a locked register every word must. Hashes of words' starts would show the tree of them all,
 * from which names can be read letter by letter.
 */
public final class MemberSearch {
  /** The first matches, and whether there may be more. */
  public record Found(List<Holder> members, boolean hasMore) {}

  /** The index has every start of a word up to this length. */
  private static final int LONGEST_START = 12;

  /** Reading this many members costs about as much as walking a common term's list. */
  private static final int QUICK_EFFORT = 300;

  private final boolean wholeWords;
  private final String email;
  private final List<String> wanted;

  MemberSearch(String query, boolean wholeWords) {
    this.wholeWords = wholeWords;
    email = MailAddress.in(query.strip()).orElse("");
    wanted = SearchWords.ofQuery(query, wholeWords);
  }

  /** All that the index has for a member. A change to this needs a new format of the register. */
  static Set<String> termsOf(Holder member, boolean wholeWords) {
    Set<String> terms = new HashSet<>(Likeness.termsOf(member));
    Stream.concat(Stream.of(member.email()), member.details().cells().stream())
        .filter(cell -> cell.indexOf('@') >= 0)
        .forEach(cell -> terms.add(mailTerm(cell)));
    for (String word : wordsOf(member, wholeWords)) {
      if (wholeWords || endsWithDigit(word)) {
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

  private static boolean endsWithDigit(String word) {
    return Character.isDigit(word.charAt(word.length() - 1));
  }

  private static List<String> wordsOf(Holder member, boolean wholeWords) {
    List<String> words = new ArrayList<>();
    Stream.concat(
            Stream.of(member.id(), member.name(), member.email()),
            member.details().cells().stream())
        .forEach(cell -> words.addAll(SearchWords.ofCell(cell, wholeWords)));
    return words;
  }

  /** Terms that every match has. */
  private List<String> terms() {
    if (!email.isEmpty()) {
      return List.of(mailTerm(email));
    }
    List<String> terms = new ArrayList<>();
    for (String word : wanted) {
      if (wholeWords || endsWithDigit(word)) {
        terms.add(word + ".");
      } else {
        terms.add(word.substring(0, Math.min(LONGEST_START, word.length())));
      }
    }
    return terms;
  }

  /** It gives up once it has read {@code effort} members. */
  Found in(RegisterTables tables, int most, int effort) throws IOException {
    // The index walks the whole list of each term, which for "road" is millions long. So it is
    // first
    // asked for the other terms alone. Every candidate is checked anyway.
    List<String> all = terms();
    List<String> rare = new ArrayList<>();
    for (String term : all) {
      if (all.size() == 1 || !tables.isCommon(term)) {
        rare.add(term);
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

  private Found among(RegisterTables tables, List<String> terms, int most, int effort)
      throws IOException {
    List<Holder> found = new ArrayList<>();
    int[] read = {0};
    if (!wanted.isEmpty()) {
      tables.candidates(
          terms,
          member -> {
            if (matches(member)) {
              found.add(member);
            }
            return found.size() <= most && ++read[0] < effort;
          });
    }
    return new Found(found.stream().limit(most).toList(), found.size() > most || read[0] >= effort);
  }

  boolean matches(Holder member) {
    if (!email.isEmpty()) {
      return member.email().equalsIgnoreCase(email)
          || member.details().cells().stream().anyMatch(email::equalsIgnoreCase);
    }
    List<String> words = wordsOf(member, wholeWords);
    for (String part : wanted) {
      boolean whole = wholeWords || endsWithDigit(part);
      if (whole ? !words.contains(part) : words.stream().noneMatch(w -> w.startsWith(part))) {
        return false;
      }
    }
    return !wanted.isEmpty();
  }
}
