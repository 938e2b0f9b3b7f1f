package org.quorate.protocol.escrow.sums;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.Sections;

/**
 * Joins sections into groups, so that a few ballots are not opened by themselves. Every reader must
 * reach the same groups, or each would call the others' openings wrong.
 */
public final class Merging {
  /** The specification's class: ballots that can hide among each other in a paper's counts. */
  private record Peers(int paper, int weight) {
    static final Comparator<Peers> ORDER =
        Comparator.comparingInt(Peers::paper).thenComparingInt(Peers::weight);
  }

  /** A group while merging goes on. */
  private static final class Pool {
    final SortedSet<Integer> sections = new TreeSet<>();

    /** Those on which it has a ballot, public or not. */
    final BitSet papers = new BitSet();

    /** How many ballots it has of each class, if any. */
    final SortedMap<Peers, Long> ballots = new TreeMap<>(Peers.ORDER);

    /** None of its thin classes has a partner. A merge of two others cannot give it one. */
    boolean settled;

    void absorb(Pool other) {
      sections.addAll(other.sections);
      papers.or(other.papers);
      other.ballots.forEach((peers, count) -> ballots.merge(peers, count, Long::sum));
      settled = false;
    }
  }

  private final int minimum;

  /** Ordered by their lowest section. */
  private final List<Pool> pools;

  private Merging(Sections sections, Map<Integer, Long> ballots) {
    minimum = sections.minimum();
    SortedMap<Integer, Pool> bySection = new TreeMap<>();
    ballots.forEach(
        (number, count) -> {
          Sections.Band band = sections.bands().get(number);
          Pool pool = bySection.computeIfAbsent(band.section(), _ -> new Pool());
          pool.sections.add(band.section());
          for (int paper : sections.sections().get(band.section()).papers()) {
            pool.papers.set(paper);
            if (!band.isPublic()) {
              pool.ballots.merge(new Peers(paper, band.weight()), count, Long::sum);
            }
          }
        });
    pools = new ArrayList<>(bySection.values());
  }

  /** Returns each group's sections, from the number of ballots in each band that has any. */
  public static List<SortedSet<Integer>> groups(Sections sections, Map<Integer, Long> ballots) {
    if (ballots.isEmpty()) {
      return List.of(
          new TreeSet<>(IntStream.range(0, sections.sections().size()).boxed().toList()));
    }
    return new Merging(sections, ballots).run();
  }

  private List<SortedSet<Integer>> run() {
    int at = 0;
    while (at < pools.size()) {
      Pool pool = pools.get(at);
      Optional<Pool> partner = pool.settled ? Optional.empty() : firstPartner(pool);
      if (partner.isPresent()) {
        int other = pools.indexOf(partner.get());
        Pool later = pools.remove(Math.max(at, other));
        at = Math.min(at, other);
        pools.get(at).absorb(later);
      } else {
        pool.settled = true;
        at++;
      }
    }
    return pools.stream().map(pool -> pool.sections).toList();
  }

  /** The partner of its first thin class that has one. */
  private Optional<Pool> firstPartner(Pool pool) {
    return pool.ballots.entrySet().stream()
        .filter(own -> own.getValue() < minimum)
        .flatMap(thin -> partner(pool, thin.getKey()).stream())
        .findFirst();
  }

  /** Without peers anywhere, other ballots on the paper still hide how these voted. */
  private Optional<Pool> partner(Pool pool, Peers peers) {
    List<Pool> others =
        pools.stream()
            .filter(other -> !other.equals(pool) && other.papers.get(peers.paper))
            .toList();
    return others.stream()
        .filter(other -> other.ballots.containsKey(peers))
        .min(
            Comparator.comparing((Pool other) -> other.ballots.getOrDefault(peers, 0L))
                .thenComparing(other -> other.sections.first()))
        .or(() -> others.stream().findFirst());
  }
}
