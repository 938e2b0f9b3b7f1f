package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.admission.Seats;
import org.quorate.net.admission.WaitingLine;

/** A door of two seats and 64 places on real sockets. Its time passes only when a test says so. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DoorTest {
  private static final Duration PATIENT = Duration.ofSeconds(50);
  private static final Request GET = Request.get("/");
  private static final int LOAN = 100;
  private static final int SOCKETS = 128;

  private final TlsIdentity identity = TlsIdentity.generate();
  private final TlsIdentity friend = TlsIdentity.generate();
  private final HttpNetwork server = HttpNetwork.node(identity, 2);
  private final HttpNetwork client = HttpNetwork.client(1);
  private final AtomicLong millis = new AtomicLong();
  private final Door door = new Door(new Seats(2, 1), 1, millis::get, server::after);
  private final List<Socket> sockets = new ArrayList<>();
  private final ListenOptions options =
      ListenOptions.open("127.0.0.1:0", identity, 1000).withKnownPeers(Set.of(friend.pin()));
  private final Routes routes =
      new Routes().get("/", request -> Response.text(200, "" + request.caller().hasWaited()).now());
  private int port = listen(options.behind(door));

  @AfterEach
  void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    client.close();
    server.close();
  }

  private int listen(ListenOptions how) {
    return server.listen(how, routes, new ConnectionLimit(SOCKETS)).port();
  }

  private CompletableFuture<Response> ask(Network from, Entrance entrance) {
    Endpoint to = new Endpoint("127.0.0.1:" + port, identity.pin());
    return from.send(to, GET.through(entrance), PATIENT);
  }

  private void await(Predicate<Door.State> wanted) throws InterruptedException {
    long until = System.nanoTime() + Duration.ofSeconds(20).toNanos();
    while (!wanted.test(door.state())) {
      assertTrue(System.nanoTime() < until, door.state().toString());
      Thread.sleep(2);
    }
  }

  /** Returns once the door has taken her. */
  private Socket hello(String name, String from) throws Exception {
    Door.State before = door.state();
    sockets.add(RawHello.send(RawHello.bytes(name), from, port));
    await(now -> now.keptWaiting() > before.keptWaiting() || now.given() > before.given());
    return sockets.getLast();
  }

  /** A loan's time starts only after its handshake, so this may take a few steps. */
  private void endLoans() throws InterruptedException {
    await(now -> millis.addAndGet(LOAN) > 0 && now.taken() == 0);
  }

  private List<Runnable> shut() {
    return List.of(door.hold(), door.hold());
  }

  @Test
  void handshakesNeverOutnumberTheSeatsGivenAndGoInOrder() throws Exception {
    long before = ClientHello.STARTED.sum();
    for (int i = 0; i < 12; i++) {
      hello("a.example", "127.0.4." + (i + 1));
    }
    for (int i = 0; i < 12; i++) {
      int seated = i;
      await(now -> now.given() > seated || millis.incrementAndGet() < 0);
      assertTrue(RawHello.isAnswered(sockets.get(i)));
      long begun = ClientHello.STARTED.sum() - before;
      assertTrue(begun <= door.state().given() && begun <= i + 2, i + ": " + begun);
    }
  }

  @Test
  void anIdleClientAndOneThatNeverFinishesHoldNoSeat() throws Exception {
    assertEquals(200, ask(client.withOwnConnections(), Entrance.MEMBER).join().status());
    assertTrue(RawHello.isAnswered(hello("a.example", "127.0.4.1")));
    sockets.add(RawHello.send(new byte[] {22, 3}, "127.0.4.2", port));
    assertEquals(2, door.state().taken());
    endLoans();
    assertEquals(200, ask(client.withOwnConnections(), Entrance.MEMBER).join().status());
    assertEquals(3, door.state().given());
  }

  @Test
  void onlyTheFirstRequestOfAMembersConnectionHasWaited() {
    ClientScope member = client.withOwnConnections();
    assertEquals("true", ask(member, Entrance.CAST).join().text());
    assertEquals("false", ask(member, Entrance.MEMBER).join().text());
    assertEquals("false", ask(client, Entrance.SIDE).join().text());
  }

  @Test
  void oneWhoHasPressedCastGetsAHandshakeAtAShutDoorButHasNotWaited() {
    shut();
    assertEquals("false", ask(client.withOwnConnections(), Entrance.CAST).join().text());
    assertEquals(0, door.state().given());
  }

  @Test
  void aShutDoorStopsNeitherAPeerNorACommandNorAMemberWhoIsInside() throws Exception {
    ClientScope inside = client.withOwnConnections();
    ask(inside, Entrance.MEMBER).join();
    List<Runnable> seats = shut();
    var outside = ask(client.withOwnConnections(), Entrance.MEMBER);
    await(now -> now.waiting() == 1);
    assertEquals(200, ask(inside, Entrance.MEMBER).join().status());
    assertEquals(200, ask(client, Entrance.SIDE).join().status());
    try (HttpNetwork peer = HttpNetwork.node(friend, 1)) {
      // More than the side line has seats, and no time passes.
      for (int i = 0; i < 40; i++) {
        try (ClientScope link = peer.withOwnConnections()) {
          assertEquals(200, ask(link, Entrance.SIDE).join().status());
        }
      }
    }
    assertFalse(outside.isDone());
    seats.forEach(Runnable::run);
    assertEquals(200, outside.join().status());
  }

  @Test
  void aBrowserGoesFirstUnderTheSecondNameOfThatServerOnly() throws Exception {
    port = listen(options.publishedAt("a.example:443").boundTo("127.0.0.1:0").behind(door));
    List<Runnable> seats = shut();
    Socket first = hello("a.example", "127.0.4.1");
    hello("cast.b.example", "127.0.4.2");
    Socket hurried = hello("Cast.a.example", "127.0.4.3");
    seats.getFirst().run();
    assertTrue(RawHello.isAnswered(hurried));
    seats.getLast().run();
    assertTrue(RawHello.isAnswered(first));
    assertEquals(1, door.state().waiting());
  }

  @Test
  void theSecondNameIsOfferedOnlyIfTheCertificateCoversIt(@TempDir Path dir) throws Exception {
    Instant expires = Instant.now().plus(Duration.ofDays(9));
    var one = TestCertificate.write(dir.resolve("one"), "EC", "a.example", expires).load();
    var two = TestCertificate.write(dir.resolve("two"), "EC", "cast.a.example", expires).load();
    assertFalse(one.coversCastName("a.example:443"));
    assertEquals(Health.READY, one.health("a.example:443", Instant.now()));
    assertTrue(two.coversCastName("a.example:443"));
    port = listen(new ListenOptions("127.0.0.1:0", identity, 1000, null, one).behind(door));
    assertEquals(200, ask(client.withOwnConnections(), Entrance.MEMBER).join().status());
    assertEquals(200, ask(client.withOwnConnections(), Entrance.CAST).join().status());
  }

  @Test
  void oneWhoHangsUpOrWaitsTooLongCostsNoHandshake() throws Exception {
    long before = ClientHello.STARTED.sum();
    List<Runnable> seats = shut();
    hello("a.example", "127.0.4.1").close();
    await(now -> now.waiting() == 0);
    Socket patient = hello("a.example", "127.0.4.2");
    millis.addAndGet(WaitingLine.LONGEST + 1);
    assertFalse(RawHello.isAnswered(patient));
    seats.forEach(Runnable::run);
    assertEquals(0, door.state().given());
    assertEquals(before, ClientHello.STARTED.sum());
  }

  @Test
  void aFloodThatFillsTheLineMakesWayForAMember() throws Exception {
    while (door.state().given() < 4) {
      assertTrue(RawHello.isAnswered(hello("a.example", "127.0.4.1")));
      endLoans();
    }
    List<Runnable> seats = shut();
    while (door.state().untrusted() < 64) {
      hello("a.example", "127.0.4.1");
    }
    Socket newest = sockets.getLast();
    var hers = ask(client.withOwnConnections(), Entrance.MEMBER);
    assertFalse(RawHello.isAnswered(newest));
    seats.forEach(Runnable::run);
    assertEquals(200, hers.join().status());
    assertEquals(6, door.state().given());
  }

  @Test
  void mostOfAFloodIsClosedUnreadButNothingFromAPeersAddress() throws Exception {
    try (HttpNetwork peer = HttpNetwork.node(friend, 1)) {
      ask(peer, Entrance.SIDE).join();
    }
    for (String from : List.of("127.0.4.1", "127.0.0.1")) {
      for (int i = 0; i < 4; i++) {
        assertTrue(RawHello.isAnswered(hello("a.example", from)));
        endLoans();
      }
    }
    long flood = SourceNetwork.of(InetAddress.ofLiteral("127.0.4.1"));
    assertEquals(200, IntStream.range(0, 1_000).filter(_ -> door.reads(flood)).count());
    sockets.add(RawHello.send(RawHello.bytes("a.example"), "127.0.4.1", port));
    assertFalse(RawHello.isAnswered(sockets.getLast()));
    assertTrue(RawHello.isAnswered(hello("a.example", "127.0.0.1")));
    assertTrue(RawHello.isAnswered(hello("a.example", "127.0.4.2")));
  }

  @Test
  void whileMembersFillTheLineTheRestWaitInTheKernelAndNoneIsRefused() throws Exception {
    List<Runnable> seats = shut();
    while (door.hasRoomWithin(SOCKETS)) {
      hello("a.example", "127.0.4." + (sockets.size() + 1));
    }
    assertEquals(WaitingLine.LONGEST, door.state().waitMs());
    byte[] hello = RawHello.bytes("a.example");
    for (int i = 0; i < 7; i++) {
      sockets.add(RawHello.send(hello, "127.0.5." + (i + 1), port));
    }
    seats.forEach(Runnable::run);
    await(now -> millis.addAndGet(LOAN / 10) > 0 && now.given() == sockets.size());
    for (Socket socket : sockets) {
      assertTrue(RawHello.isAnswered(socket));
    }
  }

  @Test
  void everyPortHasADoor() {
    port = listen(options);
    assertEquals("true", ask(client.withOwnConnections(), Entrance.MEMBER).join().text());
  }
}
