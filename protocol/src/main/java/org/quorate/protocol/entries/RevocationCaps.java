package org.quorate.protocol.entries;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;

/**
 * How many members the board lets leave each section. No cap is above half of a section, so that a
 * registrar cannot empty one.
 *
 * @param section gives the section of a member's or a spare's index
 */
public record RevocationCaps(IntUnaryOperator section, List<Integer> caps) {
  /** With one section, only the whole election's cap applies. */
  static final RevocationCaps NONE = new RevocationCaps(_ -> 0, List.of(Integer.MAX_VALUE));

  static RevocationCaps of(Definition definition) {
    Parameters parameters = definition.parameters();
    Sections sections = parameters.sections();
    if (sections.sections().size() == 1) {
      return NONE;
    }
    int[] members = sections.bySection(Sections.Band::members);
    int[] spares = sections.bySection(Sections.Band::spares);
    return new RevocationCaps(
        index -> sections.bands().get(parameters.band(index)).section(),
        IntStream.range(0, members.length)
            .mapToObj(s -> Math.min(members[s] / 2, ofRoll(members[s], spares[s])))
            .toList());
  }

  /** Whether an amendment takes a member out of her section: off the roll, or into another. */
  boolean isDeparture(int revoke, int activate) {
    return revoke != Amendment.NONE
        && (activate == Amendment.NONE
            || section.applyAsInt(revoke) != section.applyAsInt(activate));
  }

  /** The cap of a whole election. */
  static int ofRoll(int members, int spares) {
    return Math.max(spares, Math.max(1, members / 10));
  }
}
