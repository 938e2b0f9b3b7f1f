package org.quorate.memberlist;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.quorate.election.DisplayText;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.Sections;

/** Counts a list's members by section and weight, for the election file. */
public final class Census {
  private static final List<Pattern> WEIGHT_HEADING =
      List.of(
          Pattern.compile(
              "(vote|voting)?(weights?|weighting)|(numberof|noof)?votes|voting(power|rights|strength)|stimmen|stimmgewicht|voix|poids|votos"));

  /** A section under its first spelling, with the number of members of each weight. */
  private record Counted(String name, SortedMap<Integer, Integer> weights) {}

  private final SortedMap<String, Counted> sections = new TreeMap<>();

  private Census() {}

  /** The settings and [[section]] tables that describe this list, in TOML. */
  public static String tables(MemberList list, ListColumns columns, Progress progress)
      throws IOException {
    Census census = new Census();
    Placing.forEach(list, columns, progress, census::add);
    List<String> lines = new ArrayList<>();
    if (!columns.section().isEmpty()) {
      lines.add("section_column = " + toml(columns.section()));
    }
    if (!columns.weight().isEmpty()) {
      lines.add("weight_column = " + toml(columns.weight()));
    }
    census.sections.values().forEach(section -> lines.add("\n" + table(section)));
    return String.join("\n", lines);
  }

  /** A warning, if the list seems to have weights and none are read. */
  public static Optional<String> unreadWeights(MemberList list, ListColumns columns)
      throws IOException {
    List<String> headings = columns.weight().isEmpty() ? list.headings() : List.of();
    int column = Headings.surest(WEIGHT_HEADING, headings);
    return column < 0
        ? Optional.empty()
        : Optional.of(
            "the column %s is not read as weights, so every ballot counts once. For weights, run `quorate roll check` with --weight-column, and put what it prints in the election file."
                .formatted(DisplayText.quoted(headings.get(column))));
  }

  private void add(Placing member) {
    if (RowChecks.MISSING.matcher(member.section()).matches()) {
      throw new IllegalArgumentException(
          "is in no section: "
              + DisplayText.quoted(member.section())
              + " stands for a missing value");
    }
    String key = SectionNames.key(member.section());
    if (sections.size() == Sections.MAX_SECTIONS && !sections.containsKey(key)) {
      throw new IllegalArgumentException(
          "is in a section past the %d that an election can have".formatted(Sections.MAX_SECTIONS));
    }
    String name = key.isEmpty() ? Sections.EVERYONE : member.section();
    sections
        .computeIfAbsent(key, _ -> new Counted(name, new TreeMap<>()))
        .weights
        .merge(member.weight(), 1, Integer::sum);
  }

  private static String table(Counted section) {
    String heavier =
        section.weights.tailMap(2).entrySet().stream()
            .map(band -> band.getKey() + " = " + band.getValue())
            .collect(joining(", "));
    return "[[section]]\nname = "
        + toml(section.name)
        + "\nmembers = "
        + section.weights.values().stream().mapToInt(members -> members).sum()
        + (heavier.isEmpty() ? "" : "\nweights = { " + heavier + " }");
  }

  /** Escapes what TOML requires, and whatever a terminal would act on or hide. */
  private static String toml(String text) {
    return text.codePoints()
        .mapToObj(
            c ->
                Character.isISOControl(c) || Character.getType(c) == Character.FORMAT
                    ? "\\U%08X".formatted(c)
                    : (c == '"' || c == '\\' ? "\\" : "") + Character.toString(c))
        .collect(joining("", "\"", "\""));
  }
}
