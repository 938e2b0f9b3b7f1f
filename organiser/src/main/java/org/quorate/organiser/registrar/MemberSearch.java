package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.organiser.members.MailAddress;
import org.quorate.organiser.members.Spellings;
import org.quorate.organiser.members.TypedWords;

/**
 * Matches the members who have every word of a query in their id, name, address or other cells. The
 * start of a word is enough, but not the start of a number. An e-mail address must match whole. It
 * finds each of a name's {@link Spellings}, by asking the index for each in turn, and gives those
 * with the typed one first.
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

  /** A match has every word of one of these readings of the query. */
  private final Set<List<String>> wanted = new LinkedHashSet<>();

  /** The index has a match under one of those or of these. */
  private final Set<List<String>> cut = new LinkedHashSet<>();

  MemberSearch(String query, boolean wholeWords) {
    this.wholeWords = wholeWords;
    email = MailAddress.typed(query).orElse("");
    Set<List<String>> readings = new LinkedHashSet<>(List.of(TypedWords.of(query)));
    if (email.isEmpty()) {
      readings.addAll(Spellings.withEachApostrophe(query));
      readings.addAll(Spellings.closedUp(Spellings.parts(query)));
      List<String> parts = Spellings.parts(query);
      Stream.concat(Spellings.cut(parts).stream(), Spellings.marked(parts).stream())
          .forEach(words -> cut.add(SearchWords.ofQuery(words, wholeWords)));
    }
    readings.forEach(words -> wanted.add(SearchWords.ofQuery(words, wholeWords)));
    cut.removeAll(wanted);
    wanted.remove(List.<String>of());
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

  /** Terms that every match of this reading has. */
  private List<String> terms(List<String> reading) {
    if (!email.isEmpty()) {
      return List.of(mailTerm(email));
    }
    List<String> terms = new ArrayList<>();
    for (String word : reading) {
      if (wholeWords || endsWithDigit(word)) {
        terms.add(word + ".");
      } else {
        terms.add(word.substring(0, Math.min(LONGEST_START, word.length())));
      }
    }
    return terms;
  }

  /** It gives a reading up once it has read {@code effort} members for it. */
  Found in(RegisterTables tables, int most, int effort) throws IOException {
    Set<Holder> found = new LinkedHashSet<>();
    Map<String, Boolean> isCommon = new HashMap<>();
    Set<List<String>> asked = new HashSet<>();
    boolean hasMore = false;
    for (List<String> reading : Stream.concat(wanted.stream(), cut.stream()).toList()) {
      if (!hasMore && asked.add(terms(reading))) {
        Found some = with(tables, terms(reading), isCommon, most, effort);
        found.addAll(some.members);
        hasMore = found.size() > most || (some.hasMore && wanted.contains(reading));
      }
    }
    return new Found(found.stream().limit(most).toList(), hasMore);
  }

  private Found with(
      RegisterTables tables, List<String> all, Map<String, Boolean> isCommon, int most, int effort)
      throws IOException {
    // The index walks the whole list of each term, which for "road" is millions long. So it is
    // first asked for the other terms alone. Every candidate is checked anyway.
    List<String> rare = new ArrayList<>();
    for (String term : all) {
      if (all.size() > 1 && !isCommon.containsKey(term)) {
        isCommon.put(term, tables.isCommon(term));
      }
      if (!isCommon.getOrDefault(term, false)) {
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
    if (!terms.isEmpty()) {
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
    if (hasOneOf(wanted, words)) {
      return true;
    }
    // The two pieces of a word that was cut must be neighbours in one of her cells.
    return hasOneOf(cut, words)
        && hasOneOf(
            wanted,
            Stream.concat(
                    words.stream(),
                    Stream.concat(Stream.of(member.name()), member.details().cells().stream())
                        .flatMap(cell -> Spellings.runs(cell).stream()))
                .toList());
  }

  private boolean hasOneOf(Set<List<String>> readings, List<String> words) {
    return readings.stream()
        .anyMatch(reading -> reading.stream().allMatch(part -> has(part, words)));
  }

  private boolean has(String part, List<String> words) {
    return (wholeWords || endsWithDigit(part))
        ? words.contains(part)
        : words.stream().anyMatch(word -> word.startsWith(part));
  }
}
