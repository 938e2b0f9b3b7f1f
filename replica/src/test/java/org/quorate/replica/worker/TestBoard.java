package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.WorkerAddresses;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.lab.fixture.StandInAuthorities;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.replica.sequencer.Sequencer;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.Tile;

/** Four replicas on real sockets, with each worker and sequencer a node of its own. */
public final class TestBoard implements AutoCloseable {
  static final int REPLICAS = 4;
  static final int MEMBERS = 400;
  static final int SEQUENCER = 0;
  public static final Duration PATIENCE = Duration.ofSeconds(90);

  private record Running(ReplicaNode node, Network network) {}

  public final LocalElection election;
  public final Manifest manifest;
  public final HttpNetwork client = HttpNetwork.client(1);
  final List<Throwable> fatal = new CopyOnWriteArrayList<>();

  /** Replicas that no other replica can reach, and that can reach none. */
  final Set<Integer> cutOff = ConcurrentHashMap.newKeySet();

  /** Ports that no other replica can reach. */
  final Set<String> walledOff = ConcurrentHashMap.newKeySet();

  /** Replicas whose processes cannot call their own addresses, as behind some routers. */
  public final Set<Integer> noLoopBack = ConcurrentHashMap.newKeySet();

  /** The data folders of processes whose calls to other replicas fail. */
  final Set<Path> cannotDialOut = ConcurrentHashMap.newKeySet();

  /** Requests between processes that fail. */
  public volatile Predicate<Request> lost = _ -> false;

  /** Goes round the sockets of each process that starts from now on. */
  UnaryOperator<Network> wrapper = wire -> wire;

  /** Whether authorities 4 to 7 seem to have saved no head, to processes that start from now on. */
  boolean hasStandIns = true;

  final AtomicLong entriesSpread = new AtomicLong();

  private final PortBlock ports = PortBlock.reserve();
  private final Path folder;
  private final int workers;
  private final LocalCaster caster;
  private final Set<Path> everStarted = new HashSet<>();
  private final Map<Path, Running> running = new HashMap<>();
  private volatile AddressBook book;

  public TestBoard(Path folder, int workers) throws IOException {
    this(folder, workers, builder -> builder);
  }

  public TestBoard(Path folder, int workers, UnaryOperator<LocalElection.Builder> settings)
      throws IOException {
    this.folder = folder;
    this.workers = workers;
    List<AuthorityAddresses> authorities =
        Stream.generate(() -> AuthorityAddresses.single(ports.nextAddress())).limit(7).toList();
    List<ReplicaAddresses> replicas =
        Stream.generate(
                () ->
                    new ReplicaAddresses(
                        Stream.generate(
                                () -> new WorkerAddresses(ports.nextAddress(), ports.nextAddress()))
                            .limit(workers)
                            .toList(),
                        ports.nextAddress()))
            .limit(REPLICAS)
            .toList();
    election =
        settings
            .apply(LocalElection.builder(authorities, replicas).questions(3))
            .members(MEMBERS)
            .threshold(4)
            .ownReplicas()
            .create(folder.resolve("set-up"));
    manifest = election.folder().manifest();
    book = new AddressBook(manifest.definition());
    List<AuthoritySecrets> secrets = new ArrayList<>();
    for (int j = 1; j <= 7; j++) {
      secrets.add(election.authorityKeys(j).secrets());
    }
    caster = new LocalCaster(manifest, election.folder(), secrets);
  }

  public TestBoard startAll() throws IOException {
    for (int replica = 1; replica <= REPLICAS; replica++) {
      start(replica, Clock.systemUTC());
    }
    awaitReady();
    return this;
  }

  /** Gives each replica one more worker by a notice, and starts them all. */
  TestBoard startAllWithAddedWorkers() throws IOException {
    for (int replica = 1; replica <= REPLICAS; replica++) {
      book =
          book.with(
              Notice.sign(
                  manifest,
                  new Notice.Party(false, replica),
                  List.of(new Notice.AddWorker(ports.nextAddress(), ports.nextAddress())),
                  election.replicaKeys(replica).signing()));
    }
    Files.write(election.electionDir().resolve(Directory.FILE), book.encode());
    startAll();
    for (int replica = 1; replica <= REPLICAS; replica++) {
      start(replica, workers + 1, Clock.systemUTC());
      assertEquals(200, ask(replica, workers + 1, Request.get("/health")).status());
    }
    return this;
  }

  /** Before the start, moves a replica's sequencer by a notice. Returns its new address. */
  String moveSequencer(int replica) throws IOException {
    String to = ports.nextAddress();
    book =
        book.with(
            Notice.sign(
                manifest,
                new Notice.Party(false, replica),
                List.of(new Notice.Move(manifest.definition().replica(replica).sequencer(), to)),
                election.replicaKeys(replica).signing()));
    Files.write(election.electionDir().resolve(Directory.FILE), book.encode());
    return to;
  }

  /** Sends a batch to a replica's first worker, with the key of the batch's origin. */
  Response spread(String route, Batch batch, int replica) {
    try (Network origin =
        HttpNetwork.node(election.replicaKeys(batch.header().origin()).tls(), 1)) {
      return spread(origin, route, batch, replica);
    }
  }

  Response spread(Network origin, String route, Batch batch, int replica) {
    Request request = Request.post(route, batch.encodeForVerifier());
    return origin.send(book.peerPorts(replica).getFirst(), request, PATIENCE).join();
  }

  /** Checks that a worker serves each of these entries at its position. */
  void assertServes(int replica, int worker, List<byte[]> entries, List<Long> positions) {
    long size = Collections.max(positions) + 1;
    List<byte[]> log = new ArrayList<>();
    for (long from = 0; from < size; from += Tile.WIDTH) {
      long to = Math.min(size, from + Tile.WIDTH);
      Request read = Request.get("/entries/" + from + "/" + to);
      eventually(
          "replica %d serves %s".formatted(replica, read.path()),
          () -> send(replica, worker, read).join().status() == 200);
      log.addAll(EntryBundle.decode(ask(replica, worker, read).body(), (int) (to - from)));
    }
    for (int i = 0; i < entries.size(); i++) {
      assertArrayEquals(entries.get(i), log.get(positions.get(i).intValue()));
    }
  }

  public void awaitReady() {
    for (int replica = 1; replica <= REPLICAS; replica++) {
      for (int worker = 1; worker <= workers; worker++) {
        assertEquals(200, ask(replica, worker, Request.get("/health")).status());
      }
    }
  }

  public void start(int replica, Clock clock) throws IOException {
    for (int part = SEQUENCER; part <= workers; part++) {
      start(replica, part, clock);
    }
  }

  void start(int replica, int part, Clock clock) throws IOException {
    var keys = election.replicaKeys(replica);

    WatchedNetwork network =
        new WatchedNetwork(
            wrapper.apply(HttpNetwork.node(keys.tls(), 1)),
            to ->
                isCut(replica, to)
                    || (cannotDialOut.contains(data(replica, part))
                        && !to.pin().equals(keys.tls().pin()))
                    || (noLoopBack.contains(replica) && isAt(replica, part, to)),
            entriesSpread);
    network.lost = request -> lost.test(request);
    var config =
        new ReplicaNode.Config(
            election.folder(),
            keys,
            data(replica, part),
            part == SEQUENCER ? ReplicaPart.SEQUENCER : ReplicaPart.worker(part),
            clock,
            null,
            2,
            fatal::add);
    boolean first = everStarted.add(data(replica, part));
    ReplicaNode node =
        ReplicaNode.start(
            config, hasStandIns ? new StandInAuthorities(network, manifest.definition()) : network);
    running.put(data(replica, part), new Running(node, network));
    if (first && part == SEQUENCER) {
      node.beginLog();
    }
  }

  /** As if every authority had lost all that it knew, and the operators had restored no copy. */
  void beginSecondLog(int replica) {
    running.get(data(replica, SEQUENCER)).node().beginLog();
  }

  /** No authority runs beside this board, so all are named, with any replicas given. */
  HeadSurvey survey(int... withoutReplicas) {
    List<String> without =
        Stream.concat(
                IntStream.rangeClosed(1, 7).mapToObj(j -> "authority-" + j),
                IntStream.of(withoutReplicas).mapToObj(r -> "replica-" + r))
            .toList();
    return new HeadSurvey(manifest, client, without, PATIENCE);
  }

  boolean isJoining(int replica) throws IOException {
    try (Network own = HttpNetwork.node(election.replicaKeys(replica).tls(), 1)) {
      Definition.Replica node = manifest.definition().replica(replica);
      Request status = Request.get(new SequencerPaths(manifest).of(PeerProtocol.STATUS));
      Response reply =
          Futures.awaitIo(
              own.send(new Endpoint(node.sequencer(), Pin.of(node.pin())), status, PATIENCE),
              PATIENCE);
      return Json.read(reply.body(), Sequencer.Status.class).joining();
    }
  }

  private boolean isAt(int replica, int part, Endpoint to) {
    var own = manifest.definition().replica(replica);
    return part == SEQUENCER
        ? to.address().equals(own.sequencer())
        : List.of(own.workers().get(part - 1).address(), own.workers().get(part - 1).peerAddress())
            .contains(to.address());
  }

  private boolean isCut(int from, Endpoint to) {
    if (walledOff.contains(to.address())) {
      return !to.pin().equals(Pin.of(manifest.definition().replica(from).pin()));
    }
    return cutOff.stream()
        .anyMatch(
            r -> (r == from) != to.pin().equals(Pin.of(manifest.definition().replica(r).pin())));
  }

  Path data(int replica, int part) {
    return folder.resolve(replica + "-" + part);
  }

  public void stop(int replica) {
    IntStream.rangeClosed(SEQUENCER, book.workers(replica).size())
        .forEach(part -> stop(replica, part));
  }

  public void stop(int replica, int part) {
    Running stopped = running.remove(data(replica, part));
    if (stopped != null) {
      stopped.node().close();
      stopped.network().close();
    }
  }

  void wipe(int replica) throws IOException {
    for (int part = SEQUENCER; part <= workers; part++) {
      try (Stream<Path> files = Files.walk(data(replica, part))) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  List<MemberKey> keys(int from, int to) throws IOException {
    var seed = election.credentials();
    return MemberKey.derive(
        manifest.definition(), IntStream.range(from, to).mapToObj(seed::credential).toList());
  }

  public List<byte[]> ballots(int from, int to) throws IOException {
    return ballots(from, to, new boolean[] {true, false, true});
  }

  List<byte[]> ballots(int from, int to, boolean[] answers) throws IOException {
    return caster.cast(keys(from, to), Collections.nCopies(to - from, answers));
  }

  public byte[] ballot(int member) throws IOException {
    return ballots(member, member + 1).getFirst();
  }

  public CompletableFuture<Response> send(int replica, int worker, Request request) {
    return send(client, replica, worker, request);
  }

  private CompletableFuture<Response> send(Network from, int replica, int worker, Request request) {
    return from.send(
        book.publicPorts(replica).get(worker - 1),
        request.allowingAnswerOf(Request.LONGEST_ANSWER),
        PATIENCE);
  }

  /** The first answer that is not "try again". */
  CompletableFuture<Response> insist(int replica, int worker, Request request) {
    return insist(client, replica, worker, request);
  }

  public CompletableFuture<Response> insist(
      Network from, int replica, int worker, Request request) {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    Thread.startVirtualThread(
        () -> {
          while (!answer.isDone()) {
            Response response =
                send(from, replica, worker, request)
                    .exceptionally(_ -> Response.busy(Duration.ZERO))
                    .join();
            if (response.status() != 503) {
              answer.complete(response);
            }
            LockSupport.parkNanos(50_000_000);
          }
        });
    return answer.orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS);
  }

  public Response ask(int replica, int worker, Request request) {
    return insist(replica, worker, request).join();
  }

  /** Casts them at once through these replicas, and returns each one's verified position. */
  public List<Long> cast(List<byte[]> ballots, int worker, int... replicas) {
    var answers =
        IntStream.range(0, ballots.size())
            .mapToObj(
                i ->
                    insist(
                        replicas[i % replicas.length],
                        worker,
                        Request.post("/ballots", ballots.get(i))))
            .toList();
    return IntStream.range(0, ballots.size())
        .mapToObj(i -> position(answers.get(i).join(), ballots.get(i)))
        .toList();
  }

  long position(Response response, byte[] entry) {
    assertEquals(200, response.status(), response::text);
    return Receipt.verify(response.body(), entry, manifest.policy()).index();
  }

  public static void eventually(String what, BooleanSupplier condition) {
    Eventually.holds(what, PATIENCE, condition::getAsBoolean);
  }

  @Override
  public void close() throws IOException {
    IntStream.rangeClosed(1, REPLICAS).forEach(this::stop);
    client.close();
    ports.close();
    assertEquals(List.of(), fatal);
  }
}
