package org.quorate.authority.voters;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.authority.Fixture.eventually;

import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.junit.jupiter.api.Test;
import org.quorate.group.Schnorr;
import org.quorate.net.Heartbeats;
import org.quorate.net.Request;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.Waiting;

/** Real servers prove their lines. Each holds an open, since voting has not begun. */
class WaitingStatementsTest extends ClusterFixture {
  @Test
  void sheHasABeatAtOnceAndTheProofOnlyWhenThreeOthersHaveLines() {
    cluster.clock.now = Parties.OPENS.minusSeconds(60);
    Deque<byte[]> beats = openAt(1);
    assertEquals(List.of(Beat.WORKING), beats.stream().map(Beat::decode).toList());
    cluster.runClock();
    List.of(2, 3).forEach(this::openAt);
    cluster.await(Duration.ofSeconds(2));
    assertEquals(List.of(), statements(beats));

    var _ = openAt(6);
    eventually("the proof", () -> !statements(beats).isEmpty());
    List<Waiting> proof = statements(beats);
    assertEquals(List.of(2, 3, 6), proof.stream().map(Waiting::authority).sorted().toList());
    assertArrayEquals(
        new boolean[] {true, true, true},
        Schnorr.verifyAll(proof.stream().map(each -> each.claim(parties.manifest)).toList()));
  }

  private Deque<byte[]> openAt(int sealer) {
    Deque<byte[]> beats = new ConcurrentLinkedDeque<>();
    Request open = Request.post("/open", attempt(sealer, sealer).openRequest());
    var _ = cluster.handle(sealer, open.withHold(new Heartbeats(beats::add)));
    return beats;
  }

  private List<Waiting> statements(Deque<byte[]> beats) {
    return beats.stream().flatMap(beat -> Waiting.inBeat(parameters, beat).stream()).toList();
  }
}
