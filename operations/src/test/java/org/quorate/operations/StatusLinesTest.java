package org.quorate.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Health;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Release;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;
import org.quorate.net.Unreachable;
import org.quorate.operations.ClusterStatus.State;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Notice;

/** What status makes of members who wait, and of nodes that are too busy to answer. */
class StatusLinesTest {
  private static final LineStatus EMPTY = new LineStatus(0, 0, 0, "", false, List.of(), List.of());
  private static LocalElection election;
  private static Manifest manifest;

  private final ScriptedNetwork nodes = new ScriptedNetwork();
  private final Map<String, LineStatus> lines = new ConcurrentHashMap<>();

  /** How many more requests each address drops. */
  private final Map<String, AtomicInteger> drops = new ConcurrentHashMap<>();

  @BeforeAll
  static void create(@TempDir Path dir) throws IOException {
    election = LocalElection.offline(3, 4).members(20).create(dir);
    manifest = election.folder().manifest();
  }

  private static String address(int authority) {
    return manifest.definition().authority(authority).counter();
  }

  /** Addresses whose requests go to a real port. */
  private final Map<String, Supplier<CompletableFuture<Response>>> real = new ConcurrentHashMap<>();

  /** A request with a shorter time-out than this gets no answer. */
  private Duration needed = Duration.ZERO;

  private ClusterStatus ask(Duration beforeDeadline, LineStatus... each) {
    for (int j = 1; j <= each.length; j++) {
      lines.put(address(j), each[j - 1]);
      nodes.replies.put(
          address(j),
          Response.json(
              new AuthorityStatus(manifest.idHex(), j, Health.READY, 1, 0, false, false)));
    }
    var network =
        new ForwardingNetwork(nodes) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            if (timeout.compareTo(needed) < 0) {
              return CompletableFuture.failedFuture(new Unreachable("no answer", true));
            }
            if (real.containsKey(to.address())) {
              return real.get(to.address()).get();
            }
            if (drops.getOrDefault(to.address(), new AtomicInteger()).getAndDecrement() > 0) {
              return CompletableFuture.failedFuture(new Unreachable("Connection reset", false));
            }
            return request.path().equals(LineStatus.PATH)
                ? Response.json(lines.get(to.address())).now()
                : super.send(to, request, timeout);
          }
        };
    return new StatusProbe(manifest, network)
        .ask(manifest.definition().closes().minus(beforeDeadline));
  }

  private static LineStatus line(long quotedMs, String shortOf) {
    return new LineStatus(1200, 30_000, quotedMs, shortOf, true, List.of(), List.of());
  }

  private static String table(ClusterStatus status) {
    return StatusTable.of(manifest.definition(), status);
  }

  private static boolean advisesExtension(ClusterStatus status) {
    return status.problems().stream().anyMatch(problem -> problem.contains("Extend the vote"));
  }

  private static List<State> states(ClusterStatus status) {
    return status.authorities().stream().map(a -> a.parts().getFirst().state()).toList();
  }

  @Test
  void itIsAProblemIfNoServerReachesEnoughAuthorities() {
    LineStatus alone = new LineStatus(0, 0, 0, "", false, List.of(), List.of(1, 2));
    ClusterStatus apart = ask(Duration.ofMinutes(10), alone, alone, alone);
    assertEquals(List.of(State.CUT_OFF, State.CUT_OFF, State.CUT_OFF), states(apart));
    assertTrue(table(apart).contains("No server reaches the 2 authorities"), table(apart));

    // One sealer is enough, since the others still give it their masks.
    List<String> usual = ask(Duration.ofMinutes(10), EMPTY, EMPTY, EMPTY).problems();
    assertEquals(usual, ask(Duration.ofMinutes(10), alone, alone, EMPTY).problems());
  }

  @Test
  void itShowsHowManyWaitHowLongAndWhatIsShort() {
    ClusterStatus status =
        ask(Duration.ofMinutes(10), line(40_000, "cpu"), line(300_000, "board"), EMPTY);
    assertEquals(List.of(State.UP, State.UP, State.UP), states(status));
    assertFalse(advisesExtension(status));
    for (String words :
        List.of(
            "Members waiting: 2,400. One who comes now waits about 40 s",
            "1,200 waiting, longest 30 s, next 40 s, short of CPU, short of sockets",
            "next 5 min, receipts are not coming from the board")) {
      assertTrue(table(status).contains(words), table(status));
    }
    assertFalse(table(ask(Duration.ofMinutes(10), EMPTY, EMPTY, EMPTY)).contains("waiting"));
  }

  /** B2860. */
  @Test
  void aCrowdIsALineWhileMostServersHaveEmptiedTheirsOrHaveJustStalled() {
    LineStatus atHome = new LineStatus(0, 40_000, 40_000, "", false, List.of(), List.of());
    LineStatus stalled = new LineStatus(30, 3_000, -1, "board", false, List.of(), List.of());
    Duration left = Duration.ofMinutes(10);
    LineForecast line = ask(left, atHome, atHome, line(45_000, "cpu")).outlook().line();
    assertEquals(LineForecast.Ending.BEFORE_DEADLINE, line.ending());
    assertEquals(40_000, line.waitMs());
    assertEquals(3_000, ask(left, stalled, stalled, EMPTY).outlook().line().waitMs());
    assertEquals(0, ask(left, atHome, atHome, atHome).outlook().line().waitMs());
    LineStatus atPort = new LineStatus(0, 3_161, 20_663, "", false, List.of(), List.of());
    assertEquals(20_663, ask(left, atPort, atPort, atPort).outlook().line().waitMs());
  }

  @Test
  void itAdvisesAnExtensionWhenMostLinesWillOutlastTheDeadline() {
    LineStatus slow = line(300_000, "cpu");
    assertFalse(advisesExtension(ask(Duration.ofSeconds(301), slow, slow, slow)));
    ClusterStatus late = ask(Duration.ofMinutes(4), slow, slow, EMPTY);
    assertTrue(advisesExtension(late));
    assertTrue(table(late).contains("the wait is about 5 min, and 4 min are left"), table(late));

    LineStatus stuck = line(-1, "board");
    assertTrue(table(ask(Duration.ofMinutes(10), stuck, stuck, stuck)).contains("is not moving"));
    // B2680. The desk shows the problems to an officer, who has no shell.
    ClusterStatus stopped = ask(Duration.ofMinutes(10), stuck, stuck, stuck);
    assertFalse(stopped.problems().toString().contains("quorate"));
    assertTrue(table(stopped).contains("quorate election extend"));
    LineStatus lie = line(Long.MAX_VALUE - 1, "cpu");
    assertFalse(advisesExtension(ask(Duration.ofSeconds(1), lie, EMPTY, EMPTY)));
  }

  @Test
  void aNodeThatClosesConnectionsIsAskedAgainAndIsDownOnlyIfItsPeersSaySo() {
    drops.put(address(1), new AtomicInteger(6));
    drops.put(address(2), new AtomicInteger(Integer.MAX_VALUE));
    drops.put(address(3), new AtomicInteger(Integer.MAX_VALUE));
    LineStatus missesThird = new LineStatus(0, 0, 0, "", false, List.of(3), List.of());
    ClusterStatus status = ask(Duration.ofMinutes(10), missesThird, EMPTY, EMPTY);
    assertEquals(List.of(State.UP, State.BUSY, State.DOWN), states(status));
    assertTrue(table(status).contains("and has 1. Another 1 take no new"), table(status));
  }

  @Test
  void aRealPortThatClosesWhatItAcceptsIsBusyAndAClosedPortIsNot() throws Exception {
    try (HttpNetwork network = HttpNetwork.client(1)) {
      Endpoint node;
      try (ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
        node = new Endpoint("127.0.0.1:" + port.getLocalPort(), TlsIdentity.generate().pin());
        Thread.startVirtualThread(() -> dropAll(port));
        assertTrue(OverloadRetry.foundBusy(failure(network, node)));
      }
      assertFalse(OverloadRetry.foundBusy(failure(network, node)));
    }
  }

  @Test
  void aNodeWhoseQueueIsFullIsBusyIfItsPeersHearItAndElseStatusSaysThatItCannotTell()
      throws Exception {
    try (HttpNetwork network = HttpNetwork.knocking();
        ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Socket _ = new Socket(port.getInetAddress(), port.getLocalPort());
        Socket _ = new Socket(port.getInetAddress(), port.getLocalPort())) {
      var full = new Endpoint("127.0.0.1:" + port.getLocalPort(), TlsIdentity.generate().pin());
      String worker = manifest.definition().replica(1).workers().getFirst().address();
      for (String address : List.of(address(2), address(3), worker)) {
        real.put(address, () -> network.send(full, Request.get("/"), Duration.ofSeconds(5)));
      }
      LineStatus missesThird = new LineStatus(0, 0, 0, "", false, List.of(3), List.of());
      ClusterStatus status = ask(Duration.ofMinutes(10), missesThird, EMPTY, EMPTY);
      assertEquals(List.of(State.UP, State.BUSY, State.DOWN), states(status));
      assertEquals("UNKNOWN", status.replicas().getFirst().parts().getFirst().state().name());
      assertTrue(table(status).contains("it may be overloaded or down"), table(status));

      // B3020. Once too few answer a server, it finds nobody silent.
      LineStatus alone = new LineStatus(0, 0, 0, "", false, List.of(), List.of(2, 3));
      assertEquals(
          List.of(State.CUT_OFF, State.UNKNOWN, State.UNKNOWN),
          states(ask(Duration.ofMinutes(10), alone, EMPTY, EMPTY)));
    }
  }

  /** A connection, a handshake and a request take a round trip each. */
  @ParameterizedTest
  @ValueSource(ints = {2500, 7500})
  void aNodeThatAMemberCanReachIsNotTooFarForStatus(int roundTripMs) {
    real.put(address(1), () -> CompletableFuture.failedFuture(new Unreachable("refused", false)));
    needed = Duration.ofMillis(3L * roundTripMs);
    ClusterStatus status = ask(Duration.ofMinutes(10), EMPTY, EMPTY, EMPTY);
    assertEquals(List.of(State.DOWN, State.UP, State.UP), states(status));
  }

  @Test
  void aMoveThatComesOnlyWithTheAnswersIsFollowed() {
    Notice move =
        Notice.sign(
            manifest,
            1,
            List.of(new Notice.Move(address(1), "moved.example:443")),
            election.authorityKeys(1).secrets());
    AddressBook book = new AddressBook(manifest.definition()).with(move);
    List<String> answering = List.of("moved.example:443", address(2));
    AtomicBoolean connected = new AtomicBoolean();
    var far =
        new ForwardingNetwork(nodes) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            boolean forNotices = request.path().equals(Directory.PATH);
            if (!answering.contains(to.address()) || (forNotices && !connected.get())) {
              return CompletableFuture.failedFuture(new Unreachable("no answer", false));
            }
            connected.set(true);
            var status = new AuthorityStatus(manifest.idHex(), 1, Health.READY, 1, 0, false, false);
            return (forNotices ? Response.ok(book.encode()) : Release.stamp(Response.json(status)))
                .withHeader("notices", book.tag())
                .now();
          }
        };
    ClusterStatus status = new StatusProbe(manifest, far).ask(manifest.definition().opens());
    assertEquals(State.UP, states(status).getFirst());
  }

  private static Throwable failure(HttpNetwork network, Endpoint node) {
    return assertThrows(
        CompletionException.class,
        new OverloadRetry(network, OverloadRetry.TIMEOUT).get(node, "/")::join);
  }

  /** By a reset and by a plain close in turn. */
  private static void dropAll(ServerSocket port) {
    for (boolean reset = false; !port.isClosed(); reset = !reset) {
      try (Socket caller = port.accept()) {
        caller.setSoLinger(reset, 0);
      } catch (IOException closed) {
        return;
      }
    }
  }
}
