package org.quorate.setup.electionfile;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.quorate.base.Malformed;
import org.quorate.base.Require;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.BrowserAddress;
import org.quorate.election.Card;
import org.quorate.election.NewThreshold;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.SafeText;
import org.quorate.election.SmallFile;
import org.quorate.election.WorkerAddresses;
import org.quorate.election.standing.Organisation;
import org.quorate.group.Entropy;
import org.quorate.group.VerifyingKey;
import org.quorate.memberlist.SectionNames;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.DefinitionRules;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.PaperVoting;
import org.quorate.protocol.definition.Term;
import org.quorate.protocol.definition.Terms;
import org.quorate.voter.site.Explanations;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.toml.TomlMapper;

/** Turns the organiser's TOML file, and the cards that it names, into a definition. */
public final class ElectionFile {
  /** Among the officers, the number of the one who signs the paper counts. */
  public static final int PAPER_OFFICER = 2;

  private static final int VERSION = 1;

  /** A definition must fit in a log entry of 64 KiB; the rest is room for comments. */
  private static final int MAX_BYTES = 1 << 20;

  /** The most that the board's consensus runs. A manifest has room for one more. */
  private static final int MAX_REPLICAS = 63;

  private static final String TOML_HINT =
      "\nPut text in straight \"quotes\", write paths with /, and numbers without commas.";

  private static final int DEFAULT_GRACE_SECONDS = 300;

  private static final Set<String> SETTINGS =
      Set.of(
          "version",
          "title",
          "description",
          "link",
          "contact",
          "logo",
          "colour",
          "paper",
          "paper_officer_card",
          "device_check",
          "questions",
          "question",
          "quorum",
          "quorum_by",
          "section",
          "section_column",
          "weight_column",
          "minimum_group",
          "languages",
          "members",
          "time_zone",
          "opens",
          "closes",
          "grace_seconds",
          "threshold",
          "answers_per_lane",
          "minimum_turnout",
          "spare_codes",
          "registrars",
          "allow_fewer_replicas",
          "officer_card",
          "invite_officer",
          HostedParties.ERASE_AFTER,
          "authority",
          "replica");
  private static final Set<String> AUTHORITY =
      Set.of("name", "card", "address", "servers", "counter", "replica", HostedParties.HOST);
  private static final Set<String> REPLICA =
      Set.of("name", "card", "address", "peer_address", "workers", "sequencer", HostedParties.HOST);
  private static final Set<String> WORKER = Set.of("address", "peer_address");

  /** Where the card comes from when the file names none. Numbers count from 1 within a role. */
  public interface Cards {
    Card of(String role, int number);
  }

  private final Path file;
  private final TomlTable top;
  private final Cards cards;

  /** Whether the cards that the file names are read. */
  private final boolean readsCards;

  private ElectionFile(Path file, TomlTable top, Cards cards, boolean readsCards) {
    this.readsCards = readsCards;
    this.cards = cards;
    this.file = file;
    this.top = top;
  }

  /** Each call draws a new salt, so no two definitions are the same. */
  public static Definition read(Path file) throws IOException {
    Cards none =
        (role, number) -> {
          throw new Malformed(
              "%s %d has no card. Name its file, or collect the cards with `quorate election coordinate`."
                  .formatted(role, number));
        };
    String text = text(file);
    requireNoHosts(file, text);
    return read(file, text, none, Entropy.bytes(32));
  }

  /** Empty unless the organisations are standing services. */
  public static Optional<HostedParties> hosts(Path file, String text) throws IOException {
    return parse(file, text, ElectionFile::hosts);
  }

  private static Optional<HostedParties> hosts(TomlTable top) {
    return HostedParties.of(
        top, top.tables("authority", AUTHORITY), top.tables("replica", REPLICA));
  }

  /** For a set-up in which each party runs its own commands. */
  public static void requireNoHosts(Path file, String text) throws IOException {
    Require.that(
        hosts(file, text).isEmpty(),
        file + " names standing services. Set it up with `quorate election ask`.");
  }

  public static String text(Path file) throws IOException {
    return SmallFile.readText(file, MAX_BYTES);
  }

  /** The definition that this text of the file gives. Paths in it are relative to the file. */
  public static Definition read(Path file, String text, Cards cards, byte[] salt)
      throws IOException {
    return parse(file, text, top -> new ElectionFile(file, top, cards, true).definition(salt));
  }

  /** Refuses what the file of a signed election may hold, and a new election may not. */
  public static void requireFitToSign(Path file, Definition definition, Instant now) {
    Optional<String> twins = SectionNames.twins(definition.sections());
    if (twins.isPresent()) {
      throw new IllegalArgumentException(file + ": " + twins.get() + " Join them, or rename one.");
    }
    if (definition.closes().isBefore(now)) {
      throw new IllegalArgumentException(file + ": the closing time has passed. Correct closes.");
    }
  }

  /** With throwaway keys for every party, so that no card need exist yet. */
  public static Definition sketch(Path file) throws IOException {
    return parse(
        file,
        text(file),
        top -> new ElectionFile(file, top, new StandIns(), false).definition(new byte[32]));
  }

  /**
   * The descriptions, links, contact, pictures and colour, for each of the definition's wordings.
   * They may have been changed since the signing. The signed texts may not, or a description could
   * stand under the wrong candidate.
   */
  public static List<Explanations> explanations(Path file, Definition signed) throws IOException {
    return parse(
        file,
        text(file),
        top -> {
          BallotPaper paper = new BallotPaper(top);
          if (!paper.wordings().equals(signed.wordings())) {
            throw new Malformed(
                "its languages, title, questions or options are not this election's. Compare it"
                    + " with what `quorate election summary --election DIR` shows.");
          }
          return paper.explanations(file);
        });
  }

  private interface Reading<T> {
    T of(TomlTable top) throws IOException;
  }

  private static <T> T parse(Path file, String text, Reading<T> reading) throws IOException {
    try {
      return reading.of(new TomlTable("", new TomlMapper().readTree(text), SETTINGS));
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : ", line " + e.getLocation().getLineNr();
      throw new Malformed(
          file
              + line
              + ": this is not TOML: "
              + SafeText.spelled(e.getOriginalMessage())
              + (e.getLocation() == null ? TOML_HINT : hint(text, e.getLocation().getLineNr())),
          e);
    } catch (IllegalArgumentException e) {
      throw new Malformed(file + ": " + e.getMessage(), e);
    }
  }

  /** Names what a web page or a chat leaves in copied text, which is hard to see. */
  private static String hint(String text, int lineNumber) {
    String line = text.lines().skip(Math.max(0, lineNumber - 1)).findFirst().orElse("");
    if (line.strip().startsWith("```")) {
      return "\nDelete the lines of backquotes.";
    }
    return line.matches(".*[\\p{Zs}\\p{Cf}&&[^ ]].*")
        ? "\nThat line has a no-break space or an invisible mark. Type it again."
        : TOML_HINT;
  }

  @SuppressWarnings("NullAway") // It misses the @Nullable of officerKey in a compiled record.
  private Definition definition(byte[] salt) throws IOException {
    if (top.number("version") != VERSION) {
      throw top.wrong("version", "must be " + VERSION + " for this release of Quorate.");
    }
    HostedParties hosts = hosts(top).orElse(null);
    List<Definition.Authority> authorities = new ArrayList<>();
    for (TomlTable table : top.tables("authority", AUTHORITY)) {
      Card card = card(table, "card", "authority", authorities.size() + 1);
      Organisation host = hosts == null ? null : hosts.authorities().get(authorities.size());
      authorities.add(
          host == null
              ? card.asAuthority(table.text("name"), authorityAddresses(table))
              : card.asAuthority(host.name(), host.authorityIn(HostedParties.NO_VOTE)));
    }
    List<Definition.Replica> replicas = new ArrayList<>();
    for (TomlTable table : top.tables("replica", REPLICA)) {
      Card card = card(table, "card", "replica", replicas.size() + 1);
      Organisation host = hosts == null ? null : hosts.replicas().get(replicas.size());
      replicas.add(
          host == null
              ? card.asReplica(table.text("name"), replicaAddresses(table))
              : card.asReplica(host.name(), host.replicaIn(HostedParties.NO_VOTE)));
    }
    BallotPaper paper = new BallotPaper(top);
    List<String> questions = paper.own().questions();
    Optional<SectionTables> sections = SectionTables.of(top, paper.tables());
    int members = sections.map(SectionTables::members).orElseGet(() -> top.number("members"));
    if (members < 1) {
      throw top.wrong("members", "must be the number that `quorate roll check` prints.");
    }
    ZoneId zone = TimeSettings.zone(top, "time_zone");
    int spares =
        sections.map(SectionTables::spares).orElseGet(() -> SpareCodes.ofRoll(top, members));
    Terms terms = withRollTerms(ownReplicas(authorities, replicas), members, spares);
    if (sections.isPresent()) {
      terms =
          terms
              .with(Term.SECTIONS, sections.get().sections(paper.tables()))
              .with(Term.LIST_COLUMNS, sections.get().columns());
    }
    terms = withDeviceCheck(withPaperVoting(paper.addTo(terms, members)));
    Definition definition =
        new Definition(
            paper.own().title(),
            questions,
            top.number("threshold", authorities.size() / 2 + 1),
            answersPerLane(questions, members, terms),
            members,
            TimeSettings.time(top, "opens", zone),
            TimeSettings.time(top, "closes", zone),
            zone.getId(),
            Duration.ofSeconds(top.number("grace_seconds", DEFAULT_GRACE_SECONDS)),
            salt,
            // An officer can close early. That gain has no figure. Off, since she can then cut off
            // those who have not voted. Name one for a rehearsal, or a meeting with no fixed end.
            // No journal entry weighs having one; journal/one-log.md covers her order.
            top.has("officer_card") || top.flag("invite_officer")
                ? card(top, "officer_card", "officer", 1).asOfficerKey()
                : null,
            authorities,
            replicas,
            Definition.VERSION,
            terms);
    Manifest.requireRoomFor(definition);
    NewThreshold.require(definition);
    requireEnoughReplicas(definition);
    if (definition.replicas().size() > MAX_REPLICAS) {
      throw new Malformed("a board has at most " + MAX_REPLICAS + " replicas. Leave some out.");
    }
    requireOwnAddresses(definition);
    requireBrowsersCanConnect(definition);
    return definition;
  }

  // More answers to a lane make a ballot smaller, and the search for the counts longer: its work
  // grows with the square root of a lane's range. Unset, since the default keeps that search to
  // seconds. Set it to compare the two, or to 1 where rules demand a sharing for each answer. See
  // journal/finding-the-counts.md.
  private int answersPerLane(List<String> questions, int members, Terms terms) {
    return top.number(
        "answers_per_lane",
        Definition.defaultPacking(Definition.VERSION, questions, members, terms));
  }

  /**
   * An authority's own replica is the one that it names, or else the one that has its name, if
   * nothing else has. With {@code replica = false} it has none. Each authority sees the result in
   * the summary that it signs.
   */
  private Terms ownReplicas(
      List<Definition.Authority> counting, List<Definition.Replica> replicas) {
    List<String> names = replicas.stream().map(Definition.Replica::name).toList();
    List<TomlTable> tables = top.tables("authority", AUTHORITY);
    List<Integer> own = new ArrayList<>();
    for (TomlTable table : tables) {
      boolean named = table.has("replica") && !table.isFalse("replica");
      int replica = named ? names.indexOf(table.text("replica")) + 1 : 0;
      if (named && Collections.frequency(names, table.text("replica")) != 1) {
        throw table.wrong("replica", "must be the name of exactly one [[replica]], or false.");
      }
      if (replica > 0 && own.contains(replica)) {
        throw table.wrong("replica", "is already another authority's own.");
      }
      own.add(replica);
    }
    List<String> authorities = counting.stream().map(Definition.Authority::name).toList();
    for (int j = 0; j < tables.size(); j++) {
      String name = authorities.get(j);
      if (!tables.get(j).has("replica")
          && Collections.frequency(authorities, name) == 1
          && Collections.frequency(names, name) == 1
          && !own.contains(names.indexOf(name) + 1)) {
        own.set(j, names.indexOf(name) + 1);
      }
    }
    return own.stream().allMatch(replica -> replica == 0)
        ? Terms.NONE
        : Terms.NONE.with(Term.OWN_REPLICAS, List.copyOf(own));
  }

  // With paper, members who have no device can vote. That gain has no figure. Off, since nobody can
  // verify the paper counts, and the result waits for them. Set it where the rules promise a postal
  // vote. See journal/paper-and-device-check.md.
  private Terms withPaperVoting(Terms others) throws IOException {
    if (!top.flag("paper")) {
      if (top.has("paper_officer_card")) {
        throw top.wrong("paper_officer_card", "needs paper = true.");
      }
      return others;
    }
    if (top.number("registrars", 1) != 1) {
      throw top.wrong(
          "paper",
          "cannot go with two registrars: either alone could then vote on paper for a member.");
    }
    Card card = card(top, "paper_officer_card", "officer", PAPER_OFFICER);
    return others.with(
        Term.PAPER_VOTING,
        new PaperVoting(
            VerifyingKey.decode(card.asOfficerKey()),
            SectionTables.minimumGroup(top),
            PaperVoting.VERSION));
  }

  // With device_check, a member can catch a device that changes her answers: half the time for each
  // check. Off, since a coercer who is in touch with her while she votes can be her second device.
  // Set it where malware is the greater fear. See journal/paper-and-device-check.md.
  private Terms withDeviceCheck(Terms others) {
    String given = top.has("device_check") ? top.shown("device_check") : "false";
    if (given.equals("false")) {
      return others;
    }
    String address = given.endsWith("/") ? given : given + "/";
    boolean isSecure = address.matches("https:.*|http://(localhost|127\\.0\\.0\\.1)[:/].*");
    if (!isSecure || !DefinitionRules.isCheckerAddress(address)) {
      throw top.wrong(
          "device_check",
          "must be the https address at which someone other than the voting page's host will serve the checker, like \"https://check.example.org/\".");
    }
    return others.with(Term.DEVICE_CHECK, address);
  }

  private Terms withRollTerms(Terms plain, int members, int spares) {
    int turnout = top.number("minimum_turnout", Definition.defaultMinimumTurnout(members));
    if (turnout < 0 || turnout > members) {
      throw top.wrong("minimum_turnout", "is a number of ballots, from 0 to " + members + ".");
    }

    // With 2, neither registrar can vote for a member. That gain has no
    // figure. It is 1, since two need a list and a route to the members each, and she must enter
    // two codes. Set it unless one party can be trusted with every code. See journal/amendments.md.
    int registrars = top.number("registrars", 1);
    if (registrars != 1 && registrars != 2) {
      throw top.wrong("registrars", "must be 1 or 2.");
    }
    return plain
        .with(Term.MINIMUM_TURNOUT, turnout)
        .with(Term.REGISTRARS, registrars)
        .with(Term.SPARES, spares);
  }

  private void requireEnoughReplicas(Definition definition) {
    int needed = NewThreshold.replicasNeeded(definition.threshold());
    // allow_fewer_replicas lets an election run on a smaller board. What that saves was not
    // measured. Off, since a group too small to read ballots could then fork the board and read
    // one. Set it for a rehearsal, or if all signers accept that. No journal entry covers it; see
    // Forks in docs/threat-model.md.
    if (!top.flag("allow_fewer_replicas") && definition.replicas().size() < needed) {
      throw new Malformed(
          "a threshold of %d needs %d replicas, and there are %d. With fewer, a group too small to read ballots could fork the board and then read one. Add replicas, or accept that with allow_fewer_replicas = true."
              .formatted(definition.threshold(), needed, definition.replicas().size()));
    }
  }

  /**
   * A copied or wildcard address would be signed into the manifest, where nothing can correct it.
   */
  private static void requireOwnAddresses(Definition definition) {
    List<String> listeners = new ArrayList<>();
    for (Definition.Authority authority : definition.authorities()) {
      listeners.addAll(authority.servers());
      if (!authority.servers().contains(authority.counter())) {
        listeners.add(authority.counter());
      }
    }
    for (Definition.Replica replica : definition.replicas()) {
      replica.workers().stream()
          .flatMap(worker -> Stream.of(worker.address(), worker.peerAddress()))
          .forEach(listeners::add);
      if (replica.workers().stream().noneMatch(w -> w.peerAddress().equals(replica.sequencer()))) {
        listeners.add(replica.sequencer());
      }
    }
    Set<String> seen = new HashSet<>();
    for (String address : listeners) {
      if (address.startsWith("0.0.0.0:") || address.startsWith("[::]:")) {
        throw new Malformed(
            "nobody can connect to "
                + address
                + ". Give the name by which others reach that machine.");
      }
      if (!seen.add(address.toLowerCase(Locale.ROOT))) {
        throw new Malformed(
            "the address " + address + " is given twice. Each needs its own host or port.");
      }
    }
  }

  private static void requireBrowsersCanConnect(Definition definition) {
    List<String> addresses = new ArrayList<>();
    for (Definition.Authority authority : definition.authorities()) {
      addresses.addAll(authority.servers());
      addresses.add(authority.counter());
    }
    definition.replicas().forEach(r -> r.workers().forEach(w -> addresses.add(w.address())));
    for (String address : addresses) {
      Optional<String> fault = BrowserAddress.fault(address);
      if (fault.isPresent()) {
        throw new Malformed("no browser could use " + address + ": " + fault.get());
      }
    }
  }

  private Card card(TomlTable table, String name, String role, int number) throws IOException {
    if (!readsCards || !table.has(name)) {
      return cards.of(role, number);
    }
    Path path = file.resolveSibling(table.text(name));
    Card card = Card.read(path);
    if (!card.role().equals(role)) {
      throw table.wrong(
          name,
          "must have the role %s, but %s has the role %s.".formatted(role, path, card.role()));
    }
    return card;
  }

  private static AuthorityAddresses authorityAddresses(TomlTable table) {
    if (!table.has("servers") && !table.has("counter")) {
      return AuthorityAddresses.single(table.text("address"));
    }
    if (table.has("address")) {
      throw table.wrong("address", "cannot go with servers and counter. Give one or the other.");
    }
    return new AuthorityAddresses(table.texts("servers"), table.text("counter"));
  }

  private static ReplicaAddresses replicaAddresses(TomlTable table) {
    if (!table.has("workers") && !table.has("sequencer")) {
      return ReplicaAddresses.single(table.text("address"), table.text("peer_address"));
    }
    if (table.has("address") || table.has("peer_address")) {
      throw table.wrong("address", "cannot go with workers and sequencer. Give one or the other.");
    }
    return new ReplicaAddresses(
        table.tables("workers", WORKER).stream()
            .map(worker -> new WorkerAddresses(worker.text("address"), worker.text("peer_address")))
            .toList(),
        table.text("sequencer"));
  }
}
