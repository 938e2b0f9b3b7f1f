package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.net.Health;
import org.quorate.net.Request;

/** What a counter and its servers have said stays true after a restart. */
class CounterRestartTest extends OneAuthority {
  private final List<AuthorityNode> others = new ArrayList<>();

  @AfterEach
  void stopOthers() {
    others.forEach(AuthorityNode::close);
  }

  private AuthorityNode start(int authority, String name, AuthorityPart part) throws IOException {
    var config = fixture.config(authority, folder.resolve(name), clock).withPart(part);
    others.add(AuthorityNode.start(config, network, fatal::add));
    return others.getLast();
  }

  private void awaitFinal() throws IOException {
    board.append(fixture.ballots(0, 3)).append(fixture.officersClose());
    for (int j = 2; j <= 4; j++) {
      start(j, "other-" + j, new AuthorityPart.All());
    }
    eventually("it has caught up", () -> status().ready());
    eventually("the result", () -> result().state() == Outcome.State.FINAL);
    awaitMoreRounds();
    stopOthers();
  }

  /** It holds each member twice, so it is invalid as well. */
  private MockBoard anotherLog() {
    return new MockBoard(fixture.election)
        .append(fixture.ballots(0, 5))
        .append(fixture.ballots(0, 5));
  }

  @Test
  void withTheBoardOffItServesItsFinalResultOrNone() throws IOException {
    awaitFinal();
    Outcome before = result();
    connect(0);
    restart();
    assertEquals(before, result());
    byte[] signature = fixture.election.extension(1, LATER).encode();
    assertEquals(410, ask(Request.post("/extension/signatures", signature)).status());

    node.close();
    Files.delete(file("sums"));
    start();
    assertEquals(503, ask(Request.get("/result")).status());
    assertEquals(410, ask(Request.post("/extension/signatures", signature)).status());
    connect(4);
    eventually("it has caught up", () -> status().ready());
    assertEquals(before, result());
  }

  @Test
  void onceItHasHaltedForAForkItServesNoResult() throws IOException {
    awaitFinal();
    board = anotherLog();
    connect(4);
    eventually("a halt", () -> status().state() == Health.State.HALTED);
    assertEquals(503, ask(Request.get("/result")).status());
    restart();
    assertEquals(503, ask(Request.get("/result")).status());
  }

  @Test
  void aServerStaysHaltedWithoutItsCounterUntilThatIsReadyAgain() throws IOException {
    String address = fixture.definition.authority(7).servers().getFirst();
    Function<Request, String> server =
        request -> network.handlers.get(address).handle(request).join().text();
    board = anotherLog();
    connect(4);
    start(7, "counter", new AuthorityPart.Counter());
    start(7, "server", new AuthorityPart.Server(0));
    eventually("a halt", () -> server.apply(Request.get("/health")).startsWith("halted"));
    stopOthers();

    start(7, "server", new AuthorityPart.Server(0));
    assertTrue(server.apply(Request.get("/health")).startsWith("halted"));
    assertTrue(server.apply(Request.post("/open", new byte[0])).contains("halted"));

    board = new MockBoard(fixture.election);
    connect(4);
    start(7, "new counter", new AuthorityPart.Counter());
    for (int j = 2; j <= 4; j++) {
      start(j, "other-" + j, new AuthorityPart.All());
    }
    eventually("health", () -> server.apply(Request.get("/health")).startsWith("ok"));
    assertFalse(Files.exists(folder.resolve("server/halted")));
  }

  @Test
  void withBothCopiesOfItsOpeningDamagedItOpensNoLog() throws IOException {
    board.append(fixture.ballots(0, 3)).append(fixture.officersClose());
    eventually("the opening", () -> status().opened());
    node.close();
    for (Path copy : List.of(file("opening"), Path.of(file("opening") + ".copy"))) {
      Files.write(copy, new byte[3]);
    }
    for (String kind : List.of("sums", "head", "leaves")) {
      Files.deleteIfExists(file(kind));
    }
    board =
        new MockBoard(fixture.election)
            .append(fixture.ballots(0, 2))
            .append(fixture.officersClose());
    connect(4);
    start();
    eventually("the close", () -> status().closed());
    awaitMoreRounds();
    assertEquals(0, board.postedOpenings.size());
    assertEquals(Health.State.DAMAGED, status().state());
  }

  @Test
  void aDamagedHeadIsNotTakenForNone() throws IOException {
    board.append(fixture.ballots(0, 3));
    eventually("the count", () -> status().ballots() == 3);
    awaitMoreRounds();
    node.close();
    connect(0);
    Files.write(file("head"), new byte[100]);
    Files.delete(file("sums"));
    start();
    assertEquals(503, ask(Request.get("/saved-checkpoint")).status());
    assertEquals(Health.State.DAMAGED, status().state());
    connect(4);
    eventually("health", () -> status().ready());
    assertEquals(200, ask(Request.get("/saved-checkpoint")).status());
  }
}
