package org.quorate.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.HeadSigner;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/** An election whose every secret a test holds, so that it can sign any log as a record. */
final class TestElection {
  static final int AUTHORITIES = 7;
  static final int QUESTIONS = 18;

  final LocalElection election;
  final Manifest manifest;

  TestElection(Path folder, int members) throws IOException {
    this(folder, members, Definition.VERSION);
  }

  /** In any version its ballots have several lanes. */
  TestElection(Path folder, int members, int version) throws IOException {
    this(
        LocalElection.offline(AUTHORITIES, 4)
            .version(version)
            .members(members)
            .questions(QUESTIONS)
            .threshold(4)
            .answersPerLane(version < 3 ? 10 : 2)
            .create(folder));
  }

  TestElection(LocalElection election) {
    this.election = election;
    manifest = election.folder().manifest();
  }

  static boolean[] answers(int member) {
    Random random = new Random(31L * member * member + 7);
    boolean[] answers = new boolean[QUESTIONS];
    for (int q = 0; q < QUESTIONS; q++) {
      answers[q] = random.nextInt(QUESTIONS + 1) <= q;
    }
    return answers;
  }

  /** The tally of the first {@code voters} members' answers. */
  static List<Long> yes(int voters) {
    return IntStream.range(0, QUESTIONS)
        .mapToObj(q -> IntStream.range(0, voters).filter(member -> answers(member)[q]).count())
        .toList();
  }

  AuthoritySecrets secrets(int authority) {
    return election.authorityKeys(authority).secrets();
  }

  List<AuthoritySecrets> allSecrets() {
    return IntStream.rangeClosed(1, AUTHORITIES).mapToObj(this::secrets).toList();
  }

  List<MemberKey> keys(int from, int to) {
    return MemberKey.derive(
        manifest.definition(),
        IntStream.range(from, to).mapToObj(election.credentials()::credential).toList());
  }

  /**
   * New ballots of the members from {@code from} up to {@code to}, with some authorities absent.
   */
  List<byte[]> ballots(int from, int to, Integer... absent) {
    return cast(
        keys(from, to),
        IntStream.range(from, to).mapToObj(TestElection::answers).toList(),
        Set.of(absent));
  }

  byte[] ballot(int member, boolean[] answers, Set<Integer> absent) {
    return cast(keys(member, member + 1), List.of(answers), absent).getFirst();
  }

  private List<byte[]> cast(List<MemberKey> keys, List<boolean[]> answers, Set<Integer> absent) {
    return new LocalCaster(manifest, election.folder(), allSecrets()).cast(keys, answers, absent);
  }

  /** The manifest and the ballots. */
  List<byte[]> openLog(List<byte[]> ballots) {
    List<byte[]> log = new ArrayList<>(List.of(manifest.encode()));
    log.addAll(ballots);
    return log;
  }

  byte[] close() {
    return election.officersClose();
  }

  /** Each authority's opening of the valid ballots, for a log that ends with its close entry. */
  List<Opening> openings(List<byte[]> closedLog) {
    List<VerifiedBallot> valid =
        BallotScheme.of(manifest)
            .verifier(election.folder())
            .verify(closedLog.subList(1, closedLog.size() - 1))
            .stream()
            .filter(Result::ok)
            .map(Result::value)
            .toList();
    PublicSums sums = TallyScheme.of(manifest).publicSums();
    sums.add(valid);
    byte[] root = tree(closedLog).root(closedLog.size()).bytes();
    List<Opening> openings = new ArrayList<>();
    for (int j = 1; j <= AUTHORITIES; j++) {
      PrivateSums own = TallyScheme.of(manifest).privateSums(j, secrets(j));
      own.add(valid);
      openings.addAll(own.open(sums, closedLog.size(), root));
    }
    return openings;
  }

  byte[] sign(Opening opening) {
    return opening.sign(manifest, secrets(opening.authority()));
  }

  /** A whole log: the manifest, the ballots, the close entry and all seven openings. */
  List<byte[]> wholeLog(List<byte[]> ballots) {
    List<byte[]> log = openLog(ballots);
    log.add(close());
    openings(log).forEach(opening -> log.add(sign(opening)));
    return log;
  }

  static MerkleTree tree(List<byte[]> log) {
    MerkleTree tree = MerkleTree.inMemory();
    log.forEach(entry -> tree.append(Merkle.leaf(entry)));
    return tree;
  }

  SignedHead signHead(Manifest under, TreeHead head, int... replicas) {
    return under
        .policy()
        .assemble(
            head,
            Arrays.stream(replicas)
                .mapToObj(
                    r -> {
                      ReplicaKeyring keys = election.replicaKeys(r);
                      return new HeadSigner(under.policy(), r, keys.log(), keys.cosigner())
                          .sign(head, 1_800_000_000);
                    })
                .toList());
  }

  /** Writes the log as a record that replicas 1 to 3 have certified. */
  Path write(Path folder, List<byte[]> log) throws IOException {
    return write(folder, manifest, log, 1, 2, 3);
  }

  Path write(Path folder, Manifest under, List<byte[]> log, int... signers) throws IOException {
    for (long index = 0; index < Tile.count(Tile.ENTRIES, log.size()); index++) {
      Tile tile = Tile.at(Tile.ENTRIES, index, log.size());
      put(
          folder.resolve(tile.path()),
          EntryBundle.encode(log.subList((int) tile.start(), (int) tile.end())));
    }
    return writeAllButBundles(folder, under, tree(log), signers);
  }

  Path writeAllButBundles(Path folder, Manifest under, MerkleTree tree, int... signers)
      throws IOException {
    for (String name : election.folder().fileNames()) {
      put(folder.resolve(name), Files.readAllBytes(election.folder().file(name)));
    }
    put(folder.resolve("manifest"), under.encode());
    put(folder.resolve("policy"), under.policy().encode());
    for (int level = 0; level < Tile.levels(tree.size()); level++) {
      for (long index = 0; index < Tile.count(level, tree.size()); index++) {
        Tile tile = Tile.at(level, index, tree.size());
        put(folder.resolve(tile.path()), tree.tile(tile));
      }
    }
    put(folder.resolve("checkpoint"), signHead(under, tree.head(tree.size()), signers).note());
    return folder;
  }

  static void put(Path file, byte[] bytes) throws IOException {
    Files.createDirectories(file.getParent());
    Files.write(file, bytes);
  }

  /** A copy with the lowest bit of one byte changed. A negative offset counts from the end. */
  static byte[] flipped(byte[] bytes, int offset) {
    byte[] changed = bytes.clone();
    changed[Math.floorMod(offset, bytes.length)] ^= 1;
    return changed;
  }

  static void flip(Path file, int offset) throws IOException {
    Files.write(file, flipped(Files.readAllBytes(file), offset));
  }
}
