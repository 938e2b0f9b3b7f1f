package org.quorate.organiser.registrar;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.quorate.organiser.DisplayText;
import org.quorate.organiser.members.MailAddress;
import org.quorate.organiser.members.TypedWords;

/**
 * Matches the members who have every word of a query in their id, name, address or other cells. The
 * start of a word is enough, but not the start of a number. An e-mail address must match whole.
 */
public final class MemberSearch {
  /** The first matches, and whether there may be more. */
  public record Found(List<Holder> members, boolean hasMore) {}

  /** The lengths at which the index has the start of each word, the longest first. */
  private static final int[] STARTS = {8, 5, 3, 2};

  private final String email;
  private final List<String> wanted;

  MemberSearch(String query) {
    email = MailAddress.in(query.strip()).orElse("");
    wanted = TypedWords.of(query);
  }

  /** All that the index has for a member. A change to this needs a new format of the register. */
  static List<String> termsOf(Holder member) {
    List<String> terms = new ArrayList<>(Likeness.termsOf(member));
    Stream.concat(Stream.of(member.email()), member.details().cells().stream())
        .filter(cell -> cell.indexOf('@') >= 0)
        .forEach(cell -> terms.add(mailTerm(cell)));
    for (String word : wordsOf(member)) {
      if (endsWithDigit(word)) {
        terms.add(word + ".");
      }
      // Only a query with a letter in it matches the start of a word.
      if (DisplayText.has(word, c -> !Character.isDigit(c))) {
        for (int length : STARTS) {
          if (length <= word.length()) {
            terms.add(word.substring(0, length));
          }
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

  private static List<String> wordsOf(Holder member) {
    String cells = String.join(" ", member.details().cells());
    return TypedWords.of(String.join(" ", member.id(), member.name(), member.email(), cells));
  }

  /** Terms that every match has. */
  private List<String> terms() {
    if (!email.isEmpty()) {
      return List.of(mailTerm(email));
    }
    List<String> terms = new ArrayList<>();
    for (String word : wanted) {
      if (endsWithDigit(word)) {
        terms.add(word + ".");
      } else {
        Arrays.stream(STARTS)
            .filter(length -> length <= word.length())
            .findFirst()
            .ifPresent(length -> terms.add(word.substring(0, length)));
      }
    }
    return terms;
  }

  /** It gives up once it has read {@code effort} members. */
  Found in(RegisterTables tables, int most, int effort) throws IOException {
    List<Holder> found = new ArrayList<>();
    int[] read = {0};
    if (!wanted.isEmpty()) {
      tables.candidates(
          terms(),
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
    List<String> words = wordsOf(member);
    for (String part : wanted) {
      boolean number = endsWithDigit(part);
      if (number ? !words.contains(part) : words.stream().noneMatch(w -> w.startsWith(part))) {
        return false;
      }
    }
    return !wanted.isEmpty();
  }
}
