package org.quorate.registrar.search;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.quorate.memberlist.TypedWords;

/**
 * The words by which a {@link MemberSearch} finds a member. Chinese, Japanese, Korean and Thai
 * names need no spaces, so there each character, and each pair of neighbours (bigram), is a word. A
 * locked register has no such pieces, since their frequencies would spell out names.
 */
final class SearchWords {
  private static final String LETTER =
      "[\\p{IsHan}\\p{IsHiragana}\\p{IsKatakana}\\p{IsHangul}\\p{IsThai}ー]";
  private static final Pattern RUN = Pattern.compile(LETTER + "+");
  private static final Pattern GAP = Pattern.compile("(?<=" + LETTER + ") (?=" + LETTER + ")");

  /** None of those scripts comes before Thai. */
  private static final int FIRST_UNSPACED = 0xe00;

  private SearchWords() {}

  /** O'Dale has the words odale, o and dale. */
  static List<String> ofCell(String cell, boolean wholeWords) {
    List<String> words = new ArrayList<>(TypedWords.of(cell));
    if (mayBeUnspaced(cell)) {
      // Whoever searches need not know where the list has a space.
      String closedUp = GAP.matcher(composed(words)).replaceAll("");
      words.addAll(wholeWords ? TypedWords.of(closedUp) : pieces(closedUp, 1));
    }
    if (cell.indexOf('\'') >= 0 || cell.indexOf('’') >= 0) {
      words.addAll(TypedWords.of(cell.replace('\'', ' ').replace('’', ' ')));
    }
    return words;
  }

  /** The words of one reading of a query. */
  static List<String> ofQuery(List<String> words, boolean wholeWords) {
    return wholeWords || words.stream().noneMatch(SearchWords::mayBeUnspaced)
        ? words
        : pieces(composed(words), 2);
  }

  /** Otherwise it is enough that one of a member's words starts with this word of a query. */
  static boolean mustBeWhole(String word, boolean wholeWords) {
    return wholeWords || Character.isDigit(word.charAt(word.length() - 1));
  }

  /** Whether a member with these {@code words} has all of a query's. */
  static boolean areAmong(List<String> query, List<String> words, boolean wholeWords) {
    for (String wanted : query) {
      if (mustBeWhole(wanted, wholeWords)
          ? !words.contains(wanted)
          : words.stream().noneMatch(word -> word.startsWith(wanted))) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayBeUnspaced(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (text.charAt(at) >= FIRST_UNSPACED) {
        return true;
      }
    }
    return false;
  }

  /** {@link TypedWords} takes Korean syllables apart. */
  private static String composed(List<String> words) {
    return Normalizer.normalize(String.join(" ", words), Normalizer.Form.NFC);
  }

  /** The other scripts' words, and each run's pieces of {@code shortest} to two characters. */
  private static List<String> pieces(String text, int shortest) {
    List<String> pieces = new ArrayList<>(TypedWords.of(RUN.matcher(text).replaceAll(" ")));
    for (MatchResult run : RUN.matcher(text).results().toList()) {
      int[] letters = run.group().codePoints().toArray();
      for (int length = Math.min(shortest, letters.length); length <= 2; length++) {
        for (int at = 0; at + length <= letters.length; at++) {
          pieces.add(new String(letters, at, length));
        }
      }
    }
    return pieces;
  }
}
