package org.quorate.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.closing.ClosingOrder;
import org.quorate.boardclient.posting.BallotPoster;
import org.quorate.boardclient.reading.Certified;
import org.quorate.boardclient.reading.Proven;
import org.quorate.election.OfficerKeyring;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Close;
import org.quorate.setup.Backup;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

class ClosingOrderTest {
  /** For a step that must run out. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** For a call whose every step ends by itself. */
  private static final Duration AMPLE = Duration.ofSeconds(90);

  @TempDir static Path dir;
  private static LocalElection election;
  private static Manifest manifest;
  private final ScriptedNetwork network = new ScriptedNetwork();

  @BeforeAll
  static void create() throws IOException {
    election = LocalElection.offline(2, 4).members(2).create(dir.resolve("officer"));
    manifest = election.folder().manifest();
    // The first check of a signature loads the curve, which no step's patience is to pay for.
    manifest
        .policy()
        .verify(
            Certified.head(election, new TreeHead(1, Merkle.leaf(manifest.encode())), 3).note());
    Close.decode(manifest, election.scheduledClose());
  }

  /**
   * Every replica shows a certified head, and claims that the order, or another close, is logged.
   */
  private void claimClosed(boolean byThisOrder, int signers) {
    byte[] head =
        Certified.head(election, new TreeHead(1, Merkle.leaf(manifest.encode())), 3).note();
    byte[] other = election.scheduledClose();
    network.script =
        request -> {
          if (request.path().equals("/checkpoint")) {
            return Optional.of(Response.ok(head));
          }
          if (request.body().length == 0) {
            return Optional.of(
                Response.ok(
                    new Proven(other, Certified.receipt(election, other, signers)).encode()));
          }
          return Optional.of(
              byThisOrder
                  ? Response.ok(Certified.receipt(election, request.body(), signers))
                  : Response.busy(Duration.ZERO));
        };
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAQuorumsProofCountsAsClosed(boolean byThisOrder) throws Exception {
    ClosingOrder order = new ClosingOrder(manifest, election.officerKeys().signing(), network);
    claimClosed(byThisOrder, 2);
    String message = assertThrows(IOException.class, () -> order.post(PATIENCE)).getMessage();
    assertTrue(message.contains("no replica proved the close"), message);
    claimClosed(byThisOrder, 3);
    assertEquals(1, order.post(byThisOrder ? AMPLE : PATIENCE));
  }

  @Test
  void replicasThatHaveYetToReachTheNamedHeadRefuseNothing() throws Exception {
    byte[] head =
        Certified.head(election, new TreeHead(1, Merkle.leaf(manifest.encode())), 3).note();
    Response behind =
        Response.text(409, "this replica's log is shorter than the head that the close names")
            .withHeader(BallotPoster.EARLY, "1");
    AtomicInteger posts = new AtomicInteger();
    network.script =
        request -> {
          if (request.path().equals("/checkpoint")) {
            return Optional.of(Response.ok(head));
          }
          if (request.body().length == 0) {
            return Optional.of(Response.text(404, "the board is open"));
          }
          return Optional.of(
              posts.incrementAndGet() <= 2
                  ? behind
                  : Response.ok(Certified.receipt(election, request.body(), 3)));
        };
    ClosingOrder order = new ClosingOrder(manifest, election.officerKeys().signing(), network);
    assertEquals(1, order.post(AMPLE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void votingIsSaidToGoOnOnlyIfAQuorumShowsTheLogOpen(boolean shown) {
    byte[] head =
        Certified.head(election, new TreeHead(1, Merkle.leaf(manifest.encode())), 3).note();
    Response open = shown ? Response.text(404, "the board is open") : Response.busy(Duration.ZERO);
    network.script =
        request ->
            Optional.of(
                request.path().equals("/checkpoint")
                    ? Response.ok(head)
                    : request.body().length == 0 ? open : Response.text(409, "never"));
    ClosingOrder order = new ClosingOrder(manifest, election.officerKeys().signing(), network);
    String said =
        assertThrows(IllegalStateException.class, () -> order.post(shown ? AMPLE : PATIENCE))
            .getMessage();
    assertEquals(shown, said.contains("voting goes on"), said);
  }

  @Test
  void nobodyButTheNamedOfficerMakesAnOrder() throws IOException {
    assertThrows(
        IllegalArgumentException.class,
        () -> Backup.requireOfficer(manifest.definition(), OfficerKeyring.generate()));
    Manifest noOfficer =
        LocalElection.offline(2, 4)
            .members(2)
            .officer(false)
            .create(dir.resolve("none"))
            .folder()
            .manifest();
    Exception e =
        assertThrows(
            IllegalArgumentException.class,
            () -> Backup.requireOfficer(noOfficer.definition(), election.officerKeys()));
    assertTrue(e.getMessage().contains("names no officer"), e.getMessage());
  }

  @Test
  void anOrderLeavesOnlyOnceItHasBeenAnnounced() {
    claimClosed(true, 3);
    var board = network.script;
    AtomicInteger posts = new AtomicInteger();
    network.script =
        request -> {
          posts.addAndGet(request.method().equals("POST") ? 1 : 0);
          return board.apply(request);
        };
    ClosingOrder order = new ClosingOrder(manifest, election.officerKeys().signing(), network);

    Exception stopped =
        assertThrows(
            IllegalStateException.class,
            () ->
                order.post(
                    AMPLE,
                    words -> {
                      throw new IllegalStateException(words);
                    }));

    assertTrue(stopped.getMessage().contains("may take effect"), stopped.getMessage());
    assertEquals(0, posts.get());
  }
}
