package org.quorate.lab.drill.check;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.tally.GroupCount;

/**
 * What the public record and its audit say.
 *
 * @param memberAt the member whose ballot is at each log position, or {@link #NO_BALLOT}
 * @param closePosition the close entry's position, or -1
 * @param firstOpeningPosition the first opening's position, or -1
 * @param opened the authorities with an opening in the log, right or wrong
 * @param roots the tree's root, in base64, at each size that somebody saw signed
 * @param auditFailure why the audit failed, or null if it passed
 * @param yes the audit's tally, or null while there is none
 * @param groups that tally for each group of sections, if the election has sections
 * @param excluded the authorities that the audit excluded
 */
public record RecordFacts(
    int[] memberAt,
    long closePosition,
    long firstOpeningPosition,
    Set<Integer> opened,
    Map<Long, String> roots,
    @Nullable String auditFailure,
    @Nullable List<Long> yes,
    List<GroupCount> groups,
    Set<Integer> excluded,
    Changes changes) {

  public static final int NO_BALLOT = -1;

  /** The log's amendments, how far its extensions moved the deadline, and who closed it. */
  public record Changes(List<Amendment> amendments, long extendedByMs, boolean byOfficer) {
    public static final Changes NONE = new Changes(List.of(), 0, true);
  }

  /** Stands for a record that could not be read. */
  public static RecordFacts missing(String cause) {
    return new RecordFacts(
        new int[0], -1, -1, Set.of(), Map.of(), cause, null, List.of(), Set.of(), Changes.NONE);
  }
}
