package org.quorate.protocol.tally;

import java.util.List;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.Turnout;

/**
 * The result of some sections that were opened together.
 *
 * @param yes the weighted count of each of the election's answers; 0 on a paper that they lack
 */
public record GroupCount(List<Integer> sections, Turnout turnout, List<Long> yes) {
  public GroupCount {
    sections = List.copyOf(sections);
    yes = List.copyOf(yes);
  }

  /** The election's count of each answer. */
  public static List<Long> totalYes(List<GroupCount> groups) {
    return IntStream.range(0, groups.getFirst().yes.size())
        .mapToObj(answer -> groups.stream().mapToLong(group -> group.yes.get(answer)).sum())
        .toList();
  }

  public static Turnout totalTurnout(List<GroupCount> groups) {
    return groups.stream().map(GroupCount::turnout).reduce(Turnout::plus).orElseThrow();
  }
}
