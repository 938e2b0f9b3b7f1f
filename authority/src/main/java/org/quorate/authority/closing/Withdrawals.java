package org.quorate.authority.closing;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.quorate.election.SafeText;
import org.quorate.protocol.definition.Sections;

/** Finds a set of members who hide each other's ballots, and of whom most have lost their codes. */
public final class Withdrawals {
  private record Share(int withdrawn, int members) {
    Share plus(Share other) {
      return new Share(withdrawn + other.withdrawn, members + other.members);
    }
  }

  private Withdrawals() {}

  /**
   * Looks at the whole roll, at each section, and at each weight that is not public, both in all
   * and on each paper.
   *
   * @return the first such set, as in "2 of 3 members in the section South"
   */
  public static Optional<String> ofMost(Sections sections, BitSet revoked) {
    Map<String, Share> sets = new LinkedHashMap<>();
    Map<String, Share> classes = new LinkedHashMap<>();
    int first = 0;
    for (Sections.Band band : sections.bands()) {
      Share own =
          new Share(revoked.get(first, first + band.members()).cardinality(), band.members());
      first += band.members();
      sets.merge("members", own, Share::plus);
      sets.merge("members in the section " + sections.name(band.section()), own, Share::plus);
      if (!band.isPublic()) {
        sets.merge("members of weight " + band.weight(), own, Share::plus);
        for (int paper : sections.sections().get(band.section()).papers()) {
          int question = 1 + sections.papers().stream().limit(paper).mapToInt(size -> size).sum();
          classes.merge(
              "members of weight " + band.weight() + " who have question " + question,
              own,
              Share::plus);
        }
      }
    }
    sets.putAll(classes);
    return sets.entrySet().stream()
        .filter(set -> set.getValue().withdrawn > set.getValue().members / 2)
        .map(
            set ->
                "%d of %d %s"
                    .formatted(
                        set.getValue().withdrawn,
                        set.getValue().members,
                        SafeText.spelled(set.getKey())))
        .findFirst();
  }
}
