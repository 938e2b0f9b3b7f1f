package org.quorate.protocol.definition;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.tlog.Sha256;

/**
 * An election as the organiser lays it down, before there is a roll. Times are kept to the
 * millisecond. The arrays must not be changed.
 *
 * @param zoneName the zone in which people are shown the times. Any text is valid, so that no
 *     record's validity hangs on a reader's time zone database
 * @param grace how long after {@code closes} the board still takes ballots
 * @param salt 32 random bytes, which make every derived secret this election's own
 * @param officerKey the key whose signed order may close the election early, if there is one
 * @param version the ballot protocol's: 1 from release 0.2.0, 2 up to release 0.5.0, and then 3
 * @param terms the fields that later versions add
 */
public record Definition(
    String title,
    List<String> questions,
    int threshold,
    int answersPerLane,
    int members,
    Instant opens,
    Instant closes,
    String zoneName,
    Duration grace,
    byte[] salt,
    byte @Nullable [] officerKey,
    List<Authority> authorities,
    List<Replica> replicas,
    int version,
    Terms terms) {

  /** The version of every new definition. */
  public static final int VERSION = 3;

  /** The latest version that this release reads. */
  public static final int LATEST_VERSION = Format.DEFINITION_VERSION;

  /** An early close needs a tenth of the roll by default, and on a small roll this many. */
  private static final int SMALL_TURNOUT = 10;

  /**
   * An authority.
   *
   * @param pin the SHA-256 of its TLS key
   * @param servers host:port of each mask and seal server; member i uses number i modulo their
   *     count
   * @param counter host:port of the process that follows the log and opens the sums
   */
  public record Authority(
      String name, AuthorityKeys keys, byte[] pin, List<String> servers, String counter) {
    public Authority {
      servers = List.copyOf(servers);
    }
  }

  /**
   * A replica of the board.
   *
   * @param signingKey the Schnorr key of its votes and acknowledgements
   * @param logKey the Ed25519 key that signs tree heads under the log's name
   * @param cosignerKey the Ed25519 key that signs tree heads under its own name
   * @param pin the SHA-256 of its TLS key
   * @param sequencer host:port at which other replicas reach its sequencer
   */
  public record Replica(
      String name,
      byte[] signingKey,
      byte[] logKey,
      byte[] cosignerKey,
      byte[] pin,
      List<Worker> workers,
      String sequencer) {
    public Replica {
      workers = List.copyOf(workers);
    }
  }

  /** A replica's worker: host:port for the public, and host:port for other replicas. */
  public record Worker(String address, String peerAddress) {}

  /** Refuses a definition that breaks any rule of the specification. */
  public Definition {
    questions = List.copyOf(questions);
    authorities = List.copyOf(authorities);
    replicas = List.copyOf(replicas);
    opens = opens.truncatedTo(ChronoUnit.MILLIS);
    closes = closes.truncatedTo(ChronoUnit.MILLIS);
    grace = grace.truncatedTo(ChronoUnit.MILLIS);
    DefinitionRules.checkTerms(version, terms, members);
    int authorityCount = authorities.size();
    int replicaCount = replicas.size();
    terms
        .get(Term.OWN_REPLICAS)
        .ifPresent(own -> DefinitionRules.checkOwnReplicas(own, authorityCount, replicaCount));
    BallotLayout layout = layout(questions, terms);
    var _ =
        new Parameters(
            authorities.size(),
            threshold,
            layout,
            answersPerLane,
            rollSize(members, terms),
            version,
            sections(questions, members, terms));
    terms.get(Term.LANGUAGES).ifPresent(languages -> languages.check(layout.rules()));
    terms
        .get(Term.RANDOM_ORDER)
        .ifPresent(some -> DefinitionRules.checkRandomOrder(some, layout.rules()));
    terms
        .get(Term.PAPER_VOTING)
        .ifPresent(paper -> DefinitionRules.checkPaperKey(paper, officerKey));
    Sizes.require(salt, Sizes.HASH, "the salt");
    DefinitionRules.checkTexts(title, questions);
    DefinitionRules.checkTimes(opens, closes, grace);
    DefinitionRules.checkParties(authorities, replicas, officerKey);
  }

  /** A tenth of the roll, and at least ten ballots or half the roll, whichever is less. */
  public static int defaultMinimumTurnout(int members) {
    return Math.max(Math.ceilDiv(members, 10), Math.min(SMALL_TURNOUT, Math.ceilDiv(members, 2)));
  }

  /** This definition with one term set. */
  public <T> Definition with(Term<T> term, T value) {
    return with(version, terms.with(term, value));
  }

  /** This definition with another version and other terms. */
  public Definition with(int newVersion, Terms newTerms) {
    return with(newVersion, newTerms, answersPerLane);
  }

  /** The same with another packing, since what fits depends on both. */
  public Definition with(int newVersion, Terms newTerms, int newAnswersPerLane) {
    return with(newVersion, newTerms, newAnswersPerLane, closes);
  }

  /** For a preview. An extension leaves the signed definition as it is. */
  public Definition withClose(Instant newClose) {
    return with(version, terms, answersPerLane, newClose);
  }

  private Definition with(int newVersion, Terms newTerms, int newAnswersPerLane, Instant newClose) {
    return new Definition(
        title,
        questions,
        threshold,
        newAnswersPerLane,
        members,
        opens,
        newClose,
        zoneName,
        grace,
        salt,
        officerKey,
        authorities,
        replicas,
        newVersion,
        newTerms);
  }

  /**
   * How many ballots the log must hold before the officer may close it. Version 1 asks for none.
   */
  public int minimumTurnout() {
    return terms.get(Term.MINIMUM_TURNOUT).orElse(0);
  }

  /** The replica that the same organisation runs as this authority, or 0. */
  public int ownReplica(int authority) {
    return terms.get(Term.OWN_REPLICAS).map(all -> all.get(authority - 1)).orElse(0);
  }

  /** Present if members may vote on paper instead. */
  public Optional<PaperVoting> paperVoting() {
    return terms.get(Term.PAPER_VOTING);
  }

  /** That of its {@link PaperVoting}, or 0 if it has none. */
  public int paperVersion() {
    return paperVoting().map(PaperVoting::version).orElse(0);
  }

  /** The address of the page that checks a member's device. Without one, sealers refuse a test. */
  public Optional<String> deviceChecker() {
    return terms.get(Term.DEVICE_CHECK);
  }

  public boolean isInRandomOrder(int question) {
    return terms.get(Term.RANDOM_ORDER).orElse(List.of()).contains(question);
  }

  /** The indexes of so many options of a question, in the order in which one member sees them. */
  public List<Integer> optionOrder(int question, int options, RandomGenerator random) {
    List<Integer> order = new ArrayList<>(IntStream.range(0, options).boxed().toList());
    if (isInRandomOrder(question)) {
      Collections.shuffle(order, random);
    }
    return order;
  }

  /** How each question is answered and decided. */
  public List<QuestionRule> rules() {
    return layout(questions, terms).rules();
  }

  private static BallotLayout layout(List<String> questions, Terms terms) {
    BallotLayout layout =
        terms
            .get(Term.QUESTION_RULES)
            .map(BallotLayout::ofElection)
            .orElseGet(() -> BallotLayout.plain(questions.size()));
    if (layout.rules().size() != questions.size()) {
      throw new Malformed("each question needs one rule");
    }
    return layout;
  }

  /** Who answers which questions, and with what weight. */
  public Sections sections() {
    return sections(questions, members, terms);
  }

  /** Figures from fewer ballots of one weight can show how those members voted. */
  public int fewestHidden() {
    int onPaper = paperVoting().map(PaperVoting::minimum).orElse(0);
    return Math.max(2, Math.max(sections().minimum(), onPaper));
  }

  private static Sections sections(List<String> questions, int members, Terms terms) {
    Parameters.within(members, 1, Integer.MAX_VALUE, "the number of members");
    int spares = terms.get(Term.SPARES).orElse(0);
    Sections sections =
        terms
            .get(Term.SECTIONS)
            .orElseGet(() -> Sections.single(questions.size(), members, spares));
    sections.requireCover(questions.size(), members, spares);
    return sections;
  }

  /** Whether members can begin ballots. Those of versions 1 and 2 leak, and are only counted. */
  public boolean makesBallots() {
    return Scheme.of(version) == Scheme.ESCROW;
  }

  /** What a node, `status` and a member are told of an election that makes no ballots. */
  public String whyNoBallots() {
    return ("This election has version %d of the ballot, so members can begin no ballot on this"
            + " release. Receipts, saved ballots, the close and the count still work. To finish"
            + " the voting, run every node and the site on Quorate 0.6.0.")
        .formatted(version);
  }

  /** How many standby tables the election has: one for each authority, or none from version 3. */
  public int tables() {
    return Scheme.of(version).tables(authorities.size());
  }

  /** With fewer ballots than this, nothing is decided. It is 0 if there is no such rule. */
  public int ballotsForQuorum() {
    return terms.get(Term.QUORUM).orElse(0);
  }

  public boolean isQuorate(long ballots, long weight) {
    return ballots >= ballotsForQuorum() && weight >= sections().quorumByWeight();
  }

  /** The title, questions and options in each language, beginning with the definition's own. */
  public List<Wording> wordings() {
    Optional<Languages> languages = terms.get(Term.LANGUAGES);
    List<List<String>> options = rules().stream().map(QuestionRule::options).toList();
    List<Wording> all = new ArrayList<>();
    all.add(new Wording(languages.map(Languages::first).orElse(""), title, questions, options));
    languages.ifPresent(more -> all.addAll(more.translations()));
    return all;
  }

  /** How many registrars sign each amendment; 0 if the roll cannot be amended. */
  public int registrars() {
    return terms.get(Term.REGISTRARS).orElse(0);
  }

  /** How many credentials an amendment could activate. */
  public int spares() {
    return terms.get(Term.SPARES).orElse(0);
  }

  /** Entries in the roll and each table: the members, then the spares, then the registrars. */
  public int rollSize() {
    return rollSize(members, terms);
  }

  private static int rollSize(int members, Terms terms) {
    return members + terms.get(Term.SPARES).orElse(0) + terms.get(Term.REGISTRARS).orElse(0);
  }

  /** Where the roll holds the key of registrar k, counting from 1. */
  public int registrarIndex(int k) {
    return members + spares() + Parameters.within(k, 1, registrars(), "a registrar's number") - 1;
  }

  /** The default for answers per lane, in a definition with these fields. */
  public static int defaultPacking(int version, List<String> questions, int members, Terms terms) {
    BallotLayout layout = layout(questions, terms);
    return Parameters.defaultPacking(
        version, rollSize(members, terms), layout, sections(questions, members, terms));
  }

  public static Definition decode(byte[] bytes) {
    return DefinitionCodec.decode(bytes);
  }

  public byte[] encode() {
    return DefinitionCodec.encode(this);
  }

  /** The SHA-256 of the encoding. It stands for the election until there is a manifest. */
  public byte[] hash() {
    return Sha256.of(encode());
  }

  /** The zone to show times in, or UTC if this JDK does not know the definition's. */
  public ZoneId zone() {
    try {
      return ZoneId.of(zoneName);
    } catch (DateTimeException unknown) {
      return ZoneOffset.UTC;
    }
  }

  public Parameters parameters() {
    return new Parameters(
        authorities.size(),
        threshold,
        layout(questions, terms),
        answersPerLane,
        rollSize(),
        version,
        sections());
  }

  /** Returns authority j, counting from 1. */
  public Authority authority(int j) {
    return authorities.get(
        Parameters.within(j, 1, authorities.size(), "an authority's number") - 1);
  }

  /** Returns replica r, counting from 1. */
  public Replica replica(int r) {
    return replicas.get(Parameters.within(r, 1, replicas.size(), "a replica's number") - 1);
  }

  /** f: how many replicas may crash or lie. */
  public int faults() {
    return (replicas.size() - 1) / 3;
  }

  /**
   * How many replicas the board needs to run: all but f. A reader's {@link Manifest#policy} may
   * accept a head from fewer, unless there are 3f + 1.
   */
  public int quorum() {
    return replicas.size() - faults();
  }
}
