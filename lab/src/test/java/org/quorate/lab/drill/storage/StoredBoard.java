package org.quorate.lab.drill.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.audit.Mirror;
import org.quorate.authority.AuthorityNode;
import org.quorate.base.Json;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.ReplicaAddresses;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.lab.fixture.StandInAuthorities;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.LogRule;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Item;
import org.quorate.replica.sequencer.RestoredLog;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/**
 * A board in this process whose first replicas start with a long history, as if each ballot had
 * come in a batch of its own. The log fills whole bundles.
 */
final class StoredBoard implements AutoCloseable {
  static final Duration LONGEST_WAIT = Duration.ofMinutes(15);

  /** The size of a ballot of 18 questions and 7 authorities. */
  static final int BALLOT_BYTES = 2200;

  static final int SPARE_MEMBERS = 16 * Tile.WIDTH;

  private record Running(ReplicaNode node, Network network) {}

  final LocalElection election;
  final Manifest manifest;
  long size;
  final Network client = HttpNetwork.client(2);
  final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  long logBytes;
  TreeHead head;

  private final Path folder;
  private final PortBlock ports = PortBlock.reserve();
  private final Map<Integer, Running> running = new HashMap<>();

  /**
   * @param entryBytes 0 for real ballots. Any other size gives random bytes behind a ballot's
   *     header and a roll of zeros, which replicas cannot tell from real ones once they are logged
   */
  StoredBoard(Path folder, int replicas, int filled, int bundles, int entryBytes)
      throws IOException {
    this(folder, replicas, filled, bundles, entryBytes, entryBytes == 0);
  }

  /** With a real roll, {@link #SPARE_MEMBERS} are left to vote, whatever the log holds. */
  StoredBoard(Path folder, int replicas, int filled, int bundles, int entryBytes, boolean realRoll)
      throws IOException {
    this(folder, replicas, filled, bundles, entryBytes, realRoll, 18);
  }

  /** With a roll of zeros, each question adds 256 bytes to the largest ballot. */
  StoredBoard(
      Path folder,
      int replicas,
      int filled,
      int bundles,
      int entryBytes,
      boolean realRoll,
      int questions)
      throws IOException {
    this.folder = folder;
    size = (long) bundles * Tile.WIDTH;
    List<AuthorityAddresses> authorities =
        Stream.generate(
                () -> new AuthorityAddresses(List.of(ports.nextAddress()), ports.nextAddress()))
            .limit(7)
            .toList();
    List<ReplicaAddresses> addresses =
        Stream.generate(() -> ReplicaAddresses.single(ports.nextAddress(), ports.nextAddress()))
            .limit(replicas)
            .toList();
    Path setUp = folder.resolve("set-up");
    // The fake ballots have the header and the sizes of version 2.
    LocalElection.builder(authorities, addresses)
        .version(entryBytes == 0 ? Definition.VERSION : 2)
        .members(realRoll ? (int) size + SPARE_MEMBERS : 100)
        .questions(questions)
        .create(setUp);
    if (!realRoll) {
      enlarge(LocalElection.open(setUp), (int) size);
    }
    election = LocalElection.open(setUp);
    manifest = election.folder().manifest();
    fill(filled, entryBytes == 0 ? realBallots() : (from, to) -> fakeBallots(from, to, entryBytes));
  }

  private static void enlarge(LocalElection small, int members) throws IOException {
    Path dir = small.electionDir();
    Definition was = ElectionFolder.readManifest(dir).definition();
    Definition definition =
        new Definition(
            was.title(),
            was.questions(),
            was.threshold(),
            1,
            members,
            was.opens(),
            was.closes(),
            was.zoneName(),
            was.grace(),
            was.salt(),
            was.officerKey(),
            was.authorities(),
            was.replicas(),
            was.version(),
            was.terms());
    for (int j = 0; j <= 7; j++) {
      try (var file =
          new RandomAccessFile(dir.resolve(ElectionFolder.columnName(j)).toFile(), "rw")) {
        file.setLength(32);
        file.setLength(ElectionFolder.columnBytes(definition));
      }
    }
    byte[] root = rootOfZeros(members).bytes();
    Manifest.Draft draft = new Manifest.Draft(definition, root, Collections.nCopies(7, root));
    Manifest manifest =
        draft.seal(
            IntStream.rangeClosed(1, 7)
                .mapToObj(j -> draft.sign(j, small.authorityKeys(j).secrets()))
                .toList());
    Files.write(dir.resolve("manifest"), manifest.encode());
    Files.write(dir.resolve("policy"), manifest.policy().encode());
  }

  private static Hash rootOfZeros(int count) {
    if (count == 1) {
      return Merkle.leaf(new byte[32]);
    }
    int left = Integer.highestOneBit(count - 1);
    Hash first = rootOfZeros(left);
    return Merkle.node(first, 2 * left == count ? first : rootOfZeros(count - left));
  }

  private interface Ballots {
    List<byte[]> of(int from, int to);
  }

  private Ballots realBallots() {
    var secrets = IntStream.rangeClosed(1, 7).mapToObj(j -> election.authorityKeys(j).secrets());
    LocalCaster caster = new LocalCaster(manifest, election.folder(), secrets.toList());
    return (from, to) ->
        caster.cast(
            MemberKey.derive(
                manifest.definition(),
                election.credentials().credentials(IntStream.range(from, to).toArray())),
            Collections.nCopies(to - from, new boolean[18]));
  }

  private static List<byte[]> fakeBallots(int from, int to, int bytes) {
    SplittableRandom random = new SplittableRandom(from);
    List<byte[]> ballots = new ArrayList<>();
    for (int member = from; member < to; member++) {
      byte[] entry = new byte[bytes];
      random.nextBytes(entry);
      ballots.add(ByteBuffer.wrap(entry).put((byte) 1).put((byte) 1).putInt(member).array());
    }
    return ballots;
  }

  private void fill(int filled, Ballots ballots) throws IOException {
    List<RestoredLog> logs = new ArrayList<>();
    for (int replica = 1; replica <= filled; replica++) {
      logs.add(
          new RestoredLog(
              data(replica).resolve("sequencer"),
              Merkle.leaf(manifest.encode()),
              LogRule.Limits.of(manifest.definition()),
              replica,
              0));
    }
    for (int start = 0; start < size; start += Tile.WIDTH) {
      List<byte[]> entries = new ArrayList<>(ballots.of(Math.max(1, start), start + Tile.WIDTH));
      for (byte[] entry : entries) {
        BatchHeader batch = new BatchHeader(1, 0, List.of(Item.of(entry)));
        logs.forEach(log -> log.add(batch));
      }
      if (start == 0) {
        entries.addFirst(manifest.encode());
      }
      byte[] bundle = EntryBundle.encode(entries);
      logBytes += bundle.length;
      for (int replica = 1; replica <= filled; replica++) {
        Path file = bundle(replica, start / Tile.WIDTH);
        Files.createDirectories(file.getParent());
        var _ =
            replica == 1
                ? Files.write(file, bundle)
                : Files.createLink(file, bundle(1, start / Tile.WIDTH));
      }
    }
    for (RestoredLog log : logs) {
      head = log.finish();
      log.close();
    }
  }

  Path data(int replica) {
    return folder.resolve("replica-" + replica);
  }

  Path bundle(int replica, long index) {
    return data(replica)
        .resolve("worker-1/record")
        .resolve(new Tile(Tile.ENTRIES, index, Tile.WIDTH).path());
  }

  Network network(int replica) {
    return HttpNetwork.node(election.replicaKeys(replica).tls(), 2);
  }

  /** It closes the network when it stops. */
  void start(int replica, Network network) throws IOException {
    var config =
        new ReplicaNode.Config(
            election.folder(),
            election.replicaKeys(replica),
            data(replica),
            ReplicaPart.WHOLE,
            Clock.systemUTC(),
            null,
            2,
            fatal::add);
    running.put(
        replica,
        new Running(
            ReplicaNode.start(config, new StandInAuthorities(network, manifest.definition())),
            network));
  }

  StoredBoard start(int... replicas) throws IOException, InterruptedException {
    for (int replica : replicas) {
      start(replica, network(replica));
    }
    for (int replica : replicas) {
      await(replica, "/health");
    }
    return this;
  }

  /**
   * Casts real ballots, one at a time at each of these replicas, so that they leave many blocks.
   */
  void cast(int bundles, int... replicas) throws InterruptedException {
    List<byte[]> ballots = realBallots().of((int) size, (int) size + bundles * Tile.WIDTH);
    Queue<byte[]> left = new ConcurrentLinkedQueue<>(ballots);
    try (ExecutorService voters = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int replica : replicas) {
        voters.execute(
            () -> castAll(left, new AddressBook(manifest.definition()).publicPort(replica, 0)));
      }
    }
    size += ballots.size();
    logBytes += EntryBundle.encodedBytes(ballots);
    do {
      head = manifest.policy().verify(await(1, "/checkpoint")).head();
    } while (head.size() < size);
  }

  private void castAll(Queue<byte[]> left, Endpoint worker) {
    for (byte[] ballot = left.poll(); ballot != null; ballot = left.poll()) {
      Request post = Request.post("/ballots", ballot);
      int status;
      do {
        status = client.send(worker, post, Duration.ofSeconds(30)).join().status();
      } while (status == 503);
      require(status == 200, "a ballot was refused");
    }
  }

  void stop(int replica) {
    Running stopped = running.remove(replica);
    stopped.node().close();
    stopped.network().close();
  }

  /** Asks until the answer is 200, and returns its body. */
  byte[] await(int replica, String path) throws InterruptedException {
    return await(new AddressBook(manifest.definition()).publicPort(replica, 0), path);
  }

  byte[] await(Endpoint node, String path) throws InterruptedException {
    return Eventually.sees(
            path + " at " + node.address(),
            LONGEST_WAIT,
            () -> {
              requireNoFailure();
              return client
                  .send(node, Request.get(path), Duration.ofSeconds(10))
                  .exceptionally(failure -> Response.text(503, failure.toString()))
                  .join();
            },
            answer -> answer.status() == 200)
        .body();
  }

  /** Returns once the replica serves the whole log and stores every bundle, byte for byte. */
  void rebuild(int replica, Network link) throws IOException, InterruptedException {
    start(replica, link);
    await(replica, "/health");
    require(
        head.equals(manifest.policy().verify(await(replica, "/checkpoint")).head()),
        "the heads differ");
  }

  void assertStoresAll(int replica) throws IOException {
    for (long index = 0; index < size / Tile.WIDTH; index++) {
      require(Files.mismatch(bundle(1, index), bundle(replica, index)) < 0, "a bundle differs");
    }
  }

  void mirror(Network link) throws IOException {
    try (PublicRecord record = PublicRecord.replicas(manifest.definition(), link)) {
      Path copy = Files.createTempDirectory(folder, "mirror");
      require(
          head.equals(Mirror.copy(record, copy, Optional.empty(), Progress.NONE).head()),
          "the heads differ");
    }
  }

  /** Returns once a counter that starts with nothing has verified every ballot. */
  void count(Network link) throws IOException, InterruptedException {
    var config =
        AuthorityNode.Config.of(
                election.folder(),
                election.authorityKeys(1),
                Files.createTempDirectory(folder, "counter"))
            .withThreads(2);
    try (AuthorityNode _ = AuthorityNode.start(config, link)) {
      Endpoint counter = Endpoints.counter(manifest.definition(), 1);
      Eventually.sees(
          "every ballot to be counted",
          LONGEST_WAIT,
          () -> Json.read(await(counter, "/status"), AuthorityStatus.class).ballots(),
          ballots -> ballots >= size - 1);
    }
  }

  private void requireNoFailure() {
    if (!fatal.isEmpty()) {
      throw new AssertionError("a node has stopped", fatal.getFirst());
    }
  }

  /** The benchmark runs this class without JUnit. */
  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }

  @Override
  public void close() throws IOException {
    List.copyOf(running.keySet()).forEach(this::stop);
    client.close();
    ports.close();
    requireNoFailure();
  }
}
