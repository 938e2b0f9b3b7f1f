package org.quorate.audit;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;

/**
 * Who could vote in one section at the end of the log, and who did. All of it is public in the log,
 * and says nothing of any answer.
 *
 * @param weight that of the ballots
 */
public record SectionTurnout(
    String name, long members, long ballots, long membersWeight, long weight) {
  /** From the roll indexes that are in force, and those that have voted. */
  static List<SectionTurnout> all(Parameters parameters, BitSet inForce, BitSet voted) {
    Sections sections = parameters.sections();
    Sums members = Sums.of(parameters, inForce);
    Sums ballots = Sums.of(parameters, voted);
    return IntStream.range(0, sections.sections().size())
        .mapToObj(
            s ->
                new SectionTurnout(
                    sections.name(s),
                    members.count[s],
                    ballots.count[s],
                    members.weight[s],
                    ballots.weight[s]))
        .toList();
  }

  private record Sums(long[] count, long[] weight) {
    static Sums of(Parameters parameters, BitSet indexes) {
      Sections sections = parameters.sections();
      Sums sums =
          new Sums(new long[sections.sections().size()], new long[sections.sections().size()]);
      for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
        Sections.Band band = sections.bands().get(parameters.band(index));
        sums.count[band.section()]++;
        sums.weight[band.section()] += band.weight();
      }
      return sums;
    }
  }
}
