package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.net.Handler;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** Whole authority nodes against a board that certifies whatever the test likes. */
abstract class CounterHarness {
  static final int BALLOTS = 2100;
  static Fixture fixture;
  static List<byte[]> ballots;

  @TempDir Path folder;
  final MemoryNetwork network = new MemoryNetwork();
  final TestClock clock = new TestClock(Fixture.OPENS);
  final Map<Integer, AuthorityNode> nodes = new HashMap<>();
  final List<Throwable> fatal = new CopyOnWriteArrayList<>();
  MockBoard board;

  @BeforeAll
  static void castBallots(@TempDir Path shared) throws IOException {
    fixture = new Fixture(shared, BALLOTS);
    ballots = fixture.ballots(0, BALLOTS);
  }

  @BeforeEach
  void startBoard() {
    useBoard(boardWith(0));
  }

  @AfterEach
  void stopAll() {
    nodes.values().forEach(AuthorityNode::close);
    network.close();
  }

  MockBoard boardWith(int count) {
    return new MockBoard(fixture.election).append(ballots.subList(0, count));
  }

  void useBoard(MockBoard next) {
    board = next;
    for (int replica = 1; replica <= 4; replica++) {
      network.handlers.put(workerAddress(replica), next);
    }
  }

  static Handler checkpointOnly(MockBoard source) {
    return request ->
        request.path().equals("/checkpoint")
            ? source.handle(request)
            : Response.text(404, "").now();
  }

  static byte[] spoiled(byte[] bytes) {
    byte[] copy = bytes.clone();
    copy[copy.length - 20] ^= 1;
    return copy;
  }

  void start(int authority) throws IOException {
    var config = fixture.config(authority, data(authority), clock);
    nodes.put(authority, AuthorityNode.start(config, network, fatal::add));
  }

  void stop(int authority) {
    nodes.remove(authority).close();
  }

  Path data(int authority) {
    return folder.resolve("authority-" + authority);
  }

  Path file(int authority, String kind) {
    return data(authority).resolve(kind + "-" + fixture.manifest.idHex().substring(0, 16));
  }

  static String workerAddress(int replica) {
    return fixture.definition.replica(replica).workers().getFirst().address();
  }

  static String counterAddress(int authority) {
    return fixture.definition.authority(authority).counter();
  }

  Handler counter(int authority) {
    return network.handlers.get(counterAddress(authority));
  }

  Response get(int authority, String path) {
    return counter(authority).handle(Request.get(path)).join();
  }

  AuthorityStatus status(int authority) {
    return Json.read(get(authority, "/status").body(), AuthorityStatus.class);
  }

  Outcome result(int authority) {
    Response reply = get(authority, "/result");
    assertEquals(200, reply.status(), reply::text);
    return Json.read(reply.body(), Outcome.class);
  }

  void awaitSize(int authority, int size) {
    eventually("counting to " + size, () -> status(authority).size() >= size);
  }

  boolean halted(int authority) {
    return get(authority, "/health").text().startsWith("halted");
  }

  void awaitHalt(int authority) {
    eventually("a halt", () -> halted(authority));
  }

  /** Lets the counter go round often enough to have opened, had it meant to. */
  void awaitMoreRounds() {
    int served = board.headsServed.get();
    eventually("more rounds", () -> board.headsServed.get() > served + 12);
  }
}
