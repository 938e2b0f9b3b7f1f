package org.quorate.election;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.group.Entropy;
import org.quorate.protocol.Amendment;
import org.quorate.protocol.BallotLayout;
import org.quorate.protocol.Close;
import org.quorate.protocol.CloseSignature;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Definition;
import org.quorate.protocol.ExtensionSignature;
import org.quorate.protocol.Languages;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MemberKey;
import org.quorate.protocol.QuestionRule;
import org.quorate.protocol.Term;
import org.quorate.protocol.Terms;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/**
 * An election in which one machine plays every party, for drills and tests. It runs the same {@link
 * SetUp} steps as a real one, but keeps all secrets in one folder, so it keeps no vote secret.
 *
 * <p>Files are read when first asked for, so a machine needs only those that it uses.
 */
public final class LocalElection {
  private final Path dir;
  private @Nullable ElectionFolder folder;
  private @Nullable CredentialSeed credentials;

  private LocalElection(Path dir) {
    this.dir = dir;
  }

  public static LocalElection open(Path dir) {
    return new LocalElection(dir);
  }

  public static Builder builder(
      List<AuthorityAddresses> authorities, List<ReplicaAddresses> replicas) {
    return new Builder(authorities, replicas);
  }

  /** For tests that start no node: the addresses are loopback ports that are never opened. */
  public static Builder offline(int authorities, int replicas) {
    return builder(
        IntStream.rangeClosed(1, authorities)
            .mapToObj(j -> AuthorityAddresses.single("127.0.0.1:" + (100 + j)))
            .toList(),
        IntStream.rangeClosed(1, replicas)
            .mapToObj(
                r -> ReplicaAddresses.single("127.0.0.1:" + (200 + r), "127.0.0.1:" + (300 + r)))
            .toList());
  }

  public Path electionDir() {
    return dir.resolve("election");
  }

  public Path authorityKeyFile(int authority) {
    return dir.resolve("keys/authority-" + authority + ".key");
  }

  public Path replicaKeyFile(int replica) {
    return dir.resolve("keys/replica-" + replica + ".key");
  }

  public Path officerKeyFile() {
    return dir.resolve("keys/officer.key");
  }

  public Path credentialSeedFile() {
    return dir.resolve("keys/credentials.seed");
  }

  public synchronized ElectionFolder folder() {
    if (folder == null) {
      folder = read(ElectionFolder::open, electionDir());
    }
    return folder;
  }

  /** Every member's credential. It needs only the seed's file and the manifest. */
  public synchronized CredentialSeed credentials() {
    if (credentials == null) {
      Definition definition = read(SetUp::readDefinition, electionDir());
      credentials = read(file -> CredentialSeed.read(file, definition), credentialSeedFile());
    }
    return credentials;
  }

  public AuthorityKeyring authorityKeys(int authority) {
    return read(AuthorityKeyring::read, authorityKeyFile(authority));
  }

  public ReplicaKeyring replicaKeys(int replica) {
    return read(ReplicaKeyring::read, replicaKeyFile(replica));
  }

  public OfficerKeyring officerKeys() {
    return read(OfficerKeyring::read, officerKeyFile());
  }

  /** The officer's order to close now, in any log that extends this head. */
  public byte[] officersClose(TreeHead head) {
    Manifest manifest = folder().manifest();
    return Close.ordered(manifest, officerKeys().signing(), Instant.now(), head).encode(manifest);
  }

  /** The same for any log at all, where there is no minimum turnout. */
  public byte[] officersClose() {
    return officersClose(firstHead());
  }

  /** The close at the definition's deadline, for any log that has no extension. */
  public byte[] scheduledClose() {
    Manifest manifest = folder().manifest();
    Definition definition = manifest.definition();
    if (definition.version() == 1) {
      return new Close.Version1(null).encode(manifest);
    }
    List<CloseSignature> signatures =
        IntStream.rangeClosed(1, definition.threshold())
            .mapToObj(
                j ->
                    CloseSignature.sign(
                        manifest, j, authorityKeys(j).secrets(), definition.closes(), firstHead()))
            .toList();
    return Close.scheduled(manifest, signatures).encode(manifest);
  }

  private TreeHead firstHead() {
    return new TreeHead(1, Merkle.leaf(folder().manifestBytes()));
  }

  /** The registrar's signed entry. */
  public byte[] amendment(int revoke, int activate) {
    Manifest manifest = folder().manifest();
    Credential own = credentials().credential(manifest.definition().registrarIndex(1));
    Amendment amendment = new Amendment(revoke, activate);
    return amendment.encode(
        List.of(amendment.sign(manifest, MemberKey.derive(manifest, List.of(own)).getFirst())));
  }

  public ExtensionSignature extension(int authority, Instant deadline) {
    return ExtensionSignature.sign(
        folder().manifest(), authority, authorityKeys(authority).secrets(), deadline);
  }

  private interface Reader<T> {
    T read(Path path) throws IOException;
  }

  private static <T> T read(Reader<T> reader, Path path) {
    try {
      return reader.read(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * The election's settings. By default it has 1,000 members, 18 questions, a majority threshold,
   * the widest packing and an officer, no spares and no minimum turnout, and is open from now for a
   * day with no grace.
   */
  public static final class Builder {
    private final List<AuthorityAddresses> authorities;
    private final List<ReplicaAddresses> replicas;
    private String title = "Rehearsal";
    private List<String> questions = motions(18);
    private List<QuestionRule> rules = List.of();
    private @Nullable Languages languages;
    private int members = 1000;
    private int threshold;
    private @Nullable Integer answersPerLane;
    private Instant opens = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    private @Nullable Instant closes;
    private Duration grace = Duration.ZERO;
    private boolean officer = true;
    private int version = Definition.VERSION;
    private int minimumTurnout;
    private int spares;
    private boolean ownReplicas;

    private Progress progress = Progress.NONE;

    private Builder(List<AuthorityAddresses> authorities, List<ReplicaAddresses> replicas) {
      this.authorities = List.copyOf(authorities);
      this.replicas = List.copyOf(replicas);
      this.threshold = authorities.size() / 2 + 1;
    }

    public Builder title(String title) {
      this.title = title;
      return this;
    }

    public Builder questions(List<String> questions) {
      this.questions = List.copyOf(questions);
      return this;
    }

    public Builder questions(int count) {
      return questions(motions(count));
    }

    /** One for each question. By default each takes yes or no. */
    public Builder rules(List<QuestionRule> rules) {
      this.rules = List.copyOf(rules);
      return this;
    }

    public Builder languages(Languages languages) {
      this.languages = languages;
      return this;
    }

    public Builder members(int members) {
      this.members = members;
      return this;
    }

    public Builder threshold(int threshold) {
      this.threshold = threshold;
      return this;
    }

    public Builder answersPerLane(int answersPerLane) {
      this.answersPerLane = answersPerLane;
      return this;
    }

    public Builder opens(Instant opens) {
      this.opens = opens.truncatedTo(ChronoUnit.MILLIS);
      return this;
    }

    public Builder closes(Instant closes) {
      this.closes = closes.truncatedTo(ChronoUnit.MILLIS);
      return this;
    }

    public Builder grace(Duration grace) {
      this.grace = grace;
      return this;
    }

    public Builder officer(boolean officer) {
      this.officer = officer;
      return this;
    }

    /** The definition's version: 1 makes an election as release 0.2.0 did. */
    public Builder version(int version) {
      this.version = version;
      return this;
    }

    public Builder minimumTurnout(int ballots) {
      this.minimumTurnout = ballots;
      return this;
    }

    /** Makes each authority one organisation with the replica of its number, if there is one. */
    public Builder ownReplicas() {
      this.ownReplicas = true;
      return this;
    }

    /** With any spares, the roll has a registrar's key too. */
    public Builder spares(int spares) {
      this.spares = spares;
      return this;
    }

    public Builder progress(Progress progress) {
      this.progress = progress;
      return this;
    }

    /** Makes every party's keys, and runs every step of the set-up. */
    public LocalElection create(Path dir) throws IOException {
      LocalElection election = new LocalElection(dir);
      List<AuthorityKeyring> authorityKeys =
          authorities.parallelStream().map(_ -> AuthorityKeyring.generate()).toList();
      List<ReplicaKeyring> replicaKeys =
          replicas.parallelStream().map(_ -> ReplicaKeyring.generate()).toList();
      OfficerKeyring officerKeys = OfficerKeyring.generate();
      Definition definition = withTerms(define(authorityKeys, replicaKeys, officerKeys));
      SetUp setUp = SetUp.define(election.electionDir(), definition, progress);

      for (int j = 1; j <= authorities.size(); j++) {
        authorityKeys.get(j - 1).write(election.authorityKeyFile(j));
      }
      for (int r = 1; r <= replicas.size(); r++) {
        replicaKeys.get(r - 1).write(election.replicaKeyFile(r));
      }
      if (officer) {
        officerKeys.write(election.officerKeyFile());
      }
      CredentialSeed seed = CredentialSeed.generate(definition, new byte[32]);
      seed.write(election.credentialSeedFile());

      setUp.publishRoll(seed);
      for (AuthorityKeyring keys : authorityKeys) {
        setUp.publishTable(keys);
      }
      for (AuthorityKeyring keys : authorityKeys) {
        setUp.sign(keys);
      }
      setUp.assemble();
      return election;
    }

    private Definition withTerms(Definition plain) {
      if (version == 1) {
        return plain.with(1, Terms.NONE);
      }
      Definition definition = plain.with(Term.MINIMUM_TURNOUT, minimumTurnout);
      if (ownReplicas) {
        definition =
            definition.with(
                Term.OWN_REPLICAS,
                IntStream.rangeClosed(1, authorities.size())
                    .mapToObj(j -> j <= replicas.size() ? j : 0)
                    .toList());
      }
      if (spares > 0) {
        definition = definition.with(Term.REGISTRARS, 1).with(Term.SPARES, spares);
      }
      if (!rules.isEmpty()) {
        int answers = new BallotLayout(rules).answers();
        int widest = Definition.widestPacking(definition.rollSize(), answers);
        definition = definition.withRules(rules, answersPerLane != null ? answersPerLane : widest);
      }
      return languages == null ? definition : definition.with(Term.LANGUAGES, languages);
    }

    @SuppressWarnings("NullAway") // It misses the @Nullable of officerKey in a compiled record.
    private Definition define(
        List<AuthorityKeyring> authorityKeys,
        List<ReplicaKeyring> replicaKeys,
        OfficerKeyring officerKeys) {
      List<Definition.Authority> listedAuthorities = new ArrayList<>();
      for (int i = 0; i < authorities.size(); i++) {
        Card card = authorityKeys.get(i).card();
        listedAuthorities.add(card.asAuthority("Authority " + (i + 1), authorities.get(i)));
      }
      List<Definition.Replica> listedReplicas = new ArrayList<>();
      for (int i = 0; i < replicas.size(); i++) {
        Card card = replicaKeys.get(i).card();
        listedReplicas.add(card.asReplica("Replica " + (i + 1), replicas.get(i)));
      }
      return new Definition(
          title,
          questions,
          threshold,
          answersPerLane != null
              ? Math.min(answersPerLane, questions.size())
              : Definition.widestPacking(
                  spares == 0 ? members : members + spares + 1, questions.size()),
          members,
          opens,
          closes != null ? closes : opens.plus(Duration.ofDays(1)),
          ZoneId.of("UTC"),
          grace,
          Entropy.bytes(32),
          officer ? officerKeys.card().asOfficerKey() : null,
          listedAuthorities,
          listedReplicas);
    }

    private static List<String> motions(int count) {
      return IntStream.rangeClosed(1, count)
          .mapToObj(q -> "Do you approve motion " + q + "?")
          .toList();
    }
  }
}
