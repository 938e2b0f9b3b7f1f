package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.client.reading.Outcome;
import org.quorate.client.reading.Proceedings;
import org.quorate.election.ExtensionFiles;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/** When a whole authority signs the close, against a board whose clocks the test sets. */
class DeadlineSignerTest {
  private static final Instant OVER = Fixture.CLOSES.plus(Fixture.GRACE);
  private static final Instant LATER = Fixture.CLOSES.plus(Duration.ofHours(2));

  @TempDir Path folder;
  private final MemoryNetwork network = new MemoryNetwork();
  private final TestClock clock = new TestClock(Fixture.OPENS);
  private Fixture fixture;
  private MockBoard board;
  private AuthorityNode node;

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

  private void start() throws IOException {
    node = AuthorityNode.start(fixture.config(1, folder.resolve("data"), clock), network, _ -> {});
  }

  private void connect(int replicas) {
    for (int r = 1; r <= 4; r++) {
      String address = fixture.definition.replica(r).workers().getFirst().address();
      network.handlers.remove(address);
      if (r <= replicas) {
        network.handlers.put(address, board);
      }
    }
  }

  private Response ask(Request request) {
    return network.handlers.get(fixture.definition.authority(1).counter()).handle(request).join();
  }

  private Outcome result() {
    return Json.read(ask(Request.get("/result")).body(), Outcome.class);
  }

  private void assertSignsNoClose() {
    int served = board.headsServed.get();
    eventually("more rounds", () -> board.headsServed.get() > served + 6);
    assertEquals(0, board.closeSignatures.size());
  }

  private Instant signedDeadline() {
    eventually("it signs the close", () -> !board.closeSignatures.isEmpty());
    return CloseSignature.decode(fixture.manifest, board.closeSignatures.getLast()).deadline();
  }

  private List<ExtensionSignature> extensionBy(int from, int to) {
    return IntStream.rangeClosed(from, to)
        .mapToObj(j -> fixture.election.extension(j, LATER))
        .toList();
  }

  @Test
  void itSignsOnlyWhenItsOwnClockAndAQuorumsArePastTheGrace() {
    clock.now = OVER.plus(Duration.ofDays(1));
    assertSignsNoClose();
    assertTrue(board.clocksAsked.get() > 0);
    connect(2);
    board.now = OVER;
    assertSignsNoClose();
    clock.now = OVER.minusMillis(1);
    connect(4);
    assertSignsNoClose();
    clock.now = OVER;
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  @Test
  void itsOwnLaterDeadlineHoldsTheCloseBackUntilTheBoardIsPastThatToo() throws IOException {
    connect(0);
    new ExtensionFiles(fixture.manifest, fixture.election.electionDir())
        .write(fixture.election.extension(1, LATER));
    clock.now = LATER.plus(Duration.ofDays(1));
    board.now = OVER;
    connect(4);
    assertSignsNoClose();
    assertTrue(board.extensionSignatures.size() > 0);
    board.now = LATER.plus(Fixture.GRACE);
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  @Test
  void othersSignaturesOutlastARestartAndThenTheNewDeadlineIsTheOneSigned() throws IOException {
    connect(0);
    for (ExtensionSignature signature : extensionBy(2, 5)) {
      assertEquals(200, ask(Request.post("/extension/signatures", signature.encode())).status());
    }
    node.close();
    clock.now = OVER;
    board.now = OVER;
    start();
    connect(4);
    assertSignsNoClose();
    assertTrue(board.extensionSignatures.size() >= 4);

    board.append(Extension.of(fixture.manifest, extensionBy(2, 5)).encode());
    board.append(fixture.ballots(0, 2));
    eventually("it counts on", () -> result().ballots() == 2);
    node.close();
    start();
    clock.now = LATER.plus(Fixture.GRACE);
    board.now = clock.now;
    assertEquals(LATER, signedDeadline());
    Proceedings proceedings = result().proceedings();
    assertEquals(LATER, proceedings.deadline());
  }

  @Test
  void itNeverOpensALogThatAnOrderForAnotherOneCloses() {
    board.append(fixture.ballots(0, 1));
    board.append(fixture.election.officersClose(new TreeHead(2, Hash.of(new byte[32]))));
    eventually("a halt", () -> ask(Request.get("/health")).text().startsWith("halted"));
    assertEquals(List.of(), board.postedOpenings);
  }
}
