package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.election.HoldFile;
import org.quorate.election.OperatorHold;
import org.quorate.net.Caller;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.CloseSignature;

/** One whole authority of a small election, against a board whose clocks the test sets. */
abstract class OneAuthority {
  static final Instant OVER = Fixture.CLOSES.plus(Fixture.GRACE);
  static final Instant LATER = Fixture.CLOSES.plus(Duration.ofHours(2));

  @TempDir Path folder;
  final MemoryNetwork network = new MemoryNetwork();
  final TestClock clock = new TestClock(Fixture.OPENS);
  Fixture fixture;
  MockBoard board;
  AuthorityNode node;
  Duration patience = Duration.ZERO;
  boolean writesBesideKeys;
  final List<Throwable> fatal = new CopyOnWriteArrayList<>();

  @BeforeEach
  void startAuthority() throws IOException {
    fixture = new Fixture(folder.resolve("set-up"), 5);
    board = new MockBoard(fixture.election);
    connect(4);
    start();
  }

  @AfterEach
  void stop() {
    node.close();
    network.close();
  }

  void start() throws IOException {
    var config = fixture.config(1, folder.resolve("data"), clock).withPatience(patience);
    Path keys = fixture.election.authorityKeyFile(1);
    node =
        AuthorityNode.start(
            writesBesideKeys ? config.withKeyFile(keys) : config, network, fatal::add);
  }

  void restart() throws IOException {
    node.close();
    start();
  }

  Path file(String kind) {
    return folder.resolve("data").resolve(kind + "-" + fixture.manifest.idHex().substring(0, 16));
  }

  AuthorityStatus status() {
    return Json.read(ask(Request.get("/status")).body(), AuthorityStatus.class);
  }

  /** Enough for the counter to have taken any step that it meant to. */
  void awaitMoreRounds() {
    int served = board.headsServed.get();
    eventually("more rounds", () -> board.headsServed.get() > served + 12);
  }

  /** Puts a counter that remembers nothing at every other authority's address. */
  void startOtherCounters() {
    for (int j = 2; j <= 7; j++) {
      network.handlers.put(counterAddress(j), _ -> Response.text(404, "").now());
    }
  }

  String counterAddress(int authority) {
    return fixture.definition.authority(authority).counter();
  }

  void connect(int replicas) {
    for (int r = 1; r <= 4; r++) {
      String address = fixture.definition.replica(r).workers().getFirst().address();
      network.handlers.remove(address);
      if (r <= replicas) {
        network.handlers.put(address, board);
      }
    }
  }

  Response ask(Request request) {
    return network.handlers.get(fixture.definition.authority(1).counter()).handle(request).join();
  }

  Outcome result() {
    Response reply = ask(Request.get("/result"));
    assertEquals(200, reply.status(), reply::text);
    return Json.read(reply.body(), Outcome.class);
  }

  void assertSignsNoClose() {
    int served = board.headsServed.get();
    eventually("more rounds", () -> board.headsServed.get() > served + 6);
    assertEquals(0, board.saidWilling.size());
    assertEquals(0, board.closeSignatures.size());
  }

  Instant signedDeadline() {
    eventually("it signs the close", () -> !board.closeSignatures.isEmpty());
    return CloseSignature.decode(fixture.manifest, board.closeSignatures.getLast()).deadline();
  }

  void passTheDeadline() {
    clock.now = OVER;
    board.now = OVER;
    connect(4);
  }

  void assertHoldsTheClose() {
    awaitMoreRounds();
    assertEquals(0, board.saidWilling.size(), "times that it was willing to close");
    assertEquals(0, board.closeSignatures.size(), "signatures on the close");
  }

  HoldFile holdFile() throws IOException {
    return writesBesideKeys
        ? HoldFile.beside(fixture.manifest, fixture.election.authorityKeyFile(1)).orElseThrow()
        : new HoldFile(fixture.manifest, folder.resolve("data"));
  }

  /** A request about the hold, with this authority's TLS key. */
  Response askAs(int authority, String method, byte[] body) {
    Caller caller = new Caller(1, Pin.of(fixture.definition.authority(authority).pin()));
    return ask(new Request(method, ClosingState.HOLD, body, Map.of(), caller));
  }

  OperatorHold nextHold(Instant until) {
    return OperatorHold.decode(fixture.manifest, askAs(1, "GET", new byte[0]).body()).next(until);
  }

  /** Gives a hold as the command does, and returns the status. */
  int hold(Instant until) {
    return askAs(1, "POST", nextHold(until).encode(fixture.manifest)).status();
  }

  Instant holdsUntil() {
    return Json.read(ask(Request.get(ClosingState.PATH)).body(), ClosingState.class).holdsUntil();
  }
}
