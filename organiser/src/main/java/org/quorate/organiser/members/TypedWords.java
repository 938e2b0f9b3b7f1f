package org.quorate.organiser.members;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The words of a name or an address, for comparing it with what someone has typed. */
public final class TypedWords {
  /** Letters that Unicode does not take apart, and how an operator would type each. */
  private static final String STROKED = "łøđħıðß";

  private static final String[] TYPED = {"l", "o", "d", "h", "i", "d", "ss"};

  private TypedWords() {}

  /** Whether one of the names has all the other's words, in any order. */
  public static boolean mayBeOneName(String one, String other) {
    return of(one).containsAll(of(other)) || of(other).containsAll(of(one));
  }

  /** Whether it is more than a placeholder, such as a dash. */
  static boolean hasAny(String text) {
    return !of(text).isEmpty();
  }

  /** Without case, accents or apostrophes. Any other punctuation parts words. */
  public static List<String> of(String text) {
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
