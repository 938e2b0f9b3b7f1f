package org.quorate.memberlist;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The ways to write one name. Between two of its letters people type an apostrophe, an accent that
 * looks like one, a hyphen, a space, an invisible mark or nothing: O'Dale, O´Dale, O Dale, ODale.
 * They write Müller as Mueller too. {@link TypedWords} keeps those apart, and a register's index
 * holds them so.
 */
public final class Spellings {
  /** Unicode counts these as letters. */
  private static final String APOSTROPHE_LETTERS = "ʹʺʻʼʽʾʿˈˊˋˮꞌꞋՙ";

  private static final Pattern APOSTROPHE =
      Pattern.compile("['`´‘’‚‛′‵＇｀՚׳΄᾿᾽" + APOSTROPHE_LETTERS + "]");

  /** Vowels that a keyboard without them has as two letters. */
  private static final String VOWELS = "äöøüå";

  private static final List<String> WRITTEN_OUT = List.of("ae", "oe", "oe", "ue", "aa");
  private static final Pattern VOWEL = Pattern.compile("[" + VOWELS + "]");
  private static final Pattern LONG_VOWEL = Pattern.compile("(?<=a)[ae]+|(?<=[ou])e+");

  /** A longer word has no other spellings, nor has a text with more words, so that they are few. */
  private static final int LONGEST_WORD = 30;

  public static final int MOST_WORDS = 8;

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

  /**
   * Its parts as they are, with ü and its kind written out as ue, and with ue and its kind as u.
   */
  public static Set<List<String>> withEachVowel(String text) {
    String writtenOut =
        VOWEL
            .matcher(Normalizer.normalize(text, Normalizer.Form.NFC).toLowerCase(Locale.ROOT))
            .replaceAll(vowel -> WRITTEN_OUT.get(VOWELS.indexOf(vowel.group())));
    List<String> parts = parts(text);
    return new LinkedHashSet<>(
        List.of(parts, parts(writtenOut), parts.stream().map(Spellings::withShortVowels).toList()));
  }

  /** The same for the parts of Müller, Mueller and Muller. */
  public static String withShortVowels(String part) {
    return LONG_VOWEL.matcher(part).replaceAll("");
  }

  /** A part with up to {@code most} cuts in it, as Vanderberg is van der Berg with two. */
  public static List<List<String>> cut(String part, int most) {
    List<List<String>> ways = new ArrayList<>(List.of(List.of(part)));
    for (int at = 1; most > 0 && mayVary(part) && at < part.length(); at++) {
      for (List<String> rest : cut(part.substring(at), most - 1)) {
        ways.add(Stream.concat(Stream.of(part.substring(0, at)), rest.stream()).toList());
      }
    }
    return ways;
  }

  /**
   * A part with up to {@code most} of one mark put in, or of its vowels lengthened or shortened.
   */
  public static Set<String> respelt(String part, int most) {
    Set<String> ways = new LinkedHashSet<>();
    if (mayVary(part)) {
      KeptMarks.ALL.forEach(mark -> addMarked(part, 0, mark, most, ways));
      addVowels(part, 1, most, ways);
    }
    return ways;
  }

  private static void addMarked(String part, int from, String mark, int most, Set<String> ways) {
    for (int at = from; most > 0 && at <= part.length(); at++) {
      String marked = part.substring(0, at) + mark + part.substring(at);
      ways.add(marked);
      addMarked(marked, at + mark.length() + 1, mark, most - 1, ways);
    }
  }

  private static void addVowels(String part, int from, int most, Set<String> ways) {
    for (int at = from; most > 0 && at <= part.length(); at++) {
      for (String pair : Set.copyOf(WRITTEN_OUT)) {
        if (part.charAt(at - 1) == pair.charAt(0)) {
          boolean isLong = part.startsWith(pair, at - 1);
          String other =
              isLong
                  ? part.substring(0, at) + part.substring(at + 1)
                  : part.substring(0, at - 1) + pair + part.substring(at);
          ways.add(other);
          addVowels(other, isLong ? at + 1 : at + 2, most - 1, ways);
        }
      }
    }
  }

  /** These neighbours as one word, with nothing between them, and then with each mark. */
  public static List<String> closedUp(List<String> parts) {
    return parts.stream().allMatch(Spellings::isLetters)
        ? Stream.concat(Stream.of(""), KeptMarks.ALL.stream())
            .map(mark -> String.join(mark, parts))
            .toList()
        : List.of();
  }

  private static boolean mayVary(String part) {
    return part.length() <= LONGEST_WORD && isLetters(part);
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

  /**
   * The same for the {@link #parts} of all spellings of a name, and of some other names: their
   * letters in order, without a and e. A register's index has these, so they never change.
   */
  public static String key(List<String> parts) {
    return letters(parts).replace("a", "").replace("e", "");
  }

  /** Whether these differ only in marks, spaces, the order of their words, and as ü from ue. */
  public static boolean areOneName(String one, String other) {
    Set<List<String>> others = withEachVowel(other);
    return withEachVowel(one).stream()
        .anyMatch(parts -> others.stream().anyMatch(some -> haveOneText(parts, some)));
  }

  /** Whether these parts differ only in their order, and in where they are cut. */
  static boolean haveOneText(List<String> one, List<String> other) {
    return letters(one).equals(letters(other)) && (isIn(one, other) || isIn(other, one));
  }

  private static String letters(List<String> parts) {
    int[] letters = String.join("", parts).codePoints().toArray();
    Arrays.sort(letters);
    return new String(letters, 0, letters.length);
  }

  private static boolean isIn(List<String> parts, List<String> others) {
    return parts.stream().allMatch(String.join("", others)::contains);
  }

  private static boolean isLetters(String word) {
    return word.chars().allMatch(Character::isLetter);
  }
}
