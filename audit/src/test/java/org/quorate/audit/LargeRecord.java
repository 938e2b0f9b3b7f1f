package org.quorate.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.Parallel;
import org.quorate.election.Progress;
import org.quorate.election.ReplicaAddresses;
import org.quorate.group.Group;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Result;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.protocol.scheme.TallyScheme;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Tile;

/**
 * Makes a record for timing the audit or a counter without running a cluster. {@code main FOLDER
 * MEMBERS BALLOTS FIRST_PORT} writes {@code FOLDER/record}, which ends with the officer's close and
 * the openings of authorities 4, 3, 2 and 1, and the keys in {@code FOLDER/secrets}. Authority 1
 * has four servers and a counter of its own.
 */
public final class LargeRecord {
  private static final int OPENERS = 4;

  private final Path record;
  private final TestElection test;
  private final PublicSums sums;
  private final List<PrivateSums> secretSums;

  private LargeRecord(Path record, TestElection test) {
    this.record = record;
    this.test = test;
    TallyScheme scheme = TallyScheme.of(test.manifest);
    sums = scheme.publicSums();
    secretSums =
        IntStream.rangeClosed(1, OPENERS)
            .mapToObj(j -> scheme.privateSums(j, test.secrets(j)))
            .toList();
  }

  public static void main(String[] args) throws IOException {
    Group.warmUp();
    Iterator<String> free =
        Stream.iterate(Integer.parseInt(args[3]), port -> port + 1)
            .map(port -> "127.0.0.1:" + port)
            .iterator();
    List<AuthorityAddresses> authorities = new ArrayList<>();
    authorities.add(
        new AuthorityAddresses(Stream.generate(free::next).limit(4).toList(), free.next()));
    while (authorities.size() < TestElection.AUTHORITIES) {
      authorities.add(AuthorityAddresses.single(free.next()));
    }
    List<ReplicaAddresses> replicas =
        Stream.generate(() -> ReplicaAddresses.single(free.next(), free.next())).limit(10).toList();
    LocalElection election =
        LocalElection.builder(authorities, replicas)
            .members(Integer.parseInt(args[1]))
            .answersPerLane(2)
            .ownReplicas()
            .progress(Progress.to(System.err))
            .create(Path.of(args[0], "secrets"));
    new LargeRecord(Path.of(args[0], "record"), new TestElection(election))
        .write(Integer.parseInt(args[2]) + 1);
  }

  private void write(int size) throws IOException {
    int inFullBundles = size / Tile.WIDTH * Tile.WIDTH;
    Hash[] leaves = new Hash[inFullBundles];
    try (Progress.Task task = Progress.to(System.err).start("Casting", inFullBundles)) {
      Parallel.forEachChunk(
          inFullBundles,
          Tile.WIDTH,
          (from, to) -> {
            List<byte[]> entries = cast(from, to);
            put(from, entries);
            for (int i = from; i < to; i++) {
              leaves[i] = Merkle.leaf(entries.get(i - from));
            }
            task.advance(to - from);
          });
    }
    MerkleTree tree = MerkleTree.inMemory();
    List.of(leaves).forEach(tree::append);
    List<byte[]> rest = new ArrayList<>(cast(inFullBundles, size));
    rest.add(test.close());
    rest.forEach(entry -> tree.append(Merkle.leaf(entry)));
    long closeSize = tree.size();
    for (PrivateSums own : secretSums.reversed()) {
      for (Opening opening : own.open(sums, closeSize, tree.root(closeSize).bytes())) {
        rest.add(test.sign(opening));
        tree.append(Merkle.leaf(rest.getLast()));
      }
    }
    for (int at = 0; at < rest.size(); at += Tile.WIDTH) {
      put(inFullBundles + at, rest.subList(at, Math.min(rest.size(), at + Tile.WIDTH)));
    }
    int[] quorum = IntStream.rangeClosed(1, test.manifest.policy().quorum()).toArray();
    test.writeAllButBundles(record, test.manifest, tree, quorum);
  }

  /** The entries at these positions, whose ballots it adds to the sums. */
  private List<byte[]> cast(int from, int to) {
    List<byte[]> ballots = test.ballots(Math.max(from - 1, 0), to - 1);
    List<VerifiedBallot> read =
        BallotScheme.of(test.manifest)
            .verifier(test.election.folder())
            .readVerified(ballots)
            .stream()
            .map(Result::value)
            .toList();
    TallyScheme scheme = TallyScheme.of(test.manifest);
    PublicSums added = scheme.publicSums();
    added.add(read);
    synchronized (this) {
      sums.merge(added);
    }
    for (int j = 1; j <= OPENERS; j++) {
      PrivateSums own = scheme.privateSums(j, test.secrets(j));
      own.add(read);
      synchronized (this) {
        secretSums.get(j - 1).merge(own);
      }
    }
    return from == 0 ? test.openLog(ballots) : ballots;
  }

  private void put(int from, List<byte[]> bundle) throws IOException {
    Tile tile = Tile.at(Tile.ENTRIES, from / Tile.WIDTH, (long) from + bundle.size());
    TestElection.put(record.resolve(tile.path()), EntryBundle.encode(bundle));
  }
}
