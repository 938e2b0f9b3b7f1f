package org.quorate.protocol.definition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.protocol.encoding.Entry;

/** The numbers that fix the shape of each member's ballot. Immutable. */
public final class Parameters {
  /** Every ballot has a slot for each authority, so its cost grows with their number. */
  public static final int MAX_AUTHORITIES = 32;

  /** Each question costs two fixed-base tables in every process. */
  public static final int MAX_QUESTIONS = 256;

  /** An opening has a scalar for each, and a point for each of at least one group's. */
  public static final int MAX_LANES = 1000;

  /** An option's points then stay below 2^53, and so are exact in every reader of JSON. */
  private static final int MAX_BITS_WITH_POINTS = 48;

  private final int authorities;
  private final int threshold;
  private final BallotLayout layout;
  private final int answersPerLane;
  private final int members;
  private final int version;
  private final Sections sections;
  private final int digitBits;
  private final BallotShape allPapers;
  private final List<BallotShape> shapes;
  private final int maxBallotBytes;

  /** The index that follows each band's members, and then that which follows each one's spares. */
  private final int[] bandEnds;

  /**
   * Refuses numbers that break a limit of the specification.
   *
   * @param authorities n
   * @param threshold t, how many authorities finish the count
   * @param layout all the election's questions, as bits
   * @param answersPerLane how many answers share one polynomial
   * @param members the roll's size
   * @param version the definition's
   */
  public Parameters(
      int authorities,
      int threshold,
      BallotLayout layout,
      int answersPerLane,
      int members,
      int version,
      Sections sections) {
    this.authorities = within(authorities, 2, MAX_AUTHORITIES, "the number of authorities");
    this.threshold = within(threshold, 2, authorities, "the threshold");
    this.members = checkRollSize(members);
    this.layout = layout;
    this.version = version;
    this.sections = sections;
    Scheme scheme = Scheme.of(version);
    digitBits = scheme.digitBits(members, sections);
    if (layout.rules().stream().anyMatch(rule -> rule.method() != CountingMethod.VOTES)) {
      if (scheme == Scheme.STANDBY) {
        throw new Malformed("scores and rankings need a definition of version 3");
      }
      if (digitBits > MAX_BITS_WITH_POINTS) {
        throw new Malformed(
            "with scores or rankings, the weights must add up to less than 2^"
                + MAX_BITS_WITH_POINTS
                + ": scale them down");
      }
    }
    int widest = scheme.widestPacking(digitBits, layout.answers());
    this.answersPerLane = within(answersPerLane, 1, widest, "answers per lane");
    bandEnds = bandEnds(sections);

    List<List<Integer>> questions = questionsOfPapers(sections);
    List<Lane> lanes = lanes(layout, questions, answersPerLane);
    within(lanes.size(), 1, MAX_LANES, "the number of lanes");
    allPapers =
        new BallotShape(this, questions.stream().flatMap(List::stream).toList(), layout, lanes);
    Map<List<Integer>, BallotShape> byPapers = new HashMap<>();
    shapes =
        sections.sections().stream()
            .map(s -> byPapers.computeIfAbsent(s.papers(), own -> shape(own, questions, lanes)))
            .toList();
    maxBallotBytes =
        byPapers.values().stream()
            .mapToInt(
                s -> scheme.maxBallotBytes(authorities, threshold, s.lanes(), s.layout().sent()))
            .max()
            .orElseThrow();
    if (maxBallotBytes > Entry.MAX_BYTES) {
      throw new Malformed(
          "a ballot would take %d bytes and a log entry holds %d: %s"
              .formatted(
                  maxBallotBytes,
                  Entry.MAX_BYTES,
                  answersPerLane < widest ? "raise answers per lane" : "leave some questions out"));
    }
  }

  /** An election in which the whole roll answers every question, with a weight of 1. */
  public Parameters(
      int authorities,
      int threshold,
      BallotLayout layout,
      int answersPerLane,
      int members,
      int version) {
    this(authorities, threshold, layout, answersPerLane, members, version, single(layout, members));
  }

  /** The shape of a new election, whose questions take yes or no. */
  public Parameters(
      int authorities, int threshold, int questions, int answersPerLane, int members) {
    this(
        authorities,
        threshold,
        BallotLayout.plain(questions),
        answersPerLane,
        members,
        Definition.VERSION);
  }

  /** The default for answers per lane, where the whole roll has a weight of 1. */
  public static int defaultPacking(int version, int members, BallotLayout layout) {
    return defaultPacking(version, members, layout, single(layout, members));
  }

  /** The default for answers per lane. */
  public static int defaultPacking(
      int version, int members, BallotLayout layout, Sections sections) {
    Scheme scheme = Scheme.of(version);
    return scheme.defaultPacking(scheme.digitBits(members, sections), layout.answers());
  }

  public int authorities() {
    return authorities;
  }

  public int threshold() {
    return threshold;
  }

  /** All the election's questions. A member's own are those of her {@link #shape}. */
  public BallotLayout layout() {
    return layout;
  }

  public int answersPerLane() {
    return answersPerLane;
  }

  /** The roll's size. */
  public int members() {
    return members;
  }

  /** How many indexes have a band: the members and the spares, but no registrar. */
  public int voters() {
    return bandEnds[bandEnds.length - 1];
  }

  public int version() {
    return version;
  }

  public Scheme scheme() {
    return Scheme.of(version);
  }

  public Sections sections() {
    return sections;
  }

  /** The number of the band that holds a member's or a spare's index. */
  public int band(int member) {
    within(member, 0, voters() - 1, "a voter's index");
    int low = 0;
    int high = bandEnds.length - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (member < bandEnds[middle]) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low % sections.bands().size();
  }

  /** The shape of this member's or spare's ballot. */
  public BallotShape shape(int member) {
    return shapeOfBand(band(member));
  }

  public BallotShape shapeOfBand(int band) {
    return shapes.get(sections.bands().get(band).section());
  }

  /** Each section's shape. */
  public List<BallotShape> shapes() {
    return shapes;
  }

  /** All the election's questions and lanes, which may be more than any ballot could hold. */
  public BallotShape allPapers() {
    return allPapers;
  }

  /**
   * h: how many slots may be other than fresh. From version 2, t stay fresh, so that one honest
   * authority's serial is always in the ballot.
   */
  public int maxAbsent() {
    return version == 1 ? threshold - 1 : Math.min(threshold - 1, authorities - threshold);
  }

  /** How many pads make a standby mask. */
  public int pads() {
    return version == 1 ? 1 : 3;
  }

  /** How many standby tables the election has: one for each authority, or none. */
  public int tables() {
    return scheme().tables(authorities);
  }

  /** b: the smallest width with 2^b above the roll's total weight, so that no count carries. */
  public int digitBits() {
    return digitBits;
  }

  /** How many bits are packed and counted, over all papers. A question of yes or no is one. */
  public int answers() {
    return layout.answers();
  }

  /** How many lanes all papers have. */
  public int lanes() {
    return allPapers.lanes();
  }

  /** The size of the largest valid ballot. */
  public int maxBallotBytes() {
    return maxBallotBytes;
  }

  public int checkAuthority(int authority) {
    return within(authority, 1, authorities, "an authority's number");
  }

  public int checkMember(int member) {
    return within(member, 0, members - 1, "a member's index");
  }

  public static int within(int value, int least, int most, String name) {
    if (value < least || value > most) {
      throw new Malformed(name + " must be from " + least + " to " + most + ", not " + value);
    }
    return value;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other || (other instanceof Parameters that && given().equals(that.given()));
  }

  @Override
  public int hashCode() {
    return Objects.hash(authorities, threshold, layout, answersPerLane, members, version);
  }

  private List<Object> given() {
    return List.of(authorities, threshold, layout, answersPerLane, members, version, sections);
  }

  private static int checkRollSize(int members) {
    return within(members, 1, Integer.MAX_VALUE, "the number of members");
  }

  private static Sections single(BallotLayout layout, int members) {
    return Sections.single(layout.rules().size(), checkRollSize(members), 0);
  }

  private BallotShape shape(List<Integer> papers, List<List<Integer>> questions, List<Lane> lanes) {
    List<Integer> own = papers.stream().map(questions::get).flatMap(List::stream).toList();
    return new BallotShape(
        this,
        own,
        new BallotLayout(own.stream().map(layout.rules()::get).toList()),
        lanes.stream().filter(lane -> papers.contains(lane.paper())).toList());
  }

  private static List<List<Integer>> questionsOfPapers(Sections sections) {
    List<List<Integer>> papers = new ArrayList<>();
    int first = 0;
    for (int size : sections.papers()) {
      papers.add(IntStream.range(first, first + size).boxed().toList());
      first += size;
    }
    return papers;
  }

  /** Each paper starts a lane, so that the sums of any two sections can be added. */
  private static List<Lane> lanes(BallotLayout layout, List<List<Integer>> papers, int perLane) {
    List<Lane> lanes = new ArrayList<>();
    for (int paper = 0; paper < papers.size(); paper++) {
      int last = papers.get(paper).getLast();
      int end = layout.firstAnswer(last) + layout.rules().get(last).answers();
      for (int at = layout.firstAnswer(papers.get(paper).getFirst()); at < end; at += perLane) {
        lanes.add(new Lane(lanes.size(), paper, at, Math.min(perLane, end - at)));
      }
    }
    return lanes;
  }

  private static int[] bandEnds(Sections sections) {
    int[] ends =
        IntStream.concat(
                sections.bands().stream().mapToInt(Sections.Band::members),
                sections.bands().stream().mapToInt(Sections.Band::spares))
            .toArray();
    Arrays.parallelPrefix(ends, Math::addExact);
    return ends;
  }
}
