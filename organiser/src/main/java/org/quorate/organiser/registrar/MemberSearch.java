package org.quorate.organiser.registrar;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.quorate.organiser.members.MailAddress;

/**
 * Matches the members who have every word of a query in their id, name, address or other cells. The
 * start of a word is enough, but not the start of a number. An e-mail address must match whole.
 */
final class MemberSearch implements Predicate<Holder> {
  /** Letters that Unicode does not take apart, and how an operator would type each. */
  private static final String STROKED = "łøđħıðß";

  private static final String[] TYPED = {"l", "o", "d", "h", "i", "d", "ss"};

  private final String email;
  private final List<String> wanted;

  MemberSearch(String query) {
    email = MailAddress.in(query.strip()).orElse("");
    wanted = words(query);
  }

  @Override
  public boolean test(Holder member) {
    if (!email.isEmpty()) {
      return member.email().equalsIgnoreCase(email)
          || member.details().cells().stream().anyMatch(email::equalsIgnoreCase);
    }
    String cells = String.join(" ", member.details().cells());
    List<String> words = words(String.join(" ", member.id(), member.name(), member.email(), cells));
    for (String part : wanted) {
      boolean number = Character.isDigit(part.charAt(part.length() - 1));
      if (number ? !words.contains(part) : words.stream().noneMatch(w -> w.startsWith(part))) {
        return false;
      }
    }
    return !wanted.isEmpty();
  }

  /** Without case, accents or apostrophes. Any other punctuation parts words. */
  static List<String> words(String text) {
    String plain = Normalizer.normalize(text, Normalizer.Form.NFKD).toLowerCase(Locale.ROOT) + " ";
    List<String> words = new ArrayList<>();
    StringBuilder word = new StringBuilder();
    for (int at = 0; at < plain.length(); at++) {
      char c = plain.charAt(at);
      if (c > 127 && STROKED.indexOf(c) >= 0) {
        word.append(TYPED[STROKED.indexOf(c)]);
      } else if (Character.isLetterOrDigit(c) || Character.isSurrogate(c)) {
        word.append(c);
      } else if (!word.isEmpty() && !isInsideAWord(c)) {
        words.add(word.toString());
        word.setLength(0);
      }
    }
    return words;
  }

  private static boolean isInsideAWord(char c) {
    int type = Character.getType(c);
    return c == '\''
        || c == '’'
        || type == Character.NON_SPACING_MARK
        || type == Character.COMBINING_SPACING_MARK;
  }
}
