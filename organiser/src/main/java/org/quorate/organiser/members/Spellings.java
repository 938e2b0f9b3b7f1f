package org.quorate.organiser.members;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The ways to write one name. Between two of its letters people type an apostrophe, an accent that
 * looks like one, a hyphen, a space, an invisible mark or nothing: O'Dale, O´Dale, O Dale, ODale.
 * {@link TypedWords} keeps those apart, and a register's index holds them so.
 */
public final class Spellings {
  /** Unicode counts these as letters. */
  private static final String APOSTROPHE_LETTERS = "ʹʺʻʼʽʾʿˈˊˋˮꞌꞋՙ";

  private static final Pattern APOSTROPHE =
      Pattern.compile("['`´‘’‚‛′‵＇｀՚׳΄᾿᾽" + APOSTROPHE_LETTERS + "]");

  /** A longer word is not cut, nor any of a text with more words, so that readings are few. */
  private static final int LONGEST_WORD = 30;

  private static final int MOST_WORDS = 8;

  /** Those of them that {@link TypedWords} keeps inside a word, as in Saʿid. */
  private static final class KeptMarks {
    static final List<String> ALL =
        APOSTROPHE_LETTERS
            .chars()
            .mapToObj(mark -> TypedWords.of(Character.toString(mark)))
            .flatMap(List::stream)
            .distinct()
            .toList();
  }

  private Spellings() {}

  /** With a plain apostrophe for each mark that people type for one. */
  public static String withPlainApostrophes(String text) {
    return APOSTROPHE.matcher(text).replaceAll("'");
  }

  /** Its words, where every mark parts two. */
  public static List<String> parts(String text) {
    return TypedWords.of(APOSTROPHE.matcher(text).replaceAll(" "));
  }

  /** Its {@link TypedWords} as it is typed, and with each other kind of apostrophe. */
  public static Set<List<String>> withEachApostrophe(String text) {
    Set<List<String>> readings = new LinkedHashSet<>(List.of(TypedWords.of(text)));
    if (APOSTROPHE.matcher(text).find()) {
      for (char mark : ("' " + APOSTROPHE_LETTERS).toCharArray()) {
        readings.add(TypedWords.of(APOSTROPHE.matcher(text).replaceAll(String.valueOf(mark))));
      }
    }
    return readings;
  }

  /** These words with each run of two or more neighbours closed up, one run at a time. */
  public static List<List<String>> closedUp(List<String> words) {
    List<List<String>> readings = new ArrayList<>();
    for (int from = 0; words.size() <= MOST_WORDS && from < words.size(); from++) {
      for (int to = from + 1; to <= words.size() && isLetters(words.get(to - 1)); to++) {
        if (to - from > 1) {
          readings.add(with(words, from, to, List.of(String.join("", words.subList(from, to)))));
        }
      }
    }
    return readings;
  }

  /** These words with one of them cut in two, at each place. */
  public static List<List<String>> cut(List<String> words) {
    List<List<String>> readings = new ArrayList<>();
    for (int w = 0; words.size() <= MOST_WORDS && w < words.size(); w++) {
      String word = words.get(w);
      for (int at = 1;
          word.length() <= LONGEST_WORD && isLetters(word) && at < word.length();
          at++) {
        readings.add(with(words, w, w + 1, List.of(word.substring(0, at), word.substring(at))));
      }
    }
    return readings;
  }

  /** These words with a mark that counts as a letter put in, at each place. None for an address. */
  public static List<List<String>> marked(List<String> words) {
    List<List<String>> readings = new ArrayList<>();
    String text = String.join(" ", words);
    if (words.size() <= MOST_WORDS
        && words.stream().allMatch(word -> isLetters(word) && word.length() <= LONGEST_WORD)) {
      for (String mark : KeptMarks.ALL) {
        for (int at = 0; !words.isEmpty() && at <= text.length(); at++) {
          readings.add(List.of((text.substring(0, at) + mark + text.substring(at)).split(" ")));
          if (text.startsWith(" ", at)) {
            readings.add(
                List.of((text.substring(0, at) + mark + text.substring(at + 1)).split(" ")));
          }
        }
      }
    }
    return readings;
  }

  /** Its parts, and each run of neighbouring ones closed up. */
  public static List<String> runs(String text) {
    List<String> parts = parts(text);
    List<String> runs = new ArrayList<>(parts);
    for (int from = 0; from < parts.size(); from++) {
      int end = Math.min(parts.size(), from + MOST_WORDS);
      for (int to = from + 1; to <= end && isLetters(parts.get(to - 1)); to++) {
        if (to - from > 1) {
          runs.add(String.join("", parts.subList(from, to)));
        }
      }
    }
    return runs;
  }

  /** The same for all spellings of a name, with its words in any order, and for its anagrams. */
  public static String letters(String name) {
    int[] letters = String.join("", parts(name)).codePoints().sorted().toArray();
    return new String(letters, 0, letters.length);
  }

  /** Whether these differ only in marks, spaces and the order of their words. */
  public static boolean areOneName(String one, String other) {
    return letters(one).equals(letters(other)) && (isIn(one, other) || isIn(other, one));
  }

  private static boolean isIn(String name, String other) {
    return parts(name).stream().allMatch(String.join("", parts(other))::contains);
  }

  private static boolean isLetters(String word) {
    return word.chars().allMatch(Character::isLetter);
  }

  private static List<String> with(List<String> words, int from, int to, List<String> others) {
    List<String> reading = new ArrayList<>(words.subList(0, from));
    reading.addAll(others);
    reading.addAll(words.subList(to, words.size()));
    return reading;
  }
}
