package org.quorate.authority.lights;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.quorate.protocol.lights.Light;

/** B2640. */
class OthersViewTest {
  private final OthersView view = new OthersView(1, 7, 4);

  private void hear(int authorities, List<Integer> silent, long from, long to) {
    for (long now = from; now <= to; now += 500) {
      for (int j = 2; j < 2 + authorities; j++) {
        view.hear(j, new Light(j, 1, now, 0, 0, 0, silent, 0, false, true), now);
      }
    }
  }

  @Test
  void itWarnsOnlyWhileAThresholdHaveLongFoundItSilent() {
    hear(3, List.of(1), 0, 20_000);
    assertEquals(Health.READY, view.health(20_000));
    hear(4, List.of(1), 20_000, 29_000);
    assertEquals(Health.READY, view.health(29_000));
    hear(4, List.of(1), 29_000, 30_000);
    assertEquals(NodeFault.Kind.UNHEARD, view.health(30_000).faults().getFirst().kind());
    assertEquals(200, view.health(30_000).response().status());
    assertEquals(Health.READY, view.health(40_000));
    hear(1, List.of(5), 30_500, 30_500);
    assertEquals(Health.READY, view.health(30_500));
  }
}
