package org.quorate.memberlist;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.election.DisplayText;

/**
 * The columns of a list that make up a postal address, line by line. A heading counts if it is made
 * of postal words alone, so "Zip/Postal Code" does, and "E-mail address" does not.
 */
public record PostalColumns(List<String> headings, List<Address> addresses) {
  /**
   * The columns of one kind of address, such as the home one.
   *
   * @param streets those that may hold the street
   */
  public record Address(List<Integer> streets, List<List<Integer>> lines) {}

  /** A heading with words of several parts is the first of them. */
  private enum Part {
    POSTCODE(
        "post(al)?code|zip|postal$|p(code|c)|codepostale?|codigopostal|codpost|cp|plz|postleitzahl"
            + "|eircode|pincode|cap|npa|post(nummer|nr)"),
    TOWN(
        "town|city|suburb|village|locality|municipality|ville|commune|localite|(wohn)?ort|stadt"
            + "|ciudad|localidad|poblacion|municipio|tref|dinas|pentref|(woon)?plaats|citta|comune"
            + "|poststed|postort"),
    COUNTY("county|state|provinc(e|ia)|territory|bundesland|sir"),
    COUNTRY("country|pays|land|pais|gwlad"),
    STREET("street|road|rue|voie|stra(ss|ß)e|straat|stryd|str|calle|pobox|postfach|lieudit"),
    HOUSE("house|haus|huis|building|flat|apartment|apt|suite|piso|careof"),
    /** It may hold the street, or everything. */
    ADDRESS("addr(ess)?|add(?=\\d)|adress?e?|anschrift|direccion|domicilio|cyfeiriad|indirizzo");

    final String words;
    final Pattern word;

    Part(String words) {
      this.words = words;
      word = Pattern.compile(words);
    }
  }

  /** Words for which of a member's addresses it is, the best for a letter first. */
  private static final List<String> KINDS =
      List.of(
          "mailing|correspondence|contact|postale?|post",
          "home|residential|primary|main|member|privat|cartref",
          "",
          "shipping|delivery",
          "billing|invoice",
          "business|work|office|other");

  private static final String FILLERS =
      "\\d|line|ligne|zeile|linea|llinell|code|name|number|nummer|numero|no|nr|or|and|ou|et|und|de"
          + "|la|d|region|area|full|complement|zusatz|first|second|third|one|two|three|st|nd|rd";

  private static final Pattern HEADING =
      Pattern.compile(
          Stream.of(
                  Arrays.stream(Part.values()).map(part -> part.words),
                  KINDS.stream().filter(kind -> !kind.isEmpty()),
                  Stream.of(FILLERS))
              .flatMap(words -> words)
              .collect(joining("|", "(?:", ")+")));

  /** Longer than any postal heading, and short enough for the pattern to be quick. */
  private static final int MAX_KEY_CHARS = 48;

  private record Column(int index, Part part, int kind, boolean laterLine) {
    boolean mayHoldStreet() {
      return part == Part.STREET || part == Part.ADDRESS;
    }
  }

  private static final Pattern LATER_LINE =
      Pattern.compile(".*([2-9]|second|third|two|three|complement|zusatz).*");

  /** Headings that may stand beside an address, and are no part of it. */
  private static final Pattern OTHER =
      Pattern.compile(
          "memberid|code|link|registrar|addresscheck|.*(name|email|phone|mobile|birth|language).*|tel|dob");

  /** Beside a street it may be the house's number, or the row's. */
  private static final Pattern NUMBER =
      Pattern.compile("(unit)?(n|no|nr|num|numero|nummer|number)?");

  /** Each line names its headings, with + between those that share it. With none, it finds them. */
  public static PostalColumns of(List<String> headings, List<String> lines) {
    return lines.isEmpty() ? found(headings) : named(headings, lines);
  }

  /** For each kind of address, the best first, the column of its street or its first line. */
  public static List<Integer> streets(List<String> headings) {
    return kinds(columns(headings)).stream()
        .flatMap(
            kind -> streetsIn(kind.stream().filter(c -> !c.laterLine).toList()).stream().limit(1))
        .toList();
  }

  /**
   * The columns that may together hold a street and its number: any line, alone, with a house, or
   * with the next line.
   */
  public static List<List<Integer>> numberedStreets(List<String> headings) {
    List<Column> all = columns(headings);
    List<List<Integer>> forms = new ArrayList<>();
    List<Integer> lines = streetsIn(all);
    for (int next = 1; next < lines.size(); next++) {
      forms.add(lines.subList(next - 1, next + 1));
    }
    for (int line : lines) {
      forms.add(List.of(line));
      for (Column house : all) {
        if (house.part == Part.HOUSE) {
          forms.add(List.of(house.index, line));
          forms.add(List.of(line, house.index));
        }
      }
    }
    return forms;
  }

  private static List<Integer> streetsIn(List<Column> kind) {
    return Stream.of(Part.STREET, Part.ADDRESS)
        .flatMap(part -> kind.stream().filter(column -> column.part == part))
        .map(Column::index)
        .toList();
  }

  /** Of a town and a postcode, those that these cells give. */
  public static Set<String> placeParts(List<String> headings, List<String> cells) {
    return columns(headings).stream()
        .filter(
            c -> (c.part == Part.TOWN || c.part == Part.POSTCODE) && !cells.get(c.index).isEmpty())
        .map(c -> c.part.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.toSet());
  }

  /** The columns of all the addresses. */
  public static List<Integer> all(List<String> headings) {
    return columns(headings).stream().map(Column::index).toList();
  }

  private static List<Column> columns(List<String> headings) {
    return IntStream.range(0, headings.size())
        .mapToObj(index -> column(index, Headings.key(headings.get(index))))
        .flatMap(Optional::stream)
        .toList();
  }

  private static PostalColumns named(List<String> headings, List<String> lines) {
    List<String> keys = headings.stream().map(Headings::key).toList();
    List<List<Integer>> columns = new ArrayList<>();
    for (String line : lines) {
      List<Integer> own =
          (keys.contains(Headings.key(line)) ? Stream.of(line) : Stream.of(line.split("\\+")))
              .map(heading -> keys.indexOf(Headings.key(heading)))
              .toList();
      if (own.stream().anyMatch(c -> c < 0 || Set.of("code", "link").contains(keys.get(c)))) {
        throw new IllegalArgumentException(
            "%s is no column of an address. The headings are %s."
                .formatted(DisplayText.quoted(line), DisplayText.quoted(headings)));
      }
      columns.add(own);
    }
    return new PostalColumns(headings, List.of(new Address(List.of(), columns)));
  }

  private static PostalColumns found(List<String> headings) {
    List<Column> all = columns(headings);
    List<Address> addresses = new ArrayList<>();
    for (List<Column> kind : kinds(all)) {
      requireOneAddress(headings, kind);
      requireNoUnknownPart(headings, all, kind);
      addresses.add(new Address(streetsIn(kind), lines(kind)));
    }
    return new PostalColumns(headings, addresses);
  }

  /** Lines may be numbered. A second town or postcode is another address's. */
  private static void requireOneAddress(List<String> headings, List<Column> kind) {
    Set<String> seen = new HashSet<>();
    for (Column column : kind) {
      if ((column.part == Part.TOWN || column.part == Part.POSTCODE)
          && !seen.add(Headings.key(headings.get(column.index)).replaceAll("\\d", ""))) {
        throw new IllegalArgumentException(
            "%s seem to hold two addresses. Name the columns of one in order, as in --address 'Address,Postcode+Town'."
                .formatted(
                    DisplayText.quoted(kind.stream().map(c -> headings.get(c.index)).toList())));
      }
    }
  }

  /** Fails if a part of the address may be under a heading that is not known. */
  private static void requireNoUnknownPart(
      List<String> headings, List<Column> all, List<Column> kind) {
    List<Part> parts = kind.stream().map(Column::part).toList();
    boolean inParts =
        parts.stream().anyMatch(Set.of(Part.STREET, Part.TOWN, Part.POSTCODE)::contains);
    boolean whole =
        parts.containsAll(List.of(Part.TOWN, Part.POSTCODE)) && !streetsIn(kind).isEmpty();
    IntPredicate isOwn = i -> kind.stream().anyMatch(column -> column.index == i);
    List<String> unknown = new ArrayList<>();
    for (int i = 0; i < headings.size(); i++) {
      int at = i;
      String key = Headings.key(headings.get(at));
      if (all.stream().anyMatch(c -> c.index == at) || OTHER.matcher(key).matches()) {
        continue;
      }
      boolean before = isOwn.test(at + 1);
      boolean after = isOwn.test(at - 1);
      boolean number = !key.isEmpty() && NUMBER.matcher(key).matches();
      if ((before && after && inParts) || ((before || after) && (number || (inParts && !whole)))) {
        unknown.add(headings.get(at));
      }
    }
    if (!unknown.isEmpty()) {
      throw new IllegalArgumentException(
          "part of the postal address in %s may be in %s. Name its columns in order, as in --address 'Street+No,Postcode+Town'."
              .formatted(
                  DisplayText.quoted(kind.stream().map(c -> headings.get(c.index)).toList()),
                  DisplayText.quoted(unknown)));
    }
  }

  private static Optional<Column> column(int index, String key) {
    if (key.length() > MAX_KEY_CHARS || !HEADING.matcher(key).matches()) {
      return Optional.empty();
    }
    int kind =
        IntStream.range(0, KINDS.size())
            .filter(k -> !KINDS.get(k).isEmpty())
            .filter(k -> key.matches("(?!post(al)?(code|$)|post[^a])(" + KINDS.get(k) + ").+"))
            .findFirst()
            .orElse(KINDS.indexOf(""));
    return Arrays.stream(Part.values())
        .filter(part -> isIn(part, key))
        .findFirst()
        .map(part -> new Column(index, part, kind, LATER_LINE.matcher(key).matches()));
  }

  /** Whether one of its words is a word of the heading, and not a piece of a longer one. */
  private static boolean isIn(Part part, String key) {
    for (Matcher word = part.word.matcher(key); word.find(); ) {
      if (Stream.of(key.substring(0, word.start()), key.substring(word.end()))
          .allMatch(rest -> rest.isEmpty() || HEADING.matcher(rest).matches())) {
        return true;
      }
    }
    return false;
  }

  /**
   * The kinds that have a street, the best first. One for work or for bills serves only if there is
   * no other. Each takes the parts that it lacks from plain headings that have no street of their
   * own.
   */
  private static List<List<Column>> kinds(List<Column> all) {
    int plain = KINDS.indexOf("");
    List<Integer> withStreet =
        all.stream().filter(Column::mayHoldStreet).map(Column::kind).distinct().sorted().toList();
    int best = withStreet.isEmpty() ? plain : withStreet.getFirst();
    return Stream.concat(Stream.of(best), withStreet.stream().filter(k -> k > best && k <= plain))
        .map(
            kind ->
                all.stream()
                    .filter(
                        c ->
                            c.kind == kind
                                || (c.kind <= plain
                                    && !withStreet.contains(c.kind)
                                    && all.stream()
                                        .noneMatch(o -> o.kind == kind && o.part == c.part)))
                    .toList())
        .toList();
  }

  /** The street comes first and the country last. Otherwise the list's order holds. */
  private static List<List<Integer>> lines(List<Column> columns) {
    List<Column> ordered = new ArrayList<>(columns);
    ordered.sort(
        Comparator.comparingInt(
            c ->
                switch (c.part) {
                  case STREET, HOUSE, ADDRESS -> 0;
                  case TOWN, COUNTY, POSTCODE -> 1;
                  case COUNTRY -> 2;
                }));
    List<List<Integer>> lines = new ArrayList<>();
    for (int i = 0; i < ordered.size(); i++) {
      List<Column> two = ordered.subList(i, Math.min(i + 2, ordered.size()));
      List<Part> parts = two.stream().map(Column::part).toList();
      boolean shared =
          parts.equals(List.of(Part.POSTCODE, Part.TOWN))
              || parts.containsAll(List.of(Part.STREET, Part.HOUSE));
      lines.add(two.stream().limit(shared ? 2 : 1).map(Column::index).toList());
      i += shared ? 1 : 0;
    }
    return lines;
  }

  /** The best kind in which she has a street. */
  private Address addressOf(Member member) {
    return addresses.stream()
        .filter(address -> hasStreet(address, member))
        .findFirst()
        .orElse(addresses.getLast());
  }

  private static boolean hasStreet(Address address, Member member) {
    return address.streets.stream().anyMatch(column -> !member.cell(column).isEmpty());
  }

  /** Whether it has a street, where the headings tell, and more than that one line. */
  public boolean isWhole(Member member) {
    Address hers = addressOf(member);
    return (hers.streets.isEmpty() || hasStreet(hers, member))
        && String.join("\n", of(member)).matches("(?s).*[,\\n].*");
  }

  /** Her address, without the lines that are empty. */
  public List<String> of(Member member) {
    return addressOf(member).lines.stream()
        .map(
            line ->
                line.stream()
                    .map(column -> DisplayText.fromCell(member.cell(column)))
                    .collect(joining(" "))
                    .strip())
        .filter(line -> !line.isEmpty())
        .toList();
  }

  public String describe() {
    List<String> used =
        addresses.stream()
            .flatMap(address -> address.lines.stream().flatMap(List::stream))
            .distinct()
            .map(headings::get)
            .toList();
    return used.isEmpty()
        ? "No column looks like a postal address. If some do, name them with --address."
        : "The postal addresses are from %s. To choose other columns, give --address."
            .formatted(DisplayText.quoted(used));
  }
}
