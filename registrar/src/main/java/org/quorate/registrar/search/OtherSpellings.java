package org.quorate.registrar.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.quorate.memberlist.Spellings;
import org.quorate.registrar.MemberRow;
import org.quorate.registrar.store.RegisterTables;

/**
 * The {@link Spellings} of a query's words. Each word has its own choice of them, so their number
 * is a sum and not a product, and one question to the index finds them all.
 */
final class OtherSpellings {
  /** Neighbouring parts of the query, up to {@code to}, which a member may have as one word. */
  private record Run(int from, int to, String text) {}

  /** What the index may have for a run: one of these lists of words, or one of these rare words. */
  private record Ways(Run run, List<List<String>> cut, Set<String> respelt) {}

  private final boolean wholeWords;
  private final int parts;
  private final List<Run> typed = new ArrayList<>();
  private final Map<Run, Ways> ways = new LinkedHashMap<>();

  OtherSpellings(String query, boolean wholeWords, int changes) {
    this.wholeWords = wholeWords;
    List<String> asTyped = Spellings.parts(query);
    parts = asTyped.size() <= Spellings.MOST_WORDS ? asTyped.size() : 0;
    for (List<String> reading : Spellings.withEachVowel(query)) {
      for (int length = 1; reading.size() == parts && length <= parts; length++) {
        for (int from = 0; from + length <= parts; from++) {
          add(reading.subList(from, from + length), from, changes, reading.equals(asTyped));
        }
      }
    }
  }

  private void add(List<String> neighbours, int from, int changes, boolean isTyped) {
    boolean isOne = neighbours.size() == 1;
    List<String> closedUp = isOne ? neighbours : Spellings.closedUp(neighbours);
    if (closedUp.isEmpty()) {
      return;
    }
    Run run = new Run(from, from + neighbours.size(), closedUp.getFirst());
    if (isTyped) {
      typed.add(run);
    }
    if (!ways.containsKey(run)) {
      // To close words up is one change.
      int left = isOne ? changes : changes - 1;
      Set<String> respelt = new LinkedHashSet<>(closedUp.subList(1, closedUp.size()));
      respelt.addAll(Spellings.respelt(run.text, left));
      ways.put(run, new Ways(run, Spellings.cut(run.text, left), respelt));
    }
  }

  private List<String> asQuery(List<String> words) {
    return SearchWords.ofQuery(words, wholeWords);
  }

  /**
   * For each part, the lists of terms of which a match has one, without those that nobody has. It
   * is empty if nobody can match.
   */
  List<Set<List<String>>> in(RegisterTables tables, UnaryOperator<String> termOf)
      throws IOException {
    List<Set<List<String>>> choices =
        Stream.<Set<List<String>>>generate(LinkedHashSet::new).limit(parts).toList();
    Map<String, Boolean> isUsed = new HashMap<>();
    for (Ways some : ways.values()) {
      List<List<String>> kept = new ArrayList<>();
      for (List<String> words : some.cut) {
        List<String> terms = asQuery(words).stream().map(termOf).toList();
        if (!terms.isEmpty() && areUsed(terms, tables, isUsed)) {
          kept.add(withoutShort(terms));
        }
      }
      addUsed(some.respelt.stream().map(termOf).distinct().toList(), tables, kept);
      choices.subList(some.run.from, some.run.to).forEach(choice -> choice.addAll(kept));
    }
    return choices.stream().anyMatch(Set::isEmpty) ? List.of() : choices;
  }

  /** The index would walk the list of each, and for one or two letters that is much of the roll. */
  private static List<String> withoutShort(List<String> terms) {
    List<String> longer = terms.stream().filter(term -> term.length() > 2).toList();
    return longer.isEmpty() ? terms : longer;
  }

  private static boolean areUsed(
      List<String> terms, RegisterTables tables, Map<String, Boolean> isUsed) throws IOException {
    for (String term :
        terms.stream().sorted(Comparator.comparingInt(String::length).reversed()).toList()) {
      if (!isUsed.containsKey(term)) {
        isUsed.put(term, tables.hasAny(List.of(term)));
      }
      if (!isUsed.getOrDefault(term, false)) {
        return false;
      }
    }
    return true;
  }

  /** Nearly always none is used, which one question shows. */
  private static void addUsed(List<String> terms, RegisterTables tables, List<List<String>> used)
      throws IOException {
    if (terms.isEmpty() || !tables.hasAny(terms)) {
      return;
    }
    if (terms.size() == 1) {
      used.add(terms);
    } else {
      addUsed(terms.subList(0, terms.size() / 2), tables, used);
      addUsed(terms.subList(terms.size() / 2, terms.size()), tables, used);
    }
  }

  /** {@code words} are all of this member's. The pieces of a word must be neighbours in a cell. */
  boolean match(MemberRow member, List<String> words) {
    List<String> runs = new ArrayList<>(words);
    runs.addAll(Spellings.runs(member.name()));
    member.details().cells().forEach(cell -> runs.addAll(Spellings.runs(cell)));
    return coverAll(typed.stream().filter(run -> isAmong(run.text, runs)))
        && coverAll(ways.values().stream().filter(some -> hasOne(some, words)).map(Ways::run));
  }

  /** With other vowels it must be whole, or Joe would find every John. */
  private boolean isAmong(String text, List<String> runs) {
    String shortened = Spellings.withShortVowels(text);
    return SearchWords.areAmong(asQuery(List.of(text)), runs, wholeWords)
        || runs.stream()
            .filter(run -> run.charAt(0) == text.charAt(0))
            .anyMatch(run -> Spellings.withShortVowels(run).equals(shortened));
  }

  private boolean hasOne(Ways some, List<String> words) {
    return Stream.concat(some.cut.stream().map(this::asQuery), some.respelt.stream().map(List::of))
        .anyMatch(way -> SearchWords.areAmong(way, words, wholeWords));
  }

  private boolean coverAll(Stream<Run> runs) {
    BitSet covered = new BitSet();
    runs.forEach(run -> covered.set(run.from, run.to));
    return parts > 0 && covered.cardinality() == parts;
  }
}
