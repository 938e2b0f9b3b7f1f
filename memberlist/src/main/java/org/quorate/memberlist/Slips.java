package org.quorate.memberlist;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Slips in typing a name: a letter added, left out or changed, or two neighbours swapped. In a
 * short word those mostly make another name, as Mary is to Mark, so there they do not count.
 */
public final class Slips {
  private static final int SHORTEST = 4;
  private static final int SHORTEST_WITH_A_CHANGED_LETTER = 5;

  /** A longer name has no slips, so that they are few. */
  private static final int LONGEST_NAME = 60;

  /** Latin, Greek, Cyrillic, Armenian, Hebrew and Arabic each have a page below this. */
  private static final int END_OF_ALPHABETS = 0x700;

  private static final int PAGE = 0x80;

  private Slips() {}

  /** Whether these {@link Spellings#parts}, in any order, are the same but for one slip. */
  public static boolean differByOne(List<String> one, List<String> other) {
    List<String> own = new ArrayList<>(one);
    List<String> others = new ArrayList<>();
    for (String word : other) {
      if (!own.remove(word)) {
        others.add(word);
      }
    }
    return own.size() == 1 && others.size() == 1 && isSlip(own.getFirst(), others.getFirst());
  }

  private static boolean isSlip(String one, String other) {
    if (one.length() < other.length()) {
      return isSlip(other, one);
    }
    if (one.length() < SHORTEST || !(one + other).chars().allMatch(Slips::isInAnAlphabet)) {
      return false;
    }
    int at = 0;
    while (at < other.length() && one.charAt(at) == other.charAt(at)) {
      at++;
    }
    if (one.length() > other.length()) {
      return one.substring(at + 1).equals(other.substring(at));
    }
    if (one.substring(at + 1).equals(other.substring(at + 1))) {
      return one.length() >= SHORTEST_WITH_A_CHANGED_LETTER;
    }
    return one.charAt(at) == other.charAt(at + 1)
        && one.charAt(at + 1) == other.charAt(at)
        && one.substring(at + 2).equals(other.substring(at + 2));
  }

  private static boolean isInAnAlphabet(int c) {
    return c < END_OF_ALPHABETS && Character.isLetter(c) && !Character.isUpperCase(c);
  }

  /** The {@link Spellings#key} of each name that one slip in this name's main alphabet makes. */
  public static Set<String> keysNear(List<String> parts) {
    String key = Spellings.key(parts);
    int[] letters = String.join("", parts).chars().filter(Slips::isInAnAlphabet).sorted().toArray();
    Set<String> keys = new LinkedHashSet<>();
    if (letters.length == 0 || key.length() > LONGEST_NAME) {
      return keys;
    }
    int page = letters[letters.length / 2] / PAGE * PAGE;
    List<String> added = new ArrayList<>(List.of(""));
    IntStream.range(page, page + PAGE)
        .filter(Slips::isInAnAlphabet)
        .forEach(letter -> added.add(Character.toString(letter)));
    Set<String> rests = new LinkedHashSet<>(List.of(key));
    IntStream.range(0, key.length())
        .filter(at -> isInAnAlphabet(key.charAt(at)))
        .forEach(at -> rests.add(key.substring(0, at) + key.substring(at + 1)));
    rests.forEach(rest -> added.forEach(letter -> keys.add(Spellings.key(List.of(rest, letter)))));
    return keys;
  }
}
