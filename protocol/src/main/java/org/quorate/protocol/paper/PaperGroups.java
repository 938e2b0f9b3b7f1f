package org.quorate.protocol.paper;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.escrow.sums.Merging;

/**
 * Which paper ballots are counted together. They are merged by the log's rule, but apart from the
 * online ballots. So every published figure is a sum of whole groups of either kind.
 */
public final class PaperGroups {
  /** A group's ballots of one weight. {@code asked} has how many of them hold each question. */
  public record Pile(int group, int weight, long ballots, List<Long> asked) {}

  private final List<List<Integer>> groups = new ArrayList<>();
  private final List<Pile> piles = new ArrayList<>();
  private final List<List<Long>> cast = new ArrayList<>();
  private final BitSet withheld = new BitSet();
  private final Sections all;
  private final Map<Integer, Long> ballots;

  /** From the number of accepted envelopes in each band that has any. */
  public PaperGroups(Definition definition, Map<Integer, Long> ballots) {
    Sections online = definition.sections();
    int minimum = definition.paperVoting().orElseThrow().minimum();
    all = new Sections(minimum, online.papers(), online.sections(), online.bands(), 0);
    this.ballots = ballots;
    if (!ballots.isEmpty()) {
      Merging.groups(all, ballots).forEach(this::add);
    }
    for (List<Integer> bands : byWeight(band -> !band.isPublic()).values()) {
      List<Long> asked = asked(bands);
      IntStream.range(0, asked.size())
          .filter(q -> 0 < asked.get(q) && asked.get(q) < minimum)
          .forEach(withheld::set);
    }
  }

  private void add(SortedSet<Integer> sections) {
    List<Pile> own = new ArrayList<>();
    byWeight(band -> sections.contains(band.section()))
        .forEach(
            (weight, bands) ->
                own.add(
                    new Pile(
                        groups.size(),
                        weight,
                        bands.stream().mapToLong(this::inBand).sum(),
                        asked(bands))));
    groups.add(List.copyOf(sections));
    piles.addAll(own);
    cast.add(
        IntStream.range(0, own.getFirst().asked.size())
            .mapToObj(q -> own.stream().mapToLong(pile -> pile.weight * pile.asked.get(q)).sum())
            .toList());
  }

  private SortedMap<Integer, List<Integer>> byWeight(Predicate<Sections.Band> wanted) {
    return ballots.keySet().stream()
        .filter(band -> wanted.test(all.bands().get(band)))
        .collect(
            Collectors.groupingBy(
                band -> all.bands().get(band).weight(), TreeMap::new, Collectors.toList()));
  }

  private List<Long> asked(List<Integer> bands) {
    long[] byPaper = new long[all.papers().size()];
    for (int band : bands) {
      for (int paper : all.sections().get(all.bands().get(band).section()).papers()) {
        byPaper[paper] += inBand(band);
      }
    }
    return IntStream.range(0, byPaper.length)
        .boxed()
        .flatMap(paper -> Collections.nCopies(all.papers().get(paper), byPaper[paper]).stream())
        .toList();
  }

  private long inBand(int band) {
    return ballots.getOrDefault(band, 0L);
  }

  /** Each group's sections. */
  public List<List<Integer>> groups() {
    return List.copyOf(groups);
  }

  /** By group, and then by weight. */
  public List<Pile> piles() {
    return List.copyOf(piles);
  }

  /** The weight of a group's ballots that hold a question, spoilt or not. */
  public long cast(int group, int question) {
    return cast.get(group).get(question);
  }

  public long ballots() {
    return piles.stream().mapToLong(Pile::ballots).sum();
  }

  public long weight() {
    return piles.stream().mapToLong(pile -> pile.ballots * pile.weight).sum();
  }

  /** Whether all paper ballots of some weight on this question are too few to hide each other. */
  public boolean isWithheld(int question) {
    return withheld.get(question);
  }
}
