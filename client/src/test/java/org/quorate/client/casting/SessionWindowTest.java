package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class SessionWindowTest {
  private final SessionWindow window = new SessionWindow();

  @Test
  void quickMasksWidenItSlowOnesNarrowItAndFailuresChangeNothing() throws InterruptedException {
    List<SessionWindow.Pass> inside = fill();
    assertEquals(SessionWindow.AT_FIRST, inside.size());
    inside.forEach(pass -> pass.leaveWithMasks(RetryTiming.CONGESTED));
    inside.forEach(SessionWindow.Pass::leave);

    inside = fill();
    assertEquals(2 * SessionWindow.AT_FIRST, inside.size());
    inside.forEach(SessionWindow.Pass::leave);

    inside = fill();
    assertEquals(2 * SessionWindow.AT_FIRST, inside.size());
    inside.forEach(pass -> pass.leaveWithMasks(RetryTiming.CONGESTED + 1));
    assertEquals(SessionWindow.LEAST, fill().size());
  }

  @Test
  void anOutageNarrowsItButOneUnservedVoterInACrowdCostsOnePlace() throws InterruptedException {
    List<SessionWindow.Pass> inside = fill();
    inside.getFirst().leaveUnserved();
    inside.forEach(SessionWindow.Pass::leave);

    inside = fill();
    assertEquals(SessionWindow.AT_FIRST - 1, inside.size());
    inside.forEach(SessionWindow.Pass::leaveUnserved);
    assertEquals(SessionWindow.LEAST, fill().size());
  }

  /** Lets voters in until one has to wait, and cancels that one. */
  private List<SessionWindow.Pass> fill() throws InterruptedException {
    List<SessionWindow.Pass> inside = new CopyOnWriteArrayList<>();
    Thread queue =
        Thread.ofPlatform()
            .start(
                () -> {
                  try {
                    while (true) {
                      SessionWindow.Pass pass = window.pass();
                      pass.enter();
                      inside.add(pass);
                    }
                  } catch (InterruptedException cancelled) {
                    Thread.currentThread().interrupt();
                  }
                });
    while (queue.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    queue.interrupt();
    queue.join();
    return new ArrayList<>(inside);
  }
}
