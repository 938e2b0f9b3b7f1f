package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.cli.SmallElection.assertHolds;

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
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.authority.AuthorityNode;
import org.quorate.base.Futures;
import org.quorate.base.RepeatedTask;
import org.quorate.base.testing.KnownBug;
import org.quorate.client.addresses.AddressBook;
import org.quorate.client.addresses.Endpoints;
import org.quorate.client.orders.SignatureList;
import org.quorate.client.reading.BoardQuery;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaAddresses;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.organiser.operators.LaterClose;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.replica.worker.LateStart;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/**
 * Four honest authorities extend and withdraw around a deadline, while nodes go down and return.
 * Three liars say yes to everything, and sign every close at once. Whatever a command said must be
 * true of the final log, and there must be one.
 */
@Timeout(240)
class ExtendingTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final List<Integer> LIARS = List.of(5, 6, 7);

  @TempDir Path dir;
  private final PortBlock ports = PortBlock.reserve();
  private final Network client = HttpNetwork.client(1);
  private final Map<String, List<AutoCloseable>> running = new HashMap<>();
  private final List<ExtensionSignature> liarsShow = new CopyOnWriteArrayList<>();
  private volatile Duration ahead = Duration.ZERO;
  private final Clock clock =
      ((InstantSource) () -> Instant.now().plus(ahead)).withZone(ZoneOffset.UTC);
  private LocalElection election;
  private Manifest manifest;
  private List<Instant> times;

  private final List<String> told = new ArrayList<>();
  private Instant promised = Instant.MIN;
  private boolean saidClosed;

  ExtendingTest() throws IOException {}

  private void start() throws Exception {
    start(4);
    startLiars();
  }

  private void start(int threshold) throws Exception {
    Instant opens = Instant.now().truncatedTo(ChronoUnit.SECONDS).plus(Duration.ofHours(1));
    times = IntStream.of(1, 5, 6).mapToObj(hours -> opens.plus(Duration.ofHours(hours))).toList();
    election =
        LocalElection.builder(
                Stream.generate(ports::nextAddress)
                    .limit(7)
                    .map(AuthorityAddresses::single)
                    .toList(),
                Stream.generate(
                        () -> ReplicaAddresses.single(ports.nextAddress(), ports.nextAddress()))
                    .limit(4)
                    .toList())
            .members(2)
            .questions(1)
            .threshold(threshold)
            .opens(opens)
            .closes(times.getFirst())
            .create(dir.resolve("made"));
    manifest = election.folder().manifest();
    for (int j = 1; j <= 4; j++) {
      election.folder().copyTo(dir.resolve("election-" + j));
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

  private void toggleCounter(int j) throws Exception {
    if (!stop("a" + j)) {
      Network own = HttpNetwork.node(election.authorityKeys(j).tls(), 1);
      var config =
          AuthorityNode.Config.of(
                  ElectionFolder.open(dir.resolve("election-" + j)),
                  election.authorityKeys(j),
                  dir.resolve("a" + j))
              .withClock(clock)
              .withThreads(1)
              .withPatience(Duration.ofSeconds(1));
      running.put("a" + j, List.of(AuthorityNode.start(config, own), own));
    }
  }

  private void toggleBoard() throws Exception {
    for (int r = 1; r <= 4; r++) {
      if (!stop("r" + r)) {
        var keys = election.replicaKeys(r);
        Network own = HttpNetwork.node(keys.tls(), 1);
        var config =
            new ReplicaNode.Config(
                election.folder(), keys, dir.resolve("r" + r), ReplicaPart.WHOLE, clock, null);
        running.put("r" + r, List.of(ReplicaNode.start(config, own), own));
        // It may have been stopped before its first block.
        new LateStart(manifest, r, own).grant();
      }
    }
  }

  private void startLiars() {
    TreeHead first = new TreeHead(1, Merkle.leaf(manifest.encode()));
    List<Request> closes = new ArrayList<>();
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
      }
    }
    var closing =
        new RepeatedTask(
            "liars",
            Duration.ofMillis(300),
            () -> tell(workers(), closes),
            Throwable::printStackTrace);
    running.put("liars", List.of(closing));
  }

  private List<Endpoint> workers() {
    AddressBook book = new AddressBook(manifest.definition());
    return IntStream.rangeClosed(1, 4).mapToObj(r -> book.publicPort(r, 0)).toList();
  }

  private void tell(List<Endpoint> nodes, List<Request> posts) throws IOException {
    for (Request post : posts) {
      Futures.awaitAll(
          nodes.stream().map(to -> client.send(to, post, PATIENCE)).toList(), PATIENCE);
    }
  }

  /** They take back what they showed, and sign ever later times, each its own. */
  private void flood() throws IOException {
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

  private void liarsSign(Instant time) {
    LIARS.forEach(j -> liarsShow.add(election.extension(j, time)));
  }

  private void passTheGrace() {
    ahead = Duration.ofHours(3);
  }

  private LaterClose command(int j) throws IOException {
    return new LaterClose(
        dir.resolve("election-" + j), election.authorityKeys(j), client, clock, PATIENCE);
  }

  private String extend(int j, Instant time) throws Exception {
    LaterClose command = command(j);
    String said;
    try {
      said = command.check(time) ? String.join(" ", command.sign(time)) : "in effect already";
    } catch (IllegalArgumentException | IllegalStateException e) {
      said = String.valueOf(e.getMessage());
    }
    told.add(j + " on " + time + ": " + said);
    if (said.matches(
        ".*(in effect|as soon as the board is running|later deadline still|moved later).*")) {
      promised = time.isAfter(promised) ? time : promised;
    } else if (said.contains("has closed")) {
      saidClosed = true;
    } else {
      assertTrue(said.matches(".*(before|unless) the close is logged.*"), said);
    }
    return said;
  }

  private Instant finalDeadline() throws Exception {
    BoardQuery board = new BoardQuery(manifest, client);
    while (true) {
      var closed = board.closed(PATIENCE);
      if (closed.isPresent()) {
        return ((Close.Scheduled) closed.get().entry()).deadline();
      }
      Thread.sleep(100);
    }
  }

  /** Every node returns, and time goes on until the log closes. */
  private Instant finish() throws Exception {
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

  @Test
  void liarsWhoSignedCannotTakeItBackNorCanTheOneHonestSigner() throws Exception {
    start();
    toggleBoard();
    liarsSign(times.get(1));
    assertHolds("as soon as the board is running", extend(1, times.get(1)));
    flood();
    command(1).withdraw();
    for (int j = 1; j <= 4; j++) {
      toggleCounter(j);
    }
    assertEquals(times.get(1), finish());
  }

  /** Counter 2 is down, and with the liars it is enough to close. */
  @Test
  void itPromisesNothingThatACounterWhichMissedItCouldUndo() throws Exception {
    start();
    toggleBoard();
    toggleCounter(2);
    liarsSign(times.get(1));
    assertHolds("the close may win", extend(1, times.get(1)));
    flood();
    for (int j : List.of(1, 3, 4)) {
      toggleCounter(j);
    }
    passTheGrace();
    toggleCounter(2);
    toggleBoard();
    assertEquals(times.getFirst(), finalDeadline());
  }

  @Test
  void itSaysSoIfTheCloseWinsWhileItRuns() throws Exception {
    start();
    LaterClose command = command(1);
    assertTrue(command.check(times.get(1)));
    liarsSign(times.get(1));
    passTheGrace();
    assertEquals(times.getFirst(), finalDeadline());
    assertHolds(
        "has closed",
        assertThrows(IllegalStateException.class, () -> command.sign(times.get(1))).getMessage());
  }

  @Test
  void aWordThatAFastClockDatedCanBeWithdrawnFromAnotherFolder() throws Exception {
    start();
    Clock fast = Clock.offset(clock, Duration.ofDays(2));
    new LaterClose(election.electionDir(), election.authorityKeys(1), client, fast, PATIENCE)
        .replaceHold(times.get(1));
    assertHolds("no longer holds", command(1).withdraw().getFirst());
  }

  /** Two of seven suffice. Two sign while every node is down, and their counters stay down. */
  private String signWithALowThreshold() throws Exception {
    start(2);
    toggleBoard();
    for (int j = 1; j <= 4; j++) {
      toggleCounter(j);
    }
    command(1).sign(times.get(1));
    return String.join(" ", command(2).sign(times.get(1)));
  }

  @Test
  void withALowThresholdItSaysThatTheOthersCanClose() throws Exception {
    assertHolds("Until 6 have signed, the others are enough to close", signWithALowThreshold());
  }

  @Test
  @KnownBug(id = "B69", failsWith = "the deadline that the log closed at")
  void withALowThresholdTheExtensionWinsThoughItsSignersStayDown() throws Exception {
    signWithALowThreshold();
    passTheGrace();
    toggleBoard();
    toggleCounter(3);
    toggleCounter(4);
    ahead = Duration.ofHours(10);
    assertEquals(times.get(1), finalDeadline(), "the deadline that the log closed at");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void whateverACommandSaidIsTrueOfTheFinalLog(long seed) throws Exception {
    start();
    Random random = new Random(seed);
    for (int step = 0; step < 14; step++) {
      int j = 1 + random.nextInt(4);
      Instant time = times.get(1 + random.nextInt(2));
      switch (random.nextInt(12)) {
        case 0, 1, 2, 3 -> extend(j, time);
        case 4 -> command(j).withdraw();
        case 5, 6 -> toggleBoard();
        case 7 -> toggleCounter(j);
        case 8, 9 -> liarsSign(time);
        case 10 -> flood();
        default -> passTheGrace();
      }
    }
    finish();
  }
}
