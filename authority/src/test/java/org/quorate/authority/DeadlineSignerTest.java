package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.boardclient.closing.Willingness;
import org.quorate.boardclient.reading.Proceedings;
import org.quorate.election.ExtensionFiles;
import org.quorate.net.Request;
import org.quorate.protocol.entries.Extension;
import org.quorate.protocol.entries.ExtensionSignature;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/** When a whole authority signs the close, against a board whose clocks the test sets. */
class DeadlineSignerTest extends OneAuthority {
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
  void oneReplicasWordThatEnoughAreWillingDoesNotMakeItSign() {
    board.othersAreWilling = false;
    board.now = OVER;
    clock.now = OVER;
    confirmAt(1);
    eventually("it tells the board", () -> board.saidWilling.size() > 18);
    assertEquals(List.of(), board.closeSignatures);
    confirmAt(2);
    assertEquals(Fixture.CLOSES, signedDeadline());
  }

  @Test
  void onceItHasBeenUnwillingItsEarlierCallsCountForNothing() {
    board.othersAreWilling = false;
    board.now = OVER;
    for (int time = 0; time < 2; time++) {
      board.saidWilling.clear();
      clock.now = OVER;
      eventually(
          "it tells the board again",
          () -> board.saidWilling.stream().anyMatch(said -> said.startsWith("1/")));
      assertEquals(Willingness.FIRST_CALL, board.saidWilling.getFirst());
      clock.now = Fixture.OPENS;
      awaitMoreRounds();
    }
  }

  private void confirmAt(int replica) {
    network.handlers.put(
        fixture.definition.replica(replica).workers().getFirst().address(),
        request ->
            request.path().startsWith(Willingness.PATH)
                ? board.spans(true).now()
                : board.handle(request));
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
