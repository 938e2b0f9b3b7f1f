package org.quorate.memberlist;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Term;

/**
 * Puts members into an election's bands. A band is the members and spare codes of one section and
 * one weight, and a roll index never leaves its band.
 */
public final class Banding {
  private record Key(int section, int weight) {}

  private final Parameters parameters;
  private final Sections sections;
  private final ListColumns columns;
  private final SectionNames names;
  private final Map<Key, Integer> bands = new HashMap<>();

  private Banding(Definition definition) {
    parameters = definition.parameters();
    sections = parameters.sections();
    columns = definition.terms().get(Term.LIST_COLUMNS).orElse(ListColumns.NONE);
    names =
        new SectionNames(
            IntStream.range(0, sections.sections().size()).mapToObj(sections::name).toList());
    for (int b = 0; b < sections.bands().size(); b++) {
      Sections.Band band = sections.bands().get(b);
      bands.put(new Key(band.section(), band.weight()), b);
    }
  }

  public static Banding of(Definition definition) {
    return new Banding(definition);
  }

  public ListColumns columns() {
    return columns;
  }

  /** Whether all members are alike. */
  public boolean isSingle() {
    return sections.bands().size() == 1;
  }

  /** The band of a member's or a spare's roll index. */
  public int bandAt(int index) {
    return parameters.band(index);
  }

  public int sectionAt(int index) {
    return sections.bands().get(bandAt(index)).section();
  }

  /**
   * The band of a member with these cells.
   *
   * @throws IllegalArgumentException with words that can follow her id
   */
  public int bandOf(UnaryOperator<String> cellByHeading) {
    return find(Placing.of(columns, cellByHeading));
  }

  private int find(Placing placing) {
    int section = columns.section().isEmpty() ? 0 : names.numberOf(placing.section());
    Integer band = bands.get(new Key(section, placing.weight()));
    if (band == null) {
      throw new IllegalArgumentException(
          "has the weight %d, which the election gives to nobody in the section %s"
              .formatted(placing.weight(), DisplayText.quoted(sections.name(section))));
    }
    return band;
  }

  /** By their headings, the cells that name this band. */
  public Map<String, String> cellsOf(int band) {
    Sections.Band own = sections.bands().get(band);
    Map<String, String> cells = new HashMap<>();
    cells.put(columns.section(), sections.name(own.section()));
    cells.put(columns.weight(), String.valueOf(own.weight()));
    cells.remove("");
    return cells;
  }

  /** As in: the section "South" with weight 5. */
  public String describe(int band) {
    Sections.Band own = sections.bands().get(band);
    return "the section "
        + DisplayText.quoted(sections.name(own.section()))
        + (columns.weight().isEmpty() ? "" : " with weight " + own.weight());
  }

  /** Refuses a list with other members, sections or weights than the election has. */
  public void requireFit(MemberList list, MemberList.Checked checked, Progress progress)
      throws IOException {
    int members = bandsOfRows(list, progress).length;
    if (checked.members() != members) {
      throw new IllegalArgumentException(
          "%s has %d members, but the election is defined for %d. Correct the list, or set members in the election file and define it again."
              .formatted(list.file(), checked.members(), members));
    }
  }

  /** Each row's band. It refuses a list unless every band has as many rows as it has members. */
  public int[] bandsOfRows(MemberList list, Progress progress) throws IOException {
    if (isSingle() && columns.equals(ListColumns.NONE)) {
      return new int[sections.bands().getFirst().members()];
    }
    IntStream.Builder rows = IntStream.builder();
    int[] found = new int[sections.bands().size()];
    Placing.forEach(
        list,
        columns,
        progress,
        placing -> {
          int band = find(placing);
          found[band]++;
          rows.add(band);
        });
    Problems differences = new Problems();
    for (int band = 0; band < found.length; band++) {
      int defined = sections.bands().get(band).members();
      if (found[band] != defined) {
        differences.add(
            "%s has %d members in the list, and %d in the election"
                .formatted(describe(band), found[band], defined));
      }
    }
    if (!differences.isEmpty()) {
      throw new IllegalArgumentException(
          "%s does not fit the election's sections:\n  %s\nCorrect the list, or the election file's [[section]] tables, which `quorate roll check` prints with --section-column or --weight-column."
              .formatted(list.file(), String.join("\n  ", differences.lines())));
    }
    return rows.build().toArray();
  }
}
