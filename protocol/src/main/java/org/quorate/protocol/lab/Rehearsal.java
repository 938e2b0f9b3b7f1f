package org.quorate.protocol.lab;

import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.group.Entropy;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.SigningKey;
import org.quorate.protocol.AuthoritySecrets;
import org.quorate.protocol.BallotLayout;
import org.quorate.protocol.BallotVerifier;
import org.quorate.protocol.Credential;
import org.quorate.protocol.Definition;
import org.quorate.protocol.Manifest;
import org.quorate.protocol.MemberKey;
import org.quorate.protocol.Parameters;
import org.quorate.protocol.PrivateSums;
import org.quorate.protocol.PublicFiles;
import org.quorate.protocol.PublicSums;
import org.quorate.protocol.QuestionRule;
import org.quorate.protocol.RollProof;
import org.quorate.protocol.StandbyProofs;
import org.quorate.protocol.StandbyTable;
import org.quorate.protocol.Terms;
import org.quorate.protocol.VerifiedBallot;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;

/** A set-up election in memory, with every party's secrets. It suits some thousands of members. */
public final class Rehearsal implements PublicFiles {
  private static final int AUTHORITIES = 7;
  private static final int THRESHOLD = 4;
  private static final int QUESTIONS = 18;
  private static final int REPLICAS = 4;

  private final List<AuthoritySecrets> secrets;
  private final List<Credential> credentials;
  private final List<MemberKey> keys;
  private final Column roll;
  private final List<Column> tables;
  private final Manifest manifest;
  private final LocalBooth booth;

  /** The roll or a table, with its tree. */
  private record Column(byte[] entries, MerkleTree tree) {
    static Column of(byte[] entries) {
      MerkleTree tree = MerkleTree.inMemory();
      for (int at = 0; at < entries.length; at += Point.BYTES) {
        tree.append(Merkle.leaf(entries, at, Point.BYTES));
      }
      return new Column(entries, tree);
    }

    byte[] entry(int member) {
      return Arrays.copyOfRange(entries, member * Point.BYTES, (member + 1) * Point.BYTES);
    }

    byte[] root() {
      return tree.root(tree.size()).bytes();
    }

    List<byte[]> path(int member) {
      return tree.inclusion(member, tree.size()).stream().map(Hash::bytes).toList();
    }
  }

  private Rehearsal(
      Definition definition,
      List<AuthoritySecrets> secrets,
      List<Credential> credentials,
      List<MemberKey> keys,
      List<Column> tables) {
    this.secrets = List.copyOf(secrets);
    this.credentials = credentials;
    this.keys = keys;
    this.tables = tables;
    byte[] rollKeys = new byte[keys.size() * Point.BYTES];
    for (MemberKey key : keys) {
      System.arraycopy(key.publicKey(), 0, rollKeys, key.member() * Point.BYTES, Point.BYTES);
    }
    roll = Column.of(rollKeys);
    manifest = sign(definition, secrets, roll.root(), tables.stream().map(Column::root).toList());
    booth = new LocalBooth(manifest, this, secrets);
  }

  /** An election of 18 questions that any 4 of 7 authorities can count. */
  public static Rehearsal create(int members) {
    return create(standard(members), Entropy.secure());
  }

  /** An election of any shape, with placeholder addresses and replicas that nobody can run. */
  public static Rehearsal create(Parameters parameters, RandomGenerator random) {
    List<AuthoritySecrets> secrets = secrets(parameters, random);
    Definition definition = definition(parameters, secrets, random);
    return of(
        parameters.version() == 1 ? definition.with(1, Terms.NONE) : definition, secrets, random);
  }

  /** Sets up the given definition: credentials, roll, tables and manifest. */
  public static Rehearsal of(Definition definition, List<AuthoritySecrets> secrets) {
    return of(definition, secrets, Entropy.secure());
  }

  private static Rehearsal of(
      Definition definition, List<AuthoritySecrets> secrets, RandomGenerator random) {
    List<Credential> credentials =
        Credential.generate(definition, 0, definition.rollSize(), random);
    List<MemberKey> keys = MemberKey.derive(definition, credentials);
    List<Column> tables =
        IntStream.rangeClosed(1, secrets.size())
            .mapToObj(j -> Column.of(StandbyTable.entriesFromCredentials(definition, j, keys)))
            .toList();
    return new Rehearsal(definition, secrets, credentials, keys, tables);
  }

  /** 7 authorities, a threshold of 4, and 18 questions at the widest packing. */
  public static Parameters standard(int members) {
    return standard(members, BallotLayout.plain(QUESTIONS));
  }

  /** The same with any questions. */
  public static Parameters standard(int members, BallotLayout layout) {
    int perLane = Parameters.widestPacking(members, layout.answers());
    return new Parameters(AUTHORITIES, THRESHOLD, layout, perLane, members, Definition.VERSION);
  }

  /** The election that results if one authority publishes these bytes as its table. */
  public Rehearsal withTable(int authority, byte[] entries) {
    List<Column> changed = new ArrayList<>(tables);
    changed.set(authority - 1, Column.of(entries.clone()));
    return new Rehearsal(manifest.definition(), secrets, credentials, keys, changed);
  }

  public Manifest manifest() {
    return manifest;
  }

  public AuthoritySecrets secrets(int authority) {
    var _ = manifest.definition().authority(authority);
    return secrets.get(authority - 1);
  }

  public Credential credential(int member) {
    return credentials.get(member);
  }

  public MemberKey key(int member) {
    return keys.get(member);
  }

  public byte[] roll() {
    return roll.entries.clone();
  }

  public byte[] table(int authority) {
    return tables.get(authority - 1).entries.clone();
  }

  @Override
  public byte[] rollKey(int member) {
    return roll.entry(member);
  }

  @Override
  public byte[] standbyEntry(int authority, int member) {
    return tables.get(authority - 1).entry(member);
  }

  public RollProof rollProof(int member) {
    return new RollProof(member, roll.entry(member), roll.path(member));
  }

  public StandbyProofs standbyProofs(int member, Collection<Integer> authorities) {
    return new StandbyProofs(
        member,
        authorities.stream()
            .map(
                j ->
                    new StandbyProofs.Item(
                        j, standbyEntry(j, member), tables.get(j - 1).path(member)))
            .toList());
  }

  /** Casts one ballot and returns its entry. */
  public byte[] ballot(int member, boolean[] answers) {
    return ballots(member, List.of(answers)).getFirst();
  }

  /** Casts for members in a row. */
  public List<byte[]> ballots(int firstMember, List<boolean[]> answers) {
    return ballots(firstMember, answers, Set.of());
  }

  /** Casts for members in a row, while some authorities are away. */
  public List<byte[]> ballots(int firstMember, List<boolean[]> answers, Set<Integer> absent) {
    return booth.cast(
        keys.subList(firstMember, firstMember + answers.size()),
        answers,
        new LocalBooth.Outage(absent, member -> standbyProofs(member, absent)));
  }

  /** Returns every authority's right opening for these ballots, as log entries. */
  public List<byte[]> openings(List<byte[]> ballots, long closeSize, byte[] closeRoot) {
    List<VerifiedBallot> verified =
        LocalAuthority.values(new BallotVerifier(manifest, this).verify(ballots));
    PublicSums sums = new PublicSums(manifest.parameters());
    sums.add(verified);
    List<byte[]> openings = new ArrayList<>();
    for (int j = 1; j <= secrets.size(); j++) {
      PrivateSums own = new PrivateSums(manifest, j, secrets(j));
      own.add(verified);
      openings.add(own.open(sums, closeSize, closeRoot).sign(manifest, secrets(j)));
    }
    return openings;
  }

  /** Returns the answers that a valid ballot holds, as all authorities together can. */
  public boolean[] read(byte[] ballot) {
    Map<Integer, AuthoritySecrets> all = new TreeMap<>();
    secrets.forEach(own -> all.put(all.size() + 1, own));
    VerifiedBallot verified =
        new BallotVerifier(manifest, this).verify(List.of(ballot)).getFirst().value();
    return new Coalition(manifest, all, verified).read().orElseThrow();
  }

  LocalBooth booth() {
    return booth;
  }

  private static List<AuthoritySecrets> secrets(Parameters parameters, RandomGenerator random) {
    return Stream.generate(() -> AuthoritySecrets.generate(random))
        .limit(parameters.authorities())
        .toList();
  }

  private static Manifest sign(
      Definition definition, List<AuthoritySecrets> secrets, byte[] rollRoot, List<byte[]> roots) {
    Manifest.Draft draft = new Manifest.Draft(definition, rollRoot, roots);
    return draft.seal(
        IntStream.rangeClosed(1, secrets.size())
            .mapToObj(j -> draft.sign(j, secrets.get(j - 1)))
            .toList());
  }

  private static Definition definition(
      Parameters parameters, List<AuthoritySecrets> secrets, RandomGenerator random) {
    String nowhere = "rehearsal.invalid:443";
    List<Definition.Authority> authorities = new ArrayList<>();
    for (AuthoritySecrets own : secrets) {
      String name = "Authority " + (authorities.size() + 1);
      authorities.add(
          new Definition.Authority(
              name, own.publicKeys(), bytes(random), List.of(nowhere), nowhere));
    }
    List<Definition.Replica> replicas = new ArrayList<>();
    for (int r = 1; r <= REPLICAS; r++) {
      replicas.add(
          new Definition.Replica(
              "Replica " + r,
              SigningKey.of(Scalar.random(random)).verifyingKey().encode(),
              org.quorate.tlog.SigningKey.fromSeed(bytes(random)).verifyingKey().bytes(),
              org.quorate.tlog.SigningKey.fromSeed(bytes(random)).verifyingKey().bytes(),
              bytes(random),
              List.of(new Definition.Worker(nowhere, nowhere)),
              nowhere));
    }
    List<QuestionRule> rules = parameters.layout().rules();
    return new Definition(
            "Rehearsal",
            IntStream.rangeClosed(1, rules.size()).mapToObj(q -> "Question " + q).toList(),
            parameters.threshold(),
            Math.min(rules.size(), parameters.answersPerLane()),
            parameters.members(),
            Instant.EPOCH,
            Instant.parse("2999-01-01T00:00:00Z"),
            ZoneOffset.UTC,
            Duration.ZERO,
            bytes(random),
            null,
            authorities,
            replicas)
        .withRules(rules, parameters.answersPerLane());
  }

  private static byte[] bytes(RandomGenerator random) {
    byte[] bytes = new byte[Hash.SIZE];
    random.nextBytes(bytes);
    return bytes;
  }
}
