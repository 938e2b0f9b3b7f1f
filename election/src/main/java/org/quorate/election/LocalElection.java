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
import org.quorate.protocol.Definition;
import org.quorate.protocol.Terms;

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
   * the widest packing and an officer, and is open from now for a day with no grace.
   */
  public static final class Builder {
    private final List<AuthorityAddresses> authorities;
    private final List<ReplicaAddresses> replicas;
    private String title = "Rehearsal";
    private List<String> questions = motions(18);
    private int members = 1000;
    private int threshold;
    private @Nullable Integer answersPerLane;
    private Instant opens = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    private @Nullable Instant closes;
    private Duration grace = Duration.ZERO;
    private boolean officer = true;
    private int version = 2;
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
      Definition definition = define(authorityKeys, replicaKeys, officerKeys);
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
      Definition definition =
          new Definition(
              title,
              questions,
              threshold,
              answersPerLane != null
                  ? answersPerLane
                  : Definition.widestPacking(members, questions.size()),
              members,
              opens,
              closes != null ? closes : opens.plus(Duration.ofDays(1)),
              ZoneId.of("UTC"),
              grace,
              Entropy.bytes(32),
              officer ? officerKeys.card().asOfficerKey() : null,
              listedAuthorities,
              listedReplicas);
      return version == 1 ? definition.with(1, Terms.NONE) : definition;
    }

    private static List<String> motions(int count) {
      return IntStream.rangeClosed(1, count)
          .mapToObj(q -> "Do you approve motion " + q + "?")
          .toList();
    }
  }
}
