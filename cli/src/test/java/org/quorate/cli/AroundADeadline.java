package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.AuthorityNode;
import org.quorate.base.Futures;
import org.quorate.base.RepeatedTask;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.boardclient.closing.Willingness;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;
import org.quorate.operations.closing.LaterClose;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/** Seven authorities, of which four run and three may lie, and four replicas, on set clocks. */
@Timeout(240)
abstract class AroundADeadline {
  static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final List<Integer> LIARS = List.of(5, 6, 7);

  @TempDir Path dir;
  private final PortBlock ports = PortBlock.reserve();
  final Network client = HttpNetwork.client(1);
  private final Map<String, List<AutoCloseable>> running = new HashMap<>();
  private final List<ExtensionSignature> liarsShow = new CopyOnWriteArrayList<>();
  volatile Duration ahead = Duration.ZERO;
  final Clock clock = ((InstantSource) () -> Instant.now().plus(ahead)).withZone(ZoneOffset.UTC);

  /** For each counter whose clock is not the board's. */
  final Map<Integer, Duration> aheadAt = new ConcurrentHashMap<>();

  /** Told of each request of an honest authority. */
  volatile BiConsumer<Integer, Request> sending = (_, _) -> {};

  /** Whether an honest authority cannot call a node. */
  volatile BiPredicate<Integer, Endpoint> isCut = (_, _) -> false;

  LocalElection election;
  Manifest manifest;
  List<Instant> times;

  private final List<String> told = new ArrayList<>();
  private Instant promised = Instant.MIN;
  private boolean saidClosed;

  AroundADeadline() throws IOException {}

  void start() throws Exception {
    start(4);
    startLiars();
  }

  void start(int threshold) throws Exception {
    Instant opens = Instant.now().truncatedTo(ChronoUnit.SECONDS).plus(Duration.ofHours(1));
    times = IntStream.of(1, 5, 6).mapToObj(hours -> opens.plus(Duration.ofHours(hours))).toList();
    election =
        LocalElection.at(ports, 7, 4)
            .members(2)
            .questions(1)
            .threshold(threshold)
            .opens(opens)
            .closes(times.getFirst())
            .create(dir.resolve("made"));
    manifest = election.folder().manifest();
    for (int j = 1; j <= 7; j++) {
      election.folder().copyTo(dir.resolve("election-" + j));
    }
    for (int j = 1; j <= 4; j++) {
      toggleCounter(j);
    }
    toggleBoard();
    new BoardQuery(manifest, client).highestHead(PATIENCE);
    ahead = Duration.ofMinutes(90);
  }

  @AfterEach
  void stopAll() throws Exception {
    for (String name : List.copyOf(running.keySet())) {
      stop(name);
    }
    client.close();
    ports.close();
  }

  private boolean stop(String name) throws Exception {
    List<AutoCloseable> parts = running.remove(name);
    for (AutoCloseable part : parts == null ? List.<AutoCloseable>of() : parts) {
      part.close();
    }
    return parts != null;
  }

  void toggleCounter(int j) throws Exception {
    if (!stop("a" + j)) {
      Network own =
          new ForwardingNetwork(HttpNetwork.node(election.authorityKeys(j).tls(), 1)) {
            @Override
            public CompletableFuture<Response> send(Endpoint to, Request request, Duration limit) {
              if (isCut.test(j, to)) {
                return CompletableFuture.failedFuture(new Unreachable("the link is cut", false));
              }
              sending.accept(j, request);
              return super.send(to, request, limit);
            }
          };
      InstantSource its = () -> Instant.now().plus(aheadAt.getOrDefault(j, ahead));
      var config =
          AuthorityNode.Config.of(
                  ElectionFolder.open(dir.resolve("election-" + j)),
                  election.authorityKeys(j),
                  dir.resolve("a" + j))
              .withClock(its.withZone(ZoneOffset.UTC))
              .withKeyFile(election.authorityKeyFile(j))
              .withThreads(1)
              .withPatience(Duration.ofSeconds(1));
      running.put("a" + j, List.of(AuthorityNode.start(config, own), own));
    }
  }

  void toggleBoard() throws Exception {
    for (int r = 1; r <= 4; r++) {
      if (!stop("r" + r)) {
        var keys = election.replicaKeys(r);
        Network own = HttpNetwork.node(keys.tls(), 1);
        var config =
            new ReplicaNode.Config(
                election.folder(), keys, dir.resolve("r" + r), ReplicaPart.WHOLE, clock, null);
        ReplicaNode node = ReplicaNode.start(config, own);
        running.put("r" + r, List.of(node, own));
        // It may have been stopped before its first block.
        node.beginLog();
      }
    }
  }

  private void startLiars() {
    TreeHead first = new TreeHead(1, Merkle.leaf(manifest.encode()));
    List<Request> closes = new ArrayList<>();
    List<Willingness> willing = new ArrayList<>();
    AddressBook book = new AddressBook(manifest.definition());
    for (int j : LIARS) {
      var keys = election.authorityKeys(j);
      Network own = HttpNetwork.node(keys.tls(), 1);
      own.listen(
          new ListenOptions(
              manifest.definition().authority(j).counter(), keys.tls(), 4096, null, null),
          request ->
              (request.method().equals("POST") || request.path().equals(SignatureList.PATH)
                      ? SignatureList.encode(liarsShow)
                      : Response.text(404, ""))
                  .now());
      running.put("a" + j, List.of(own));
      for (Instant time : times) {
        byte[] close = CloseSignature.sign(manifest, j, keys.secrets(), time, first).encode();
        closes.add(Request.post("/close/signatures", close));
        willing.add(new Willingness(manifest.definition(), j, () -> book, own, time));
      }
    }
    AtomicInteger turn = new AtomicInteger();
    var closing =
        new RepeatedTask(
            "liars",
            Duration.ofMillis(300),
            () -> {
              tell(workers(), closes);
              // A worker keeps an authority's word on one deadline at a time.
              Instant current = times.get(turn.getAndIncrement() % times.size());
              willing.stream()
                  .filter(one -> one.deadline().equals(current))
                  .forEach(Willingness::tell);
            },
            Throwable::printStackTrace);
    running.put("liars", List.of(closing));
  }

  List<Endpoint> workers() {
    AddressBook book = new AddressBook(manifest.definition());
    return IntStream.rangeClosed(1, 4).mapToObj(r -> book.publicPort(r, 0)).toList();
  }

  void tell(List<Endpoint> nodes, List<Request> posts) throws IOException {
    for (Request post : posts) {
      Futures.awaitAll(
          nodes.stream().map(to -> client.send(to, post, PATIENCE)).toList(), PATIENCE);
    }
  }

  /** They take back what they showed, and sign ever later times, each its own. */
  void flood() throws IOException {
    liarsShow.clear();
    List<Endpoint> all = new ArrayList<>(workers());
    IntStream.rangeClosed(1, 4).forEach(j -> all.add(Endpoints.counter(manifest.definition(), j)));
    for (int j : LIARS) {
      tell(
          all,
          IntStream.rangeClosed(1, 9)
              .mapToObj(days -> election.extension(j, times.getLast().plus(Duration.ofDays(days))))
              .map(signature -> Request.post(SignatureList.PATH, signature.encode()))
              .toList());
    }
  }

  void liarsSign(Instant time) {
    LIARS.forEach(j -> liarsShow.add(election.extension(j, time)));
  }

  void passTheGrace() {
    ahead = Duration.ofHours(3);
  }

  LaterClose command(int j) throws IOException {
    return command(j, election.authorityKeyFile(j), clock);
  }

  /** It runs with this copy of the keys, by this clock. */
  LaterClose command(int j, Path keyFile, Clock its) throws IOException {
    var keys = election.authorityKeys(j);
    Network own = HttpNetwork.node(keys.tls(), 1);
    running.computeIfAbsent("commands", _ -> new ArrayList<>()).add(own);
    return new LaterClose(dir.resolve("election-" + j), keyFile, keys, own, its, PATIENCE);
  }

  String extend(int j, Instant time) throws Exception {
    LaterClose command = command(j);
    String said;
    try {
      said =
          command.check(time) ? String.join(" ", command.sign(time, _ -> {})) : "in effect already";
    } catch (IllegalArgumentException | IllegalStateException e) {
      said = String.valueOf(e.getMessage());
    }
    told.add(j + " on " + time + ": " + said);
    if (said.matches(
        "(?s).*(in effect|as soon as the board is running|later deadline still|moved later).*")) {
      promised = time.isAfter(promised) ? time : promised;
    } else if (said.contains("has closed")) {
      saidClosed = true;
    } else {
      assertTrue(said.matches("(?s).*(before|unless) the close is logged.*"), said);
    }
    return said;
  }

  Instant finalDeadline() throws Exception {
    BoardQuery board = new BoardQuery(manifest, client);
    var closed =
        Eventually.sees("the close", () -> board.closed(PATIENCE), seen -> seen.isPresent());
    return ((Close.Scheduled) closed.orElseThrow().entry()).deadline();
  }

  /** Every node returns, and time goes on until the log closes. */
  Instant finish() throws Exception {
    passTheGrace();
    if (!running.containsKey("r1")) {
      toggleBoard();
    }
    for (int j = 1; j <= 4; j++) {
      if (!running.containsKey("a" + j)) {
        toggleCounter(j);
      }
    }
    // A close of the first deadline gets its chance before the later ones pass.
    new BoardQuery(manifest, client).highestHead(PATIENCE);
    ahead = Duration.ofHours(10);
    Instant last = finalDeadline();
    assertFalse(last.isBefore(promised), () -> "it closed at " + last + " after " + told);
    // No command runs past the first deadline's grace and into a later one's.
    assertTrue(
        !saidClosed || last.equals(times.getFirst()),
        () -> "it closed at " + last + " after " + told);
    return last;
  }
}
