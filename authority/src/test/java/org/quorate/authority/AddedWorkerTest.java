package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.authority.Fixture.eventually;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Handler;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Notice;

/** To a counter, a worker that a notice added is as good as one of the definition. */
class AddedWorkerTest extends OneAuthority {
  private void addWorker(int replica, Handler worker) {
    String address = "added-" + replica + ":1";
    network.handlers.put(address, worker);
    Notice notice =
        Notice.sign(
            fixture.manifest,
            new Notice.Party(false, replica),
            List.of(new Notice.AddWorker(address, "added-" + replica + ":2")),
            fixture.election.replicaKeys(replica).signing());
    assertEquals(200, ask(Request.post(Directory.PATH, notice.encode())).status());
  }

  @Test
  void itCountsClosesAndOpensThroughAddedWorkersAlone() {
    connect(0);
    for (int replica = 1; replica <= 3; replica++) {
      addWorker(replica, board);
    }
    board.append(fixture.ballots(0, 2));
    eventually("it counts", () -> status().ballots() == 2);
    assertEquals(2, result().ballots());
    clock.now = OVER;
    board.now = OVER;
    assertEquals(Fixture.CLOSES, signedDeadline());
    board.append(fixture.officersClose());
    eventually("it opens", () -> !board.postedOpenings.isEmpty());
  }

  @Test
  void itOpensNoLogThatFallsShortOfTheHeadThatAnAddedWorkerSaved() {
    List<byte[]> ballots = fixture.ballots(0, 5);
    byte[] saved = new MockBoard(fixture.election).append(ballots).head().note();
    addWorker(
        4,
        request ->
            (request.path().equals("/saved-checkpoint")
                    ? Response.ok(saved)
                    : Response.text(404, ""))
                .now());
    board.append(ballots.subList(0, 2)).append(fixture.officersClose());
    int served = board.headsServed.get();
    eventually("more rounds", () -> board.headsServed.get() > served + 30);
    assertEquals(0, board.postedOpenings.size(), "openings of the shorter log");
  }
}
