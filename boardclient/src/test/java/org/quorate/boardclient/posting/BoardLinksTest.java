package org.quorate.boardclient.posting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.Outage;
import org.quorate.net.Endpoint;
import org.quorate.net.Pin;
import org.quorate.net.Response;
import org.quorate.net.TlsIdentity;

class BoardLinksTest {
  /** B952. All times are virtual. */
  @Test
  void aSealerFindsAWorkerThatAnswersInEveryOutage() {
    Pin pin = TlsIdentity.generate().pin();
    for (Outage outage : Outage.all(1, 0)) {
      List<Endpoint> workers =
          IntStream.range(0, outage.processes())
              .mapToObj(w -> new Endpoint("worker:" + (1 + w), pin))
              .toList();
      BoardLinks links = new BoardLinks(1, 7, _ -> workers, new DutyRota(() -> 0), 0);
      Map<Pulse, Long> pingedAt = new LinkedHashMap<>();
      for (long now = 0; now < 8_000; now += Pulse.TICK_MS) {
        for (Pulse pulse : links.tick(now)) {
          pingedAt.put(pulse, now);
        }
        for (var ping : List.copyOf(pingedAt.entrySet())) {
          Outage.State state = outage.of(1, workers.indexOf(ping.getKey().worker()));
          if (now - ping.getValue() >= Math.min(state.takes, Pulse.TIMEOUT.toMillis())) {
            pingedAt.remove(ping.getKey());
            ping.getKey()
                .heard(
                    state.answers() ? Response.ok(new Duty(4, 0, List.of()).encode()) : null, now);
          }
        }
      }
      assertTrue(outage.of(1, workers.indexOf(links.forLookUp(8_000))).answers(), outage::toString);
    }
  }

  @Test
  void anAuthoritysSealersSpreadEvenlyOverTheWorkersOnDuty() {
    int[] sealers = new int[9];
    IntStream.range(112, 168).forEach(sealer -> sealers[(int) (BoardLinks.seatOf(sealer) * 9)]++);
    IntStream.of(sealers).forEach(count -> assertEquals(56 / 9.0, count, 1.3));
  }

  @Test
  void eachWorkerHasOneRankInTheOrderOfDuty() {
    for (int replicas : new int[] {4, 7, 10}) {
      for (int workers = 1; workers <= 24; workers++) {
        int count = workers;
        assertEquals(
            workers,
            IntStream.range(0, workers)
                .map(rank -> Duty.worker(rank, 2, replicas, count))
                .distinct()
                .count(),
            replicas + " replicas of " + workers);
      }
    }
  }
}
