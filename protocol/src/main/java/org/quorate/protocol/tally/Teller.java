package org.quorate.protocol.tally;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a closed log's openings in order, and gives its {@link Tally}. It judges each opening once,
 * and finds the counts once. Not thread-safe.
 */
public final class Teller {
  private final FinalSums sums;
  private final long closeSize;
  private final byte[] closeRoot;
  private final int threshold;

  /** For each part, each authority's first right opening, in log order. */
  private final List<Map<Integer, Opening>> right;

  private final Map<Integer, Tally.Excluded> wrong = new TreeMap<>();
  private @Nullable List<GroupCount> counts;

  /** The size and root are the log's, just after the close entry. */
  public Teller(FinalSums sums, long closeSize, byte[] closeRoot) {
    this.sums = sums;
    this.closeSize = closeSize;
    this.closeRoot = closeRoot.clone();
    threshold = sums.parameters().threshold();
    right = Stream.<Map<Integer, Opening>>generate(LinkedHashMap::new).limit(sums.parts()).toList();
  }

  public void take(Tally.Logged logged) {
    Opening opening = logged.opening();
    int authority = opening.authority();
    String fault = fault(opening);
    if (fault == null) {
      right.get(opening.part()).putIfAbsent(authority, opening);
    } else {
      wrong.putIfAbsent(authority, new Tally.Excluded(authority, logged.position(), fault));
    }
  }

  /** The parts of which it has taken no right opening by this authority. */
  public List<Integer> unopened(int authority) {
    return IntStream.range(0, right.size())
        .filter(part -> !right.get(part).containsKey(authority))
        .boxed()
        .toList();
  }

  /** The counts, if {@link #tally} has found them. */
  public @Nullable List<GroupCount> counts() {
    return counts;
  }

  public Tally tally(CountFinder finder, Hint hint) {
    List<List<Opening>> first = firstRight();
    if (counts == null && first.stream().allMatch(part -> part.size() == threshold)) {
      counts = sums.count(first, finder, hint).orElse(null);
    }
    return withoutSearch();
  }

  /** Who has opened and who is awaited, at once. It has counts only if they were found before. */
  public Tally withoutSearch() {
    List<Tally.Excluded> excluded = List.copyOf(wrong.values());
    if (counts == null) {
      return new Tally(sums.ballots(), null, List.of(), excluded, awaited());
    }
    List<Integer> used =
        firstRight().stream().flatMap(List::stream).map(Opening::authority).distinct().toList();
    return new Tally(sums.ballots(), counts, used, excluded, List.of());
  }

  private List<List<Opening>> firstRight() {
    return right.stream().map(part -> part.values().stream().limit(threshold).toList()).toList();
  }

  private List<Integer> awaited() {
    return IntStream.rangeClosed(1, sums.parameters().authorities())
        .filter(j -> !wrong.containsKey(j))
        .filter(j -> unopened(j).stream().anyMatch(part -> right.get(part).size() < threshold))
        .boxed()
        .toList();
  }

  /** Returns why an opening is wrong, or null if it is right. */
  private @Nullable String fault(Opening opening) {
    if (opening.closeSize() != closeSize || !Arrays.equals(opening.closeRoot(), closeRoot)) {
      return "it names a head other than that at the close entry";
    }
    return sums.isOpenedBy(opening) ? null : "it does not open the sum of its commitments";
  }
}
