package org.quorate.protocol.tally;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.Parameters;

/**
 * The result, as a function of the log. Once there is one, later openings can add to {@code
 * excluded} and change nothing else.
 *
 * @param yes each question's count, or null until t authorities have opened rightly
 * @param used the first t authorities with a right opening, in log order; empty until then
 * @param excluded every authority that signed a wrong opening, with its first
 * @param waitingFor until there is a count, the authorities that have posted no opening
 */
public record Tally(
    long ballots,
    @Nullable List<Long> yes,
    List<Integer> used,
    List<Excluded> excluded,
    List<Integer> waitingFor) {

  /** An opening whose signature has been checked, and its place in the log. */
  public record Logged(long position, Opening opening) {}

  /** The entry at {@code position} is this authority's signed, wrong opening. */
  public record Excluded(int authority, long position, String cause) {}

  /**
   * Judges the openings and, given t right ones, counts. It never guesses.
   *
   * @param sums the sums of exactly the ballots before the close entry
   */
  public static Tally of(
      PublicSums sums, long closeSize, byte[] closeRoot, List<Logged> openingsInLogOrder) {
    Map<Integer, Opening> right = new LinkedHashMap<>();
    Map<Integer, Excluded> wrong = new TreeMap<>();
    for (Logged logged : openingsInLogOrder) {
      Opening opening = logged.opening;
      String fault = fault(sums, closeSize, closeRoot, opening);
      if (fault == null) {
        right.putIfAbsent(opening.authority(), opening);
      } else {
        wrong.putIfAbsent(
            opening.authority(), new Excluded(opening.authority(), logged.position, fault));
      }
    }
    Parameters parameters = sums.parameters();
    List<Excluded> excluded = List.copyOf(wrong.values());
    if (right.size() >= parameters.threshold()) {
      List<Opening> first = right.values().stream().limit(parameters.threshold()).toList();
      List<Integer> used = first.stream().map(Opening::authority).toList();
      return new Tally(sums.ballots(), sums.count(first), used, excluded, List.of());
    }
    List<Integer> silent = new ArrayList<>();
    for (int j = 1; j <= parameters.authorities(); j++) {
      if (!right.containsKey(j) && !wrong.containsKey(j)) {
        silent.add(j);
      }
    }
    return new Tally(sums.ballots(), null, List.of(), excluded, List.copyOf(silent));
  }

  /** Returns why an opening is wrong, or null if it is right. */
  public static @Nullable String fault(
      PublicSums sums, long closeSize, byte[] closeRoot, Opening opening) {
    if (opening.closeSize() != closeSize || !Arrays.equals(opening.closeRoot(), closeRoot)) {
      return "it names a head other than that at the close entry";
    }
    return sums.opens(opening) ? null : "it does not open the sum of its commitments";
  }
}
