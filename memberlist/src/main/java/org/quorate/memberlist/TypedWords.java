package org.quorate.memberlist;

import com.ibm.icu.text.Transliterator;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The words of a name or an address, for comparing it with what someone has typed. */
public final class TypedWords {
  /** Letters that Unicode does not take apart, and how an operator would type each. */
  private static final String STROKED = "łøđħıðß";

  private static final String[] TYPED = {"l", "o", "d", "h", "i", "d", "ss"};

  /**
   * Loaded at the first letter outside ASCII. A change to it needs a new format of the register.
   */
  private static final class Folding {
    /**
     * The Greek final sigma, and the Persian yeh and kaf, are other keyboards' forms of a letter.
     */
    static final Transliterator RULES =
        Transliterator.createFromRules(
            "typed",
            "::NFKD; ::Latin-ASCII; ::Lower; \\u03c2 > \\u03c3; [\\u06cc\\u0649] > \\u064a; \\u06a9 > \\u0643;",
            Transliterator.FORWARD);

    /** The rules take one thread at a time, and a list has millions of names. */
    static final Map<Integer, String> LETTERS = new ConcurrentHashMap<>();

    static String of(int letter) {
      return LETTERS.computeIfAbsent(letter, _ -> RULES.transliterate(Character.toString(letter)));
    }
  }

  private TypedWords() {}

  /** Whether one of the names has all the other's words, in any order. */
  public static boolean mayBeOneName(String one, String other) {
    return of(one).containsAll(of(other))
        || of(other).containsAll(of(one))
        || Spellings.haveOneText(Spellings.parts(one), Spellings.parts(other));
  }

  /** Whether it is more than a placeholder, such as a dash. */
  static boolean hasAny(String text) {
    return !of(text).isEmpty();
  }

  /** Without case, accents, ligatures or apostrophes. Any other punctuation parts words. */
  public static List<String> of(String text) {
    StringBuilder folded = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            c -> {
              if (c > 127 && Character.isLetter(c)) {
                folded.append(Folding.of(c));
              } else {
                folded.appendCodePoint(c);
              }
            });
    return asHashed(folded.toString());
  }

  /**
   * The same with fewer letters folded. Files of codes hold hashes of these, so they never change.
   */
  public static List<String> asHashed(String text) {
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
