package org.quorate.protocol.escrow.sums;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Sections.Band;
import org.quorate.protocol.definition.Sections.Section;

class MergingTest {
  private static final List<Integer> WEIGHTS = List.of(1, 2, 50);
  private static final int SEEDS = 3000;

  /** An election's sections, and the number of ballots in each band that has any. */
  private record Case(Sections sections, Map<Integer, Long> ballots) {
    List<Set<Integer>> groups() {
      return List.copyOf(Merging.groups(sections, ballots));
    }

    long count(Collection<Integer> group, int paper, Predicate<Band> which) {
      long count = 0;
      for (var cast : ballots.entrySet()) {
        Band band = sections.bands().get(cast.getKey());
        if (group.contains(band.section())
            && sections.sections().get(band.section()).papers().contains(paper)
            && which.test(band)) {
          count += cast.getValue();
        }
      }
      return count;
    }

    long ofClass(Collection<Integer> group, int paper, int weight) {
      return count(group, paper, band -> !band.isPublic() && band.weight() == weight);
    }

    boolean isThin(Collection<Integer> group, int paper, int weight) {
      long count = ofClass(group, paper, weight);
      return count > 0 && count < sections.minimum();
    }
  }

  @Test
  void aThinSectionJoinsTheSmallestOtherAndTheFirstOnATie() {
    assertEquals(List.of(Set.of(0), Set.of(1, 2), Set.of(3)), oneClass(10, 30, 20, 4, 20).groups());
    assertEquals(List.of(Set.of(0, 2, 3), Set.of(1)), oneClass(10, 3, 50, 3, 4).groups());
  }

  @Test
  void aSectionWithNoBallotIsInNoGroupUnlessNoneHasOne() {
    assertEquals(List.of(Set.of(0), Set.of(2)), oneClass(2, 5, 0, 2).groups());
    assertEquals(List.of(Set.of(0, 1, 2)), oneClass(2, 0, 0, 0).groups());
  }

  /** The first section's count would be 50 or more exactly if she voted yes. */
  @Test
  void aLoneHeavyBallotHidesAmongAllOthersOfItsPaper() {
    assertEquals(List.of(Set.of(0, 1)), withOneHeavyBallot(false).groups());
  }

  @Test
  void aPublicBandMergesNothing() {
    assertEquals(List.of(Set.of(0), Set.of(1)), withOneHeavyBallot(true).groups());
  }

  @Test
  void noClassStaysThinWhileAnotherGroupHasABallotOnItsPaper() {
    int merged = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Case election = random(new Random(seed));
      List<Set<Integer>> groups = election.groups();
      List<Integer> all = groups.stream().flatMap(Set::stream).sorted().toList();
      assertEquals(start(election).stream().flatMap(Set::stream).toList(), all, "seed " + seed);
      for (Set<Integer> group : groups) {
        for (int paper = 0; paper < election.sections.papers().size(); paper++) {
          for (int weight : WEIGHTS) {
            assertTrue(
                !election.isThin(group, paper, weight)
                    || election.count(all, paper, _ -> true)
                        == election.count(group, paper, _ -> true),
                "seed " + seed);
          }
        }
      }
      merged += groups.size() > 1 && groups.size() < all.size() ? 1 : 0;
    }
    assertTrue(merged > SEEDS / 5, merged + " elections were merged in part");
  }

  /**
   * A paper's published figures are each group's and the total. A reader may subtract any from any.
   */
  @Test
  void noFigureOrDifferenceOfFiguresCoversTooFewUnlessTheTotalItselfDoes() {
    int partial = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      Case election = random(new Random(seed));
      List<Set<Integer>> figures = new ArrayList<>(election.groups());
      figures.add(
          Set.copyOf(IntStream.range(0, election.sections.sections().size()).boxed().toList()));
      for (List<Integer> covered : differences(figures)) {
        for (int paper = 0; paper < election.sections.papers().size(); paper++) {
          if (election.count(covered, paper, _ -> true)
              < election.count(figures.getLast(), paper, _ -> true)) {
            for (int weight : WEIGHTS) {
              assertFalse(election.isThin(covered, paper, weight), "seed " + seed);
              partial += election.ofClass(covered, paper, weight) > 0 ? 1 : 0;
            }
          }
        }
      }
    }
    assertTrue(partial > SEEDS, partial + " differences covered a part of a class");
  }

  /** The sections that do not cancel in one figure less any set of them. The last covers all. */
  private static Set<List<Integer>> differences(List<Set<Integer>> figures) {
    Set<List<Integer>> all = new HashSet<>();
    for (Set<Integer> from : figures) {
      for (long mask = 0; mask < 1 << figures.size(); mask++) {
        List<Set<Integer>> less =
            BitSet.valueOf(new long[] {mask}).stream().mapToObj(figures::get).toList();
        all.add(
            figures.getLast().stream()
                .filter(
                    s ->
                        less.stream().filter(one -> one.contains(s)).count()
                            != (from.contains(s) ? 1 : 0))
                .toList());
      }
    }
    return all;
  }

  @Test
  void theGroupsAreThoseOfTheSpecificationsSteps() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Case election = random(new Random(seed));
      List<Set<Integer>> groups = start(election);
      while (mergeOnce(election, groups)) {
        groups.sort(Comparator.comparing(group -> group.iterator().next()));
      }
      assertEquals(groups, election.groups(), "seed " + seed);
    }
  }

  private static List<Set<Integer>> start(Case election) {
    List<Set<Integer>> groups = new ArrayList<>();
    election.ballots.keySet().stream()
        .map(band -> election.sections.bands().get(band).section())
        .distinct()
        .forEach(section -> groups.add(new TreeSet<>(Set.of(section))));
    return groups;
  }

  /** Steps 2 and 3, word for word. */
  private static boolean mergeOnce(Case election, List<Set<Integer>> groups) {
    for (Set<Integer> group : groups) {
      List<Set<Integer>> others = groups.stream().filter(other -> !other.equals(group)).toList();
      for (int paper = 0; paper < election.sections.papers().size(); paper++) {
        for (int weight : WEIGHTS) {
          int partner = partner(election, others, paper, weight);
          if (election.isThin(group, paper, weight) && partner >= 0) {
            groups.remove(others.get(partner));
            group.addAll(others.get(partner));
            return true;
          }
        }
      }
    }
    return false;
  }

  private static int partner(Case election, List<Set<Integer>> others, int paper, int weight) {
    int partner = -1;
    long fewest = Long.MAX_VALUE;
    for (int g = 0; g < others.size(); g++) {
      long count = election.ofClass(others.get(g), paper, weight);
      if (count > 0 && count < fewest) {
        partner = g;
        fewest = count;
      }
    }
    for (int g = 0; g < others.size() && partner < 0; g++) {
      partner = election.count(others.get(g), paper, _ -> true) > 0 ? g : -1;
    }
    return partner;
  }

  /** Up to three papers and eight sections, with a ballot in the first band. */
  private static Case random(Random random) {
    int papers = 1 + random.nextInt(3);
    List<Section> sections = new ArrayList<>();
    List<Band> bands = new ArrayList<>();
    Map<Integer, Long> ballots = new TreeMap<>(Map.of(0, 1L));
    for (int s = 0, count = papers + random.nextInt(6); s < count; s++) {
      int own = s % papers;
      sections.add(
          new Section(
              "Section " + s,
              IntStream.range(0, papers)
                  .filter(paper -> paper == own || random.nextInt(4) == 0)
                  .boxed()
                  .toList()));
      for (int weight : WEIGHTS) {
        if (weight == 1 || random.nextInt(4) == 0) {
          long cast = random.nextInt(9);
          if (cast > 0) {
            ballots.put(bands.size(), cast);
          }
          bands.add(new Band(s, weight, 9, 0, random.nextInt(6) == 0));
        }
      }
    }
    List<Integer> sizes = IntStream.range(0, papers).mapToObj(_ -> 1).toList();
    return new Case(new Sections(1 + random.nextInt(5), sizes, sections, bands, 0), ballots);
  }

  private static Case oneClass(int minimum, long... cast) {
    Map<Integer, Long> ballots = new TreeMap<>();
    IntStream.range(0, cast.length).filter(s -> cast[s] > 0).forEach(s -> ballots.put(s, cast[s]));
    List<Band> bands =
        IntStream.range(0, cast.length).mapToObj(s -> new Band(s, 1, 100, 0, false)).toList();
    return new Case(new Sections(minimum, List.of(1), onePaper(cast.length), bands, 0), ballots);
  }

  private static Case withOneHeavyBallot(boolean isPublic) {
    List<Band> bands =
        List.of(
            new Band(0, 1, 20, 0, false),
            new Band(0, 50, 20, 0, isPublic),
            new Band(1, 1, 9000, 0, false));
    return new Case(
        new Sections(10, List.of(1), onePaper(2), bands, 0), Map.of(0, 12L, 1, 1L, 2, 5000L));
  }

  private static List<Section> onePaper(int sections) {
    return IntStream.range(0, sections)
        .mapToObj(s -> new Section("Section " + s, List.of(0)))
        .toList();
  }
}
