package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** What servers with no counter tell a starting board of the receipts that they have relayed. */
class RelayedHeadTest extends OnSockets {
  private static final Request SAVED_HEAD = Request.get("/saved-checkpoint");

  /** Authority 7 has two servers, and its counter is off. */
  private AuthorityNode.Config server(int index) {
    return config(7, "server-" + index).withPart(new AuthorityPart.Server(index));
  }

  private Response ask(int index, Request request) {
    var server = new AddressBook(fixture.definition).servers(7).get(index);
    return client.send(server, request, Duration.ofSeconds(60)).join();
  }

  @Test
  void theHeadOfAReceiptIsSavedWithNoShutdown() throws IOException {
    MockBoard board = new MockBoard(fixture.election);
    for (int replica = 1; replica <= 4; replica++) {
      serveReplica(
          replica,
          request ->
              request.path().equals("/ballots") ? receipt(board, request) : board.handle(request));
    }
    for (int authority = 1; authority <= 6; authority++) {
      start(config(authority, "all"));
    }
    start(server(0));
    assertEquals(404, ask(0, SAVED_HEAD).status());
    eventually(
        "links to every authority",
        () -> ask(0, Request.get("/line")).text().matches("(?s).*\"silent\": ?\\[\\s*].*"));
    Attempt voter = new Attempt(fixture.manifest, fixture.key(0), 7, request -> ask(0, request));
    voter.ask("/ballots", voter.finishFrom(voter.ask("/open", voter.openRequest())));
    assertArrayEquals(board.head().note(), ask(0, SAVED_HEAD).body());

    // The other server starts on what a crash of the first would leave.
    Path saved = server(0).data().resolve(RelayedHead.FILE);
    eventually("the head on disk", () -> saved.toFile().length() > 0);
    Files.copy(saved, Files.createDirectory(server(1).data()).resolve(RelayedHead.FILE));
    start(server(1));
    assertArrayEquals(board.head().note(), ask(1, SAVED_HEAD).body());
  }

  /** A slow post may be repeated at another replica. */
  private static synchronized CompletableFuture<Response> receipt(MockBoard board, Request post) {
    return Response.ok((board.size() > 1 ? board : board.append(post.body())).lastReceipt()).now();
  }

  @Test
  void aDamagedHeadIsNotTakenForNone() throws IOException {
    Files.writeString(Files.createDirectory(server(0).data()).resolve(RelayedHead.FILE), "rot");
    start(server(0));
    assertEquals(503, ask(0, SAVED_HEAD).status());
  }

  @Test
  void aServerThatRelayedNothingRemembersWhatWorkersShowed() throws IOException {
    MockBoard board = new MockBoard(fixture.election);
    byte[] head = board.head().note();
    serveReplica(
        1,
        request ->
            request.path().equals(SAVED_HEAD.path())
                ? Response.ok(head).now()
                : board.handle(request));
    start(server(0));
    eventually("the worker's head", () -> Arrays.equals(head, ask(0, SAVED_HEAD).body()));
  }
}
