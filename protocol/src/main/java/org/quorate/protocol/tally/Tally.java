package org.quorate.protocol.tally;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result, as a function of the log. Once there is one, later openings can add to {@code
 * excluded} and change nothing else.
 *
 * @param groups each group's counts, or null until t authorities have opened every part rightly
 * @param used those among the first t with a right opening of any part; empty until then
 * @param excluded every authority that signed a wrong opening, with its first
 * @param waitingFor until there is a count, those that have not opened a part which lacks openings,
 *     and are not excluded
 */
public record Tally(
    long ballots,
    @Nullable List<GroupCount> groups,
    List<Integer> used,
    List<Excluded> excluded,
    List<Integer> waitingFor) {

  /** An opening whose signature has been checked, and its place in the log. */
  public record Logged(long position, Opening opening) {}

  /** The entry at {@code position} is this authority's signed, wrong opening. */
  public record Excluded(int authority, long position, String cause) {}

  /**
   * Judges the openings and, given t right ones of each part, counts. It never guesses.
   *
   * @param sums the sums of exactly the ballots before the close entry
   */
  public static Tally of(
      PublicSums sums, long closeSize, byte[] closeRoot, List<Logged> openingsInLogOrder) {
    FinalSums closed = sums.finish();
    Teller teller = new Teller(closed, closeSize, closeRoot);
    openingsInLogOrder.forEach(teller::take);
    return teller.tally(new CountFinder(closed.parameters()), Hint.NONE);
  }

  /** The election's weighted count of each answer, or null while there is none. */
  public @Nullable List<Long> yes() {
    return groups == null ? null : GroupCount.totalYes(groups);
  }
}
