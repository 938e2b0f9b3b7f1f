package org.quorate.protocol.escrow.sums;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.Collectors;
import org.quorate.protocol.definition.Lane;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Turnout;

/**
 * Sections whose sums are opened together.
 *
 * @param bands those of their bands that have a ballot
 * @param lanes those of all their papers, ascending
 */
record SectionGroup(
    List<Integer> sections, List<Integer> bands, List<Lane> lanes, Turnout turnout) {

  /** The groups of a closed log with so many ballots in each band that has any. */
  static List<SectionGroup> all(Parameters parameters, Map<Integer, Long> ballots) {
    return Merging.groups(parameters.sections(), ballots).stream()
        .map(sections -> of(parameters, sections, ballots))
        .toList();
  }

  /** Each part has as many of the next groups as fit in an opening. */
  static List<List<SectionGroup>> inParts(List<SectionGroup> groups) {
    List<List<SectionGroup>> parts = new ArrayList<>();
    int room = 0;
    for (SectionGroup group : groups) {
      if (group.lanes.size() > room) {
        parts.add(new ArrayList<>());
        room = EscrowOpening.MAX_CELLS;
      }
      parts.getLast().add(group);
      room -= group.lanes.size();
    }
    return parts;
  }

  private static SectionGroup of(
      Parameters parameters, SortedSet<Integer> own, Map<Integer, Long> ballots) {
    Sections sections = parameters.sections();
    List<Integer> bands =
        ballots.keySet().stream()
            .filter(band -> own.contains(sections.bands().get(band).section()))
            .toList();
    Set<Integer> papers =
        own.stream()
            .flatMap(section -> sections.sections().get(section).papers().stream())
            .collect(Collectors.toSet());
    List<Lane> lanes =
        parameters.allPapers().ownLanes().stream()
            .filter(lane -> papers.contains(lane.paper()))
            .toList();
    return new SectionGroup(List.copyOf(own), bands, lanes, turnout(sections, bands, ballots));
  }

  private static Turnout turnout(Sections sections, List<Integer> own, Map<Integer, Long> ballots) {
    long count = 0;
    long weight = 0;
    long[] cast = new long[sections.papers().size()];
    for (int number : own) {
      Sections.Band band = sections.bands().get(number);
      long inBand = ballots.getOrDefault(number, 0L);
      count += inBand;
      weight += inBand * band.weight();
      for (int paper : sections.sections().get(band.section()).papers()) {
        cast[paper] += inBand * band.weight();
      }
    }
    return new Turnout(count, weight, Arrays.stream(cast).boxed().toList());
  }
}
