package org.quorate.registrar.search;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.quorate.memberlist.Slips;
import org.quorate.memberlist.Spellings;

/**
 * The forms in which one person may give her name. Two names are alike if, without titles and
 * initials, they are spellings of one name, or one has up to two words more, or a {@link Slips
 * slip}. Names that are alike always meet in the index: one's {@link #sought} has a {@link #terms
 * term} of the other's.
 */
public final class NameForms {
  private static final Set<String> TITLES =
      Set.of(
          "mr",
          "mrs",
          "ms",
          "miss",
          "mx",
          "dr",
          "prof",
          "professor",
          "rev",
          "sir",
          "dame",
          "jr",
          "sr",
          "herr",
          "frau",
          "mme",
          "mlle",
          "sra",
          "srta",
          "dra");

  private static final String SHORTER = "shorter ";
  private static final int MOST_LEFT_OUT = 2;

  /** A first name or a surname alone is like too many. */
  private static final int FEWEST_WORDS = 2;

  private final String name;

  /** With all its words, without titles, and without initials too. */
  private final Set<List<String>> whole = new LinkedHashSet<>();

  private final Set<List<String>> shorter = new LinkedHashSet<>();

  public NameForms(String name) {
    this.name = name;
    List<String> parts = Spellings.parts(name);
    List<String> untitled = parts.stream().filter(part -> !TITLES.contains(part)).toList();
    if (!parts.isEmpty()) {
      whole.add(parts);
    }
    Stream.of(untitled, untitled.stream().filter(part -> !isInitial(part)).toList())
        .filter(words -> words.size() >= FEWEST_WORDS)
        .forEach(whole::add);
    if (untitled.size() <= Spellings.MOST_WORDS) {
      leaveOut(untitled, MOST_LEFT_OUT);
    }
  }

  private static boolean isInitial(String part) {
    return part.length() == 1 && Character.isLowerCase(part.charAt(0));
  }

  private void leaveOut(List<String> words, int most) {
    for (int at = 0; most > 0 && words.size() > FEWEST_WORDS && at < words.size(); at++) {
      List<String> rest = new ArrayList<>(words);
      rest.remove(at);
      shorter.add(rest);
      leaveOut(rest, most - 1);
    }
  }

  /** What the index has for this name. A change to this needs a new format of the register. */
  public Set<String> terms() {
    Set<String> terms = new LinkedHashSet<>();
    whole.forEach(words -> terms.add(Spellings.key(words)));
    shorter.forEach(words -> terms.add(SHORTER + Spellings.key(words)));
    return terms;
  }

  /** Each name that is like this one has one of these terms. The closest come first. */
  public Set<String> sought() {
    Set<String> terms = new LinkedHashSet<>();
    whole.forEach(words -> terms.add(Spellings.key(words)));
    whole.forEach(words -> terms.add(SHORTER + Spellings.key(words)));
    shorter.forEach(words -> terms.add(Spellings.key(words)));
    whole.forEach(words -> terms.addAll(Slips.keysNear(words)));
    return terms;
  }

  public boolean isLike(String otherName) {
    NameForms other = new NameForms(otherName);
    return meet(whole, other.whole, Slips::differByOne)
        || meet(whole, other.shorter, NameForms::areOne)
        || meet(shorter, other.whole, NameForms::areOne)
        || meet(whole, other.whole, NameForms::areOne)
        // Only the names as they were typed still tell ü from u.
        || (meet(whole, other.whole, NameForms::haveOneKey)
            && Spellings.areOneName(name, otherName));
  }

  private static boolean meet(
      Set<List<String>> some,
      Set<List<String>> others,
      BiPredicate<List<String>, List<String>> test) {
    return some.stream().anyMatch(one -> others.stream().anyMatch(other -> test.test(one, other)));
  }

  private static boolean haveOneKey(List<String> one, List<String> other) {
    return Spellings.key(one).equals(Spellings.key(other));
  }

  private static boolean areOne(List<String> one, List<String> other) {
    return haveOneKey(one, other)
        && Spellings.areOneName(String.join(" ", one), String.join(" ", other));
  }
}
