package org.quorate.setup.electionfile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.quorate.election.DisplayText;
import org.quorate.memberlist.SectionNames;
import org.quorate.protocol.definition.ListColumns;
import org.quorate.protocol.definition.Sections;
import org.quorate.protocol.definition.Sections.Band;

/** The election file's [[section]] tables: who answers which questions, and with what weight. */
final class SectionTables {
  /** In a smaller group, a unanimous answer is likely enough to give each ballot away. */
  private static final Set<String> SECTION =
      Set.of("name", "members", "weights", "spare_codes", "public", "public_weights");

  private final TomlTable top;
  private final List<TomlTable> tables;
  private final ListColumns columns;
  private final SectionNames names;
  private final Map<String, Integer> numbers = new HashMap<>();
  private final List<Band> bands = new ArrayList<>();

  /** Empty if the file has no sections. Then it may have none of their settings. */
  static Optional<SectionTables> of(TomlTable top, List<TomlTable> questions) {
    if (top.has("section")) {
      return Optional.of(new SectionTables(top));
    }
    String needs =
        "needs [[section]] tables. `quorate roll check` prints them, with --section-column or --weight-column.";
    for (String setting : List.of("section_column", "weight_column", "quorum_by")) {
      if (top.has(setting)) {
        throw top.wrong(setting, needs);
      }
    }
    if (top.has("minimum_group") && !top.flag("paper")) {
      throw top.wrong("minimum_group", needs);
    }
    for (TomlTable question : questions) {
      if (question.has("sections")) {
        throw question.wrong("sections", needs);
      }
    }
    return Optional.empty();
  }

  static int minimumGroup(TomlTable top) {
    int minimum = top.number("minimum_group", Sections.DEFAULT_MINIMUM);
    if (minimum < 1) {
      throw top.wrong("minimum_group", "must be 1 or more.");
    }
    return minimum;
  }

  private SectionTables(TomlTable top) {
    this.top = top;
    tables =
        top.tables("section", SECTION).stream()
            .map(table -> table.called("section " + DisplayText.quoted(table.text("name"))))
            .toList();
    columns =
        new ListColumns(
            top.has("section_column") || tables.size() > 1 ? top.text("section_column") : "",
            top.has("weight_column") ? top.text("weight_column") : "");
    names = new SectionNames(tables.stream().map(table -> table.text("name")).toList());
    List<Band> all = new ArrayList<>();
    for (TomlTable table : tables) {
      int number = numbers.size();
      if (numbers.put(SectionNames.spelling(table.text("name")), number) != null) {
        throw table.wrong("name", "is another section's too.");
      }
      if (top.has("spare_codes") && table.has("spare_codes")) {
        throw table.wrong(
            "spare_codes", "cannot go with the election's spare_codes. Give one or the other.");
      }
      all.addAll(SpareCodes.sharedOut(table, bandsOf(table, number)));
    }
    if (all.stream().mapToLong(band -> (long) band.members() + band.spares()).sum()
        > Integer.MAX_VALUE) {
      throw top.wrong("section", "tables have more members than a roll can hold.");
    }
    bands.addAll(SpareCodes.sharedOut(top, all));
    if (top.number("members", members()) != members()) {
      throw top.wrong(
          "members",
          "is %d, but the sections have %d.".formatted(top.number("members"), members()));
    }
  }

  int members() {
    return bands.stream().mapToInt(Band::members).sum();
  }

  int spares() {
    return bands.stream().mapToInt(Band::spares).sum();
  }

  ListColumns columns() {
    return columns;
  }

  /** A paper is a run of questions that the same sections answer. */
  Sections sections(List<TomlTable> questions) {
    List<Set<Integer>> askedOf = new ArrayList<>();
    List<Integer> sizes = new ArrayList<>();
    int minimum = minimumGroup(top);
    List<TooFew> tooFew = new ArrayList<>();
    for (int q = 0; q < questions.size(); q++) {
      Set<Integer> asked = askedOf(questions.get(q));
      tooFew(q, asked, minimum).ifPresent(tooFew::add);
      if (q > 0 && asked.equals(askedOf.getLast())) {
        sizes.add(sizes.removeLast() + 1);
      } else {
        askedOf.add(asked);
        sizes.add(1);
      }
    }
    requireNone(tooFew, minimum);
    List<Sections.Section> sections = new ArrayList<>();
    for (TomlTable table : tables) {
      int number = sections.size();
      List<Integer> papers =
          IntStream.range(0, sizes.size())
              .filter(p -> askedOf.get(p).contains(number))
              .boxed()
              .toList();
      if (papers.isEmpty()) {
        throw table.wrong(
            "name", "is in no question's sections, so its members have nothing to answer.");
      }
      sections.add(new Sections.Section(table.text("name"), papers));
    }
    return new Sections(minimum, sizes, sections, bands, 0);
  }

  private List<Band> bandsOf(TomlTable table, int number) {
    int members = table.number("members");
    if (members < 1) {
      throw table.wrong("members", "must be 1 or more.");
    }
    SortedMap<Integer, Integer> weights = new TreeMap<>();
    if (table.has("weights")) {
      if (columns.weight().isEmpty()) {
        throw table.wrong(
            "weights",
            "needs weight_column, above the first [[table]]: the heading of the member list's weights.");
      }
      weights.putAll(
          table.counts(
              "weights",
              "each weight with its number of members, as in { 5 = 3 }, in whole numbers from 1"));
    }
    long listed = weights.values().stream().mapToLong(count -> count).sum();
    if (listed > members) {
      throw table.wrong(
          "weights", "lists %d members, and the section has %d.".formatted(listed, members));
    }
    if (listed < members) {
      weights.merge(1, (int) (members - listed), Integer::sum);
    }
    // A public band is never merged, so a delegate's block vote can be counted. That gain has no
    // figure. Off, since the result may then show how its members voted. Set it only where their
    // votes are meant to be known. See journal/sections-from-end-to-end.md.
    boolean allPublic = table.flag("public");
    List<Integer> shown = table.has("public_weights") ? table.numbers("public_weights") : List.of();
    if (!weights.keySet().containsAll(shown)) {
      throw table.wrong(
          "public_weights", "must be among this section's weights: " + weights.keySet() + ".");
    }
    List<Band> own = new ArrayList<>();
    weights.forEach(
        (weight, count) ->
            own.add(
                new Band(
                    number,
                    weight,
                    count,
                    SpareCodes.ofBand(count),
                    allPublic || shown.contains(weight))));
    return own;
  }

  private Set<Integer> askedOf(TomlTable question) {
    if (!question.has("sections")) {
      return new TreeSet<>(numbers.values());
    }
    Set<Integer> asked = new TreeSet<>();
    for (String name : question.texts("sections")) {
      List<Integer> found = names.find(name);
      if (found.size() != 1) {
        throw question.wrong(
            "sections",
            "has " + DisplayText.quoted(name) + ", which is the name of no [[section]].");
      }
      asked.addAll(found);
    }
    return asked;
  }

  /** The members of one weight who are asked a question, which counts from 1. */
  private record TooFew(int question, String section, int weight, int members) {}

  /** Merging cannot hide members who are too few even if all of them vote. */
  private Optional<TooFew> tooFew(int question, Set<Integer> asked, int minimum) {
    return bands.stream()
        .filter(band -> !band.isPublic() && asked.contains(band.section()))
        .collect(Collectors.groupingBy(Band::weight, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(
            alike ->
                new TooFew(
                    question + 1,
                    DisplayText.quoted(tables.get(alike.getFirst().section()).text("name")),
                    alike.getFirst().weight(),
                    alike.stream().mapToInt(Band::members).sum()))
        .filter(alike -> alike.members < minimum)
        .findFirst();
  }

  private void requireNone(List<TooFew> all, int minimum) {
    if (all.isEmpty()) {
      return;
    }
    TooFew first = all.getFirst();
    boolean weighted = !columns.weight().isEmpty();
    String others =
        all.stream()
            .skip(1)
            .map(
                one ->
                    "question %d (%s, as in %s)".formatted(one.question, members(one), one.section))
            .collect(Collectors.joining(", "));
    throw new IllegalArgumentException(
        "section %s is too small: question %d is put to only %s, and minimum_group is %d. The result could show how they voted. Give more members that question%s, lower minimum_group, or accept it with %s in that [[section]].%s"
            .formatted(
                first.section,
                first.question,
                members(first),
                minimum,
                weighted ? " and weight" : "",
                weighted ? "public_weights = [" + first.weight + "]" : "public = true",
                others.isEmpty() ? "" : " The same holds for " + others + "."));
  }

  private String members(TooFew few) {
    return few.members
        + (few.members == 1 ? " member" : " members")
        + (columns.weight().isEmpty() ? "" : " of weight " + few.weight);
  }
}
