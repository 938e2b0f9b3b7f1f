package org.quorate.replica.whole;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.quorate.boardclient.reading.Proven;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.Tile;

/** Voters and readers, who judge every answer that the workers give them. */
final class SimVoters {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Posts that have no final answer yet. */
  int waiting;

  private final SimElection election;
  private final Network network;
  private final List<SimProcess> workers;
  private final TreeMap<Long, byte[]> receipted = new TreeMap<>();
  private final Map<Integer, Long> positions = new HashMap<>();

  SimVoters(SimElection election, Network network, List<SimProcess> workers) {
    this.election = election;
    this.network = network;
    this.workers = workers;
  }

  /** Posts to one worker after another until one decides. Then she may look herself up. */
  void vote(int member, byte[] ballot, Random random) {
    boolean valid = !Arrays.equals(ballot, election.spoiled().get(member));
    waiting++;
    SimProcess worker;
    Response answer;
    do {
      worker = workers.get(random.nextInt(workers.size()));
      answer = ask(worker.publicPort(), Request.post("/ballots", ballot));
    } while (answer.status() == 503);
    switch (answer.status()) {
      case 200 -> note(member, new Proven(ballot, answer.body()), worker);
      case 409 -> {
        Proven other = Proven.decode(answer.body());
        assertTrue(!Arrays.equals(ballot, other.entry()), "a ballot is refused as its own rival");
        note(member, other, worker);
      }
      default -> assertTrue(answer.status() == 422 && !valid, "a post gets " + answer);
    }
    if (positions.containsKey(member) && random.nextInt(4) == 0) {
      checkNotDenied(workers.get(random.nextInt(workers.size())), member);
    }
    waiting--;
  }

  private void note(int member, Proven proven, SimProcess from) {
    assertTrue(
        Arrays.equals(proven.entry(), election.ballots().get(member))
            || Arrays.equals(proven.entry(), election.rivals().get(member)),
        "the board holds something for a member that is no valid ballot of hers");
    long position =
        assertDoesNotThrow(
            () ->
                Receipt.verify(proven.proof(), proven.entry(), election.manifest().policy())
                    .index(),
            "a receipt is false");
    assertEquals(position, positions.computeIfAbsent(member, _ -> position), "she voted twice");
    assertArrayEquals(
        proven.entry(), receipted.computeIfAbsent(position, _ -> proven.entry()), "a fork");
    from.promised = Math.max(from.promised, position + 1);
  }

  /** A worker that has just started must know of every receipt that it ever gave. */
  void checkSavedHead(SimProcess worker) {
    long promised = worker.promised;
    Response saved = ask(worker.publicPort(), Request.get("/" + SavedRecord.CHECKPOINT));
    long size =
        saved.status() == 200 ? election.manifest().policy().verify(saved.body()).size() : 0;
    assertTrue(saved.status() == 503 || size >= promised, "a worker forgot a head that it served");
  }

  /** For a member who has a receipt. */
  void checkNotDenied(SimProcess worker, int member) {
    assertNotEquals(
        404,
        ask(worker.publicPort(), Request.get("/members/" + member)).status(),
        "a member with a receipt is told that she has not voted");
  }

  String health(SimProcess worker) {
    return ask(worker.publicPort(), Request.get("/health")).text();
  }

  boolean isHealthy(SimProcess worker) {
    return ask(worker.publicPort(), Request.get("/health")).status() == 200;
  }

  /** The worker's log must be the manifest and the receipted ballots, and nothing else. */
  void checkLog(SimProcess worker) {
    Response head = ask(worker.publicPort(), Request.get("/checkpoint"));
    assertEquals(200, head.status(), "a worker serves no head");
    long size = election.manifest().policy().verify(head.body()).size();
    assertEquals(receipted.size() + 1, size, "the log's size is not that of the receipts");
    List<byte[]> log = new ArrayList<>();
    for (long from = 0; from < size; from += Tile.WIDTH) {
      long to = Math.min(size, from + Tile.WIDTH);
      Response bundle = ask(worker.publicPort(), Request.get("/entries/" + from + "/" + to));
      assertEquals(200, bundle.status(), "a healthy replica lacks ballots");
      log.addAll(EntryBundle.decode(bundle.body(), (int) (to - from)));
    }
    receipted.forEach(
        (position, ballot) ->
            assertArrayEquals(
                ballot, log.get(position.intValue()), "a worker serves a wrong entry"));
  }

  /** Silence counts as 503, and after either she rests. */
  private Response ask(Endpoint worker, Request request) {
    Response answer =
        network.send(worker, request, TIMEOUT).exceptionally(_ -> Response.busy(TIMEOUT)).join();
    if (answer.status() == 503) {
      SimThreads.current().pause(200);
    }
    return answer;
  }
}
