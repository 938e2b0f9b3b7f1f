package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.cli.SmallElection.assertHolds;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.health.BoardClocks;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseSignature;

/** A lying replica keeps every signature on the close that it sees, and makes the entry itself. */
class AgreeingToCloseTest extends AroundADeadline {
  private final Map<Integer, CloseSignature> kept = new ConcurrentSkipListMap<>();
  private final AtomicIntegerArray clocksAsked = new AtomicIntegerArray(5);

  AgreeingToCloseTest() throws IOException {}

  @BeforeEach
  void listen() throws Exception {
    sending =
        (authority, request) -> {
          if (request.path().equals("/close/signatures")) {
            kept.put(authority, CloseSignature.decode(manifest, request.body()));
          } else if (request.path().matches(BoardClocks.PATH + "[1-9].*")) {
            clocksAsked.incrementAndGet(authority);
          }
        };
    start(4);
  }

  /** Until each has polled the board's clocks often enough to have signed, had it meant to. */
  private void letThemSign(int... authorities) throws Exception {
    new BoardQuery(manifest, client).highestHead(PATIENCE);
    for (int j : authorities) {
      clocksAsked.set(j, 0);
    }
    for (int j : authorities) {
      Eventually.sees(
          "five polls of the clocks",
          () -> clocksAsked.get(j),
          asked -> asked >= 4 * 5 || kept.containsKey(j));
    }
    if (kept.size() >= 4) {
      byte[] close = Close.scheduled(manifest, List.copyOf(kept.values())).encode(manifest);
      tell(workers(), List.of(Request.post("/close", close)));
    }
  }

  @Test
  void anExtensionWinsThoughSomeOfItsSignersHadBeenWillingToClose() throws Exception {
    toggleCounter(4);
    passTheGrace();
    letThemSign(1, 2, 3);
    for (int j = 1; j <= 3; j++) {
      assertHolds("So far: " + j, extend(j, times.get(1)));
    }
    toggleCounter(4);
    letThemSign(4);
    assertHolds("in effect", extend(5, times.get(1)));
    assertEquals(times.get(1), finish());
  }

  /** Authority j cannot call replica j, so no worker hears from all four. */
  @Test
  void itClosesIfEachAuthorityReachesAQuorum() throws Exception {
    List<Endpoint> workers = workers();
    isCut = (j, to) -> to.equals(workers.get(j - 1));
    passTheGrace();
    assertEquals(times.getFirst(), finalDeadline());
  }

  /** The board's clocks are fast throughout. */
  @Test
  void authoritiesWhoseClocksAreWrongInTurnSignNoClose() throws Exception {
    Duration right = ahead;
    List.of(1, 2, 3, 4).forEach(j -> aheadAt.put(j, right));
    passTheGrace();
    List.of(1, 2).forEach(aheadAt::remove);
    letThemSign(1, 2);
    aheadAt.put(1, right);
    aheadAt.remove(3);
    letThemSign(3);
    aheadAt.remove(4);
    letThemSign(4);
    assertEquals(List.of(), List.copyOf(kept.keySet()), "the signers of the close");
    aheadAt.clear();
    assertEquals(times.getFirst(), finalDeadline());
  }
}
