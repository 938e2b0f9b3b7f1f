package org.quorate.authority;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.quorate.authority.counting.Shard;
import org.quorate.base.Json;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Heartbeats;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.masking.RelayFrame;

/** Authorities on real TLS sockets, one of them split into two servers, a counter and a shard. */
class SocketsTest extends OnSockets {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void aPortThatTakesOnlyShortBodiesReadsANoticeOfTheLongestLength() {
    Endpoint port = Endpoints.counter(fixture.definition, 1);
    var options = ListenOptions.open(port.address(), fixture.election.authorityKeys(1).tls(), 1400);
    keep(Directory.of(client, fixture.manifest).listen(options, _ -> Response.text(404, "").now()));
    assertEquals(400, send(port, Request.post("/notices", new byte[4096])).status());
  }

  @Test
  void membersCastAndTheOfficersCloseLeadsToTheResult() throws IOException {
    MockBoard board = serveBoard();
    for (int authority = 1; authority <= 6; authority++) {
      start(config(authority, "all"));
    }
    String shard = ports.nextAddress();
    start(config(7, "first").withPart(new AuthorityPart.Server(0)));
    start(config(7, "second").withPart(new AuthorityPart.Server(1)));
    start(config(7, "shard").withPart(new AuthorityPart.Shard(shard)));
    start(config(7, "counter").withPart(new AuthorityPart.Counter()).withShards(List.of(shard)));

    for (int member = 0; member < 14; member++) {
      int sealer = 1 + member % 7;
      // A server that started earlier has found the others silent, and this voter fetches nothing.
      Endpoint hers = new AddressBook(fixture.definition).server(sealer, member);
      eventually(
          "links to every authority",
          () -> send(hers, Request.get("/line")).text().matches("(?s).*\"silent\": ?\\[\\s*].*"));
      Attempt voter = attempt(member, sealer);
      board.append(voter.finishFrom(voter.ask("/open", voter.openRequest())));
    }
    board.append(fixture.officersClose());

    Endpoint counter = Endpoints.counter(fixture.definition, 7);
    eventually("all seven openings", () -> board.size() == 1 + 14 + 1 + 7);
    eventually("the result", () -> result(counter).state() == Outcome.State.FINAL);
    assertEquals(Fixture.yesOfFirst(14), result(counter).yes());
    assertEquals(200, send(counter, Request.get("/health")).status());
    assertTrue(send(counter, Request.get("/metrics")).text().contains("tally_ballots 14"));

    Endpoint server = new AddressBook(fixture.definition).server(7, 15);
    eventually(
        "the server learning of the close",
        () -> send(server, Request.post("/open", attempt(15, 7).openRequest())).status() == 410);
  }

  /** The guard against snapshots would be silently idle if the transport dropped its header. */
  @Test
  void peersAnswerFramesWithTheSealersEarlierMark() throws IOException {
    serveBoard();
    Set<String> sent = ConcurrentHashMap.newKeySet();
    Set<String> returned = ConcurrentHashMap.newKeySet();
    for (int authority = 2; authority <= 4; authority++) {
      start(config(authority, "data"));
    }
    var config = config(1, "data");
    Network watched =
        new ForwardingNetwork(keep(HttpNetwork.node(config.keys().tls(), 1))) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            sent.add(request.headers().getOrDefault(Request.MARK, ""));
            return super.send(to, request, timeout)
                .thenApply(
                    reply -> {
                      returned.add(reply.headers().getOrDefault(Request.MARK, ""));
                      return reply;
                    });
          }
        };
    keep(AuthorityNode.start(config, watched));
    Endpoint server = new AddressBook(fixture.definition).server(1, 0);
    eventually("its health", () -> send(server, Request.get("/health")).status() == 200);

    for (int member = 0; member < 2; member++) {
      assertEquals(
          200, send(server, Request.post("/open", attempt(member, 1).openRequest())).status());
    }
    assertTrue(
        returned.stream()
            .anyMatch(mark -> mark.contains(" ") && sent.contains(mark.split(" ", 2)[1])));
  }

  /** After a snapshot, a copy of her step might be a coercer's. */
  @Test
  void aStepIsServedOnceAndItsAnswerWaitsForThePeers() throws IOException {
    serveBoard();
    for (int authority = 2; authority <= 4; authority++) {
      start(config(authority, "data"));
    }
    var config = config(1, "data");
    var healed = new AtomicReference<>(CompletableFuture.completedFuture(true));
    Network cuttable =
        new ForwardingNetwork(keep(HttpNetwork.node(config.keys().tls(), 1))) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            return Objects.requireNonNull(healed.get())
                .thenCompose(_ -> super.send(to, request, timeout));
          }
        };
    keep(AuthorityNode.start(config, cuttable));
    Endpoint server = new AddressBook(fixture.definition).server(1, 0);
    eventually("its health", () -> send(server, Request.get("/health")).status() == 200);
    Attempt attempt = new Attempt(fixture.manifest, fixture.key(0), 1, hers -> send(server, hers));
    byte[] commit = attempt.commitRequest(attempt.ask("/open", attempt.openRequest()));

    CompletableFuture<Boolean> healing = new CompletableFuture<>();
    healed.set(healing);
    Network client = keep(HttpNetwork.client(1));
    var one = client.send(server, Request.post("/commit", commit), Duration.ofMinutes(1));
    var copy = client.send(server, Request.post("/commit", commit), Duration.ofMinutes(1));
    assertEquals(404, one.applyToEither(copy, Response::status).join());
    assertFalse(one.isDone() && copy.isDone(), "no peer has answered");
    healing.complete(true);
    assertEquals(200, Math.min(one.join().status(), copy.join().status()));
  }

  @Test
  void aLineShowsInHealthAndTheLogWhileTheServerStaysUpAndLeavingCrossesTheWire()
      throws IOException {
    serveBoard();
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream usual = System.err;
    keep(() -> System.setErr(usual));
    System.setErr(new PrintStream(log, true, UTF_8));
    for (int authority = 2; authority <= 4; authority++) {
      start(config(authority, "data"));
    }
    var config = config(1, "data").withThreads(1);
    Network onlyProbes =
        new ForwardingNetwork(keep(HttpNetwork.node(config.keys().tls(), 1))) {
          @Override
          public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
            boolean ordersMasks =
                request.path().contains("/relay")
                    && !RelayFrame.decode(fixture.manifest.parameters(), request.body())
                        .jobs()
                        .isEmpty();
            return ordersMasks ? new CompletableFuture<>() : super.send(to, request, timeout);
          }
        };
    keep(AuthorityNode.start(config, onlyProbes));
    Endpoint server = new AddressBook(fixture.definition).server(1, 0);
    eventually("its health", () -> send(server, Request.get("/health")).status() == 200);

    // More opens than there are seats. A member may have four sessions.
    List<Heartbeats> holds = new ArrayList<>();
    for (int i = 0; i < 72; i++) {
      holds.add(new Heartbeats());
      Request open = Request.post("/open", attempt(i / 4, 1).openRequest());
      var _ = client.send(server, open.withHold(holds.getLast()), TIMEOUT);
    }
    eventually("the log line", () -> log.toString(UTF_8).contains("members are waiting"));
    Response health = send(server, Request.get("/health"));
    assertEquals(200, health.status());
    assertTrue(health.text().matches("(?s)ok\n[1-9][0-9]* member.*"), health.text());
    String metrics = send(server, Request.get("/metrics")).text();
    assertTrue(metrics.matches("(?s).*\nquorate_line_waiting [1-9].*"), metrics);

    holds.forEach(Heartbeats::leave);
    eventually("no line", () -> send(server, Request.get("/health")).text().equals("ok\n"));
  }

  @Test
  void anAuthorityThatHasAnnouncedAMoveIsAskedAtItsOldAddressUntilItsNewAnswers()
      throws IOException {
    serveBoard();
    clock.now = Fixture.OPENS.minusSeconds(60);
    start(config(1, "data"));
    AddressBook book = new AddressBook(fixture.definition);
    String from = book.server(2, 0).address();
    String to = ports.nextAddress();
    AtomicInteger atOld = framesAt(from);
    eventually("frames", () -> atOld.get() > 0);

    var keys = fixture.election.authorityKeys(2);
    Notice move =
        Notice.sign(fixture.manifest, 2, List.of(new Notice.Move(from, to)), keys.secrets());
    assertEquals(
        200, send(book.server(1, 0), Request.post(Directory.PATH, move.encode())).status());
    int before = atOld.get();
    eventually("more frames at the old address", () -> atOld.get() > before + 10);
    AtomicInteger atNew = framesAt(to);
    eventually("frames at the new address", () -> atNew.get() > 0);
  }

  /** Stands in for authority 2, and counts the probes that it is sent. */
  private AtomicInteger framesAt(String address) {
    AtomicInteger frames = new AtomicInteger();
    Response reply = Response.ok(new RelayFrame.Reply(List.of(), List.of()).encode());
    keep(
        client.listen(
            ListenOptions.open(address, fixture.election.authorityKeys(2).tls(), 4096),
            request -> {
              frames.addAndGet(request.path().contains("/relay") ? 1 : 0);
              return reply.now();
            }));
    return frames;
  }

  @Test
  void aShardAnswersOnlyItsOwnAuthority() throws IOException {
    String address = ports.nextAddress();
    Network own = start(config(1, "shard").withPart(new AuthorityPart.Shard(address)));
    Endpoint shard = new Endpoint(address, fixture.election.authorityKeys(1).tls().pin());
    Request nonsense = Request.post(Shard.PATH, new byte[] {'{', '}'});
    assertEquals(400, own.send(shard, nonsense, TIMEOUT).join().status());
    Network other = keep(HttpNetwork.node(fixture.election.authorityKeys(2).tls(), 1));
    for (Network stranger : List.of(client, other)) {
      assertThrows(CompletionException.class, () -> stranger.send(shard, nonsense, TIMEOUT).join());
    }
  }

  @Test
  void aServerCountsOnlyForItsOwnAuthority() throws IOException {
    Network own = start(config(7, "server").withPart(new AuthorityPart.Server(0)));
    Endpoint server = new AddressBook(fixture.definition).server(7, 0);
    Request nonsense = Request.post(Shard.PATH, new byte[] {'{', '}'});
    assertEquals(400, own.send(server, nonsense, TIMEOUT).join().status());
    Network other = keep(HttpNetwork.node(fixture.election.authorityKeys(2).tls(), 1));
    for (Network stranger : List.of(client, other)) {
      assertEquals(403, stranger.send(server, nonsense, TIMEOUT).join().status());
    }
  }

  @Test
  void aSecondProcessOnTheDataFolderAndAnOversizedRequestAreRefused() throws IOException {
    start(config(1, "data"));
    assertThrows(IOException.class, () -> start(config(1, "data")));
    Endpoint server = new AddressBook(fixture.definition).server(1, 0);
    assertEquals(413, send(server, Request.post("/mask", new byte[20_000])).status());
    assertEquals(200, send(server, Request.get("/hello/0")).status());
  }

  private MockBoard serveBoard() {
    MockBoard board = new MockBoard(fixture.election);
    for (int replica = 1; replica <= 4; replica++) {
      serveReplica(replica, board);
    }
    return board;
  }

  private Attempt attempt(int member, int sealer) {
    return new Attempt(
        fixture.manifest,
        fixture.key(member),
        sealer,
        request -> {
          // A session belongs to no connection, so each request gets a new one.
          try (Network own = client.withOwnConnections()) {
            Endpoint server = new AddressBook(fixture.definition).server(sealer, member);
            return own.send(server, request, TIMEOUT).join();
          }
        });
  }

  private Outcome result(Endpoint counter) {
    return Json.read(send(counter, Request.get("/result")).body(), Outcome.class);
  }

  private Response send(Endpoint to, Request request) {
    return client.send(to, request, TIMEOUT).join();
  }
}
