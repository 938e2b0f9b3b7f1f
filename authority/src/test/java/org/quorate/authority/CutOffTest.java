package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.quorate.net.Health;

/** What an authority says of itself while it cannot do its job. */
class CutOffTest extends CounterHarness {
  private boolean shows(String metric) {
    return get(1, "/metrics").text().contains("\n" + metric + "\n");
  }

  @Test
  void itIsNotReadyWhileItReachesNoQuorumOfReplicas() throws IOException {
    start(1);
    eventually("health", () -> status(1).ready());
    awaitMoreRounds();
    network.handlers.remove(workerAddress(1));
    network.handlers.remove(workerAddress(2));
    eventually("a complaint", () -> status(1).state() == Health.State.CUT_OFF);
    assertEquals(503, get(1, "/health").status());
    assertTrue(shows("quorate_state{state=\"cut_off\"} 1.0"));

    useBoard(board);
    eventually("health", () -> status(1).ready() && get(1, "/health").status() == 200);
  }

  @Test
  void itCountsTheSecondsByWhichTheCloseIsOverdue() throws IOException {
    start(1);
    eventually("health", () -> status(1).ready());
    assertTrue(shows("quorate_close_overdue_seconds 0.0"));
    clock.now = Fixture.CLOSES.plus(fixture.definition.grace()).plusSeconds(40);
    assertTrue(shows("quorate_close_overdue_seconds 40.0"));
    board.append(fixture.officersClose());
    eventually("the close", () -> shows("quorate_close_overdue_seconds 0.0"));
  }
}
