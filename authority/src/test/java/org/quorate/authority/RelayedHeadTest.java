package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** What a server with no counter tells a starting board of the receipts that it has relayed. */
class RelayedHeadTest {
  private final MemoryNetwork network = new MemoryNetwork();
  @TempDir Path folder;
  private Fixture fixture;
  private MockBoard board;
  private AuthorityNode node;

  @BeforeEach
  void startServer() throws IOException {
    fixture = new Fixture(folder.resolve("set-up"), 5);
    board = new MockBoard(fixture.election);
    for (int r = 1; r <= 4; r++) {
      network.handlers.put(
          fixture.definition.replica(r).workers().getFirst().address(),
          request ->
              request.path().equals("/ballots")
                  ? Response.ok(board.append(request.body()).lastReceipt()).now()
                  : board.handle(request));
    }
    start("data");
  }

  @AfterEach
  void stop() {
    node.close();
    network.close();
  }

  private void start(String data) throws IOException {
    var config = fixture.config(7, folder.resolve(data), new TestClock(Fixture.OPENS));
    node = AuthorityNode.start(config.withPart(new AuthorityPart.Server(0)), network);
  }

  private Response ask(Request request) {
    String server = fixture.definition.authority(7).servers().getFirst();
    return network.handlers.get(server).handle(request).join();
  }

  private Response savedHead() {
    return ask(Request.get("/saved-checkpoint"));
  }

  @Test
  void theHeadOfAReceiptOutlastsACrash() throws IOException {
    assertEquals(404, savedHead().status());
    assertEquals(200, ask(Request.post("/ballots", fixture.ballots(0, 1).getFirst())).status());
    assertArrayEquals(board.head().note(), savedHead().body());

    Path saved = folder.resolve("data").resolve(RelayedHead.FILE);
    eventually("the head on disk", () -> saved.toFile().length() > 0);
    Files.copy(saved, Files.createDirectory(folder.resolve("crashed")).resolve(RelayedHead.FILE));
    node.close();
    start("crashed");
    assertArrayEquals(board.head().note(), savedHead().body());
  }

  @Test
  void aDamagedHeadIsNotTakenForNone() throws IOException {
    node.close();
    Files.writeString(folder.resolve("data").resolve(RelayedHead.FILE), "rot");
    start("data");
    assertEquals(503, savedHead().status());
  }
}
