package org.quorate.protocol.definition;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;

/**
 * Who answers which questions, and with what weight. Papers, sections and bands count from 0. The
 * members' indexes go by band, and then the spares' do.
 *
 * @param minimum how many ballots of one paper and weight a group needs, to be opened by itself
 * @param papers how many consecutive questions each paper has
 * @param bands rising by section, then by weight, and then by the flag
 * @param quorumByWeight with less weight cast than this, nothing is decided; 0 if there is no such
 *     rule
 */
public record Sections(
    int minimum,
    List<Integer> papers,
    List<Section> sections,
    List<Band> bands,
    long quorumByWeight) {
  /** Unless the organiser says otherwise, no figures are shown for fewer ballots than this. */
  public static final int DEFAULT_MINIMUM = 10;

  /** The name of the only section, where the organiser has named none. */
  public static final String EVERYONE = "All members";

  public static final int MAX_SECTIONS = 4096;

  /** Their count is two bytes. */
  public static final int MAX_BANDS = 65_535;

  static final int BAND_BYTES = Short.BYTES + 3 * Integer.BYTES + 1;

  private static final Comparator<Band> BAND_ORDER =
      Comparator.comparingInt(Band::section)
          .thenComparingInt(Band::weight)
          .thenComparing(Band::isPublic);

  /**
   * Members who get the same questions, and whose result is given together.
   *
   * @param papers in ascending order
   */
  public record Section(String name, List<Integer> papers) {
    public Section {
      papers = List.copyOf(papers);
    }
  }

  /**
   * Members of one section and one weight.
   *
   * @param isPublic whether the organiser accepts that the result may show their votes
   */
  public record Band(int section, int weight, int members, int spares, boolean isPublic) {
    /** How many ballots it can have. */
    public int size() {
      return Math.addExact(members, spares);
    }
  }

  public Sections {
    papers = List.copyOf(papers);
    sections = List.copyOf(sections);
    bands = List.copyOf(bands);
    Parameters.within(minimum, 1, Integer.MAX_VALUE, "the minimum of a group");
    Parameters.within(papers.size(), 1, Parameters.MAX_QUESTIONS, "the number of papers");
    papers.forEach(
        size ->
            Parameters.within(size, 1, Parameters.MAX_QUESTIONS, "a paper's number of questions"));
    checkSections(sections, papers.size());
    checkBands(bands, sections);
  }

  /** What a definition without the term has: one paper, one section and one band of weight 1. */
  public static Sections single(int questions, int members, int spares) {
    return new Sections(
        1,
        List.of(questions),
        List.of(new Section(EVERYONE, List.of(0))),
        List.of(new Band(0, 1, members, spares, false)),
        0);
  }

  /** The weight of all members and spares. */
  public long totalWeight() {
    return bands.stream().mapToLong(b -> b.weight * ((long) b.members + b.spares)).sum();
  }

  /** The weight of the members at first, without the spares. */
  public long membersWeight() {
    return bands.stream().mapToLong(b -> (long) b.weight * b.members).sum();
  }

  /** Whether any ballot counts more than once. */
  public boolean isWeighted() {
    return bands.stream().anyMatch(band -> band.weight > 1);
  }

  /** For each section, a figure of its bands added up. */
  public int[] bySection(ToIntFunction<Band> figure) {
    int[] sums = new int[sections.size()];
    bands.forEach(band -> sums[band.section] += figure.applyAsInt(band));
    return sums;
  }

  public String name(int section) {
    return sections.get(section).name;
  }

  /** The paper that holds a question. */
  public int paperOf(int question) {
    int paper = 0;
    for (int end = papers.getFirst(); end <= question; end += papers.get(paper)) {
      paper++;
    }
    return paper;
  }

  /** Whether a section's members answer a question. */
  public boolean asks(int section, int question) {
    return sections.get(section).papers.contains(paperOf(question));
  }

  /**
   * From a number for some bands, its sum for each weight over the bands that are asked a question.
   * Only ballots of one weight hide each other in a total.
   */
  public SortedMap<Integer, Long> byWeight(int question, Map<Integer, Long> byBand) {
    int paper = paperOf(question);
    SortedMap<Integer, Long> sums = new TreeMap<>();
    byBand.forEach(
        (number, count) -> {
          Band band = bands.get(number);
          if (count > 0 && sections.get(band.section).papers.contains(paper)) {
            sums.merge(band.weight, count, Long::sum);
          }
        });
    return sums;
  }

  /** Refuses sections that do not cover exactly this election's questions and credentials. */
  void requireCover(int questions, int members, int spares) {
    requireTotal(
        "the papers", papers.stream().mapToLong(size -> size).sum(), questions, "questions");
    requireTotal("the bands", bands.stream().mapToLong(Band::members).sum(), members, "members");
    requireTotal("the bands", bands.stream().mapToLong(Band::spares).sum(), spares, "spare codes");
    long weight = totalWeight();
    if (quorumByWeight < 0 || quorumByWeight > weight) {
      throw new Malformed(
          "the quorum by weight must be from 1 to " + weight + ", not " + quorumByWeight);
    }
  }

  static Sections read(ByteReader in) {
    int minimum = in.u32();
    long quorum = readQuorum(in);
    return new Sections(
        minimum,
        in.list(in.u16(), ByteReader::u16),
        in.list(in.u16(), _ -> new Section(in.text(), in.list(in.u16(), ByteReader::u16))),
        in.list(in.u16(), _ -> new Band(in.u16(), in.u32(), in.u32(), in.u32(), in.flag())),
        quorum);
  }

  void write(ByteWriter out) {
    out.u32(minimum).flag(quorumByWeight > 0);
    if (quorumByWeight > 0) {
      out.u64(quorumByWeight);
    }
    out.u16(papers.size());
    papers.forEach(out::u16);
    out.u16(sections.size());
    for (Section section : sections) {
      out.text(section.name).u16(section.papers.size());
      section.papers.forEach(out::u16);
    }
    out.u16(bands.size());
    bands.forEach(
        b -> out.u16(b.section).u32(b.weight).u32(b.members).u32(b.spares).flag(b.isPublic));
  }

  private static long readQuorum(ByteReader in) {
    if (!in.flag()) {
      return 0;
    }
    long quorum = in.u64();
    if (quorum == 0) {
      throw in.malformed("the quorum by weight is 0");
    }
    return quorum;
  }

  private static void checkSections(List<Section> sections, int papers) {
    Parameters.within(sections.size(), 1, MAX_SECTIONS, "the number of sections");
    Set<String> names = new HashSet<>();
    Set<Integer> given = new HashSet<>();
    for (Section section : sections) {
      DefinitionRules.checkName(section.name, "a section's name");
      if (!names.add(section.name)) {
        throw new Malformed("two sections are named " + section.name);
      }
      if (section.papers.isEmpty()) {
        throw new Malformed("section " + section.name + " has no paper");
      }
      int least = 0;
      for (int paper : section.papers) {
        least =
            Parameters.within(paper, least, papers - 1, "the next paper of " + section.name) + 1;
        given.add(paper);
      }
    }
    if (given.size() < papers) {
      throw new Malformed("a paper is in no section");
    }
  }

  private static void checkBands(List<Band> bands, List<Section> sections) {
    Parameters.within(bands.size(), 1, MAX_BANDS, "the number of bands");
    boolean[] hasMembers = new boolean[sections.size()];
    for (Band band : bands) {
      Parameters.within(band.section, 0, sections.size() - 1, "a band's section");
      Parameters.within(band.weight, 1, Integer.MAX_VALUE, "a weight");
      Parameters.within(band.members, 0, Integer.MAX_VALUE, "a band's members");
      Parameters.within(band.spares, 0, Integer.MAX_VALUE, "a band's spare codes");
      if (band.members == 0 && band.spares == 0) {
        throw new Malformed("a band has neither members nor spare codes");
      }
      hasMembers[band.section] |= band.members > 0;
    }
    for (int b = 1; b < bands.size(); b++) {
      if (BAND_ORDER.compare(bands.get(b - 1), bands.get(b)) >= 0) {
        throw new Malformed("the bands must rise by section, weight and flag");
      }
    }
    for (int s = 0; s < hasMembers.length; s++) {
      if (!hasMembers[s]) {
        throw new Malformed("section " + sections.get(s).name + " has no member");
      }
    }
  }

  private static void requireTotal(String parts, long sum, int total, String what) {
    if (sum != total) {
      throw new Malformed(
          "%s have %d %s, and the election has %d".formatted(parts, sum, what, total));
    }
  }
}
