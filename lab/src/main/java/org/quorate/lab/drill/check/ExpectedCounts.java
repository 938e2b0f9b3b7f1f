package org.quorate.lab.drill.check;

import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.tally.GroupCount;

/** What the attempts that hold a receipt add up to, by weight, in each section. */
public final class ExpectedCounts {
  private final long[][] yes;
  private final long[] ballots;

  public ExpectedCounts(Workload workload, List<AttemptRecord> history) {
    Sections sections =
        workload
            .definedSections()
            .orElseGet(() -> Sections.single(workload.questions(), workload.members(), 0));
    NavigableMap<Integer, Sections.Band> byFirstMember = new TreeMap<>();
    int first = 0;
    for (Sections.Band band : sections.bands()) {
      byFirstMember.put(first, band);
      first += band.members();
    }
    ballots = new long[sections.sections().size()];
    yes = new long[ballots.length][workload.layout().answers()];
    for (AttemptRecord attempt : history) {
      if (attempt.hasReceipt()) {
        Sections.Band band =
            Objects.requireNonNull(byFirstMember.floorEntry(attempt.member())).getValue();
        ballots[band.section()]++;
        long[] own = yes[band.section()];
        for (int q = 0; q < own.length; q++) {
          own[q] += attempt.answers().charAt(q) == '1' ? band.weight() : 0;
        }
      }
    }
  }

  /** The whole election's count of each answer. */
  public List<Long> total() {
    return of(IntStream.range(0, yes.length).boxed().toList());
  }

  /** Each group has its sections' counts, and each section with a ballot is in exactly one. */
  void check(List<GroupCount> groups, Violations found) {
    int[] times = new int[ballots.length];
    for (GroupCount group : groups) {
      group.sections().forEach(section -> times[section]++);
      long cast = group.sections().stream().mapToLong(section -> ballots[section]).sum();
      if (!group.yes().equals(of(group.sections())) || group.turnout().ballots() != cast) {
        found.add(
            "the audit has %s; its %d receipts add up to %s", group, cast, of(group.sections()));
      }
    }
    for (int section = 0; section < times.length; section++) {
      if (ballots[section] > 0 && times[section] != 1) {
        found.add("section %d is in %d groups", section, times[section]);
      }
    }
  }

  private List<Long> of(List<Integer> sections) {
    return IntStream.range(0, yes[0].length)
        .mapToObj(q -> sections.stream().mapToLong(section -> yes[section][q]).sum())
        .toList();
  }
}
