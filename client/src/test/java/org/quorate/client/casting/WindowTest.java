package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class WindowTest {
  private final Window window = new Window();

  @Test
  void quickMasksWidenItSlowOnesNarrowItAndFailuresChangeNothing() throws InterruptedException {
    List<Window.Pass> inside = fill();
    assertEquals(Window.AT_FIRST, inside.size());
    inside.forEach(pass -> pass.leaveWithMasks(Timing.CONGESTED));
    inside.forEach(Window.Pass::leave);

    inside = fill();
    assertEquals(2 * Window.AT_FIRST, inside.size());
    inside.forEach(Window.Pass::leave);

    inside = fill();
    assertEquals(2 * Window.AT_FIRST, inside.size());
    inside.forEach(pass -> pass.leaveWithMasks(Timing.CONGESTED + 1));
    assertEquals(Window.LEAST, fill().size());
  }

  @Test
  void anOutageNarrowsItButOneUnservedVoterInACrowdCostsOnePlace() throws InterruptedException {
    List<Window.Pass> inside = fill();
    inside.getFirst().leaveUnserved();
    inside.forEach(Window.Pass::leave);

    inside = fill();
    assertEquals(Window.AT_FIRST - 1, inside.size());
    inside.forEach(Window.Pass::leaveUnserved);
    assertEquals(Window.LEAST, fill().size());
  }

  /** Lets voters in until one has to wait, and cancels that one. */
  private List<Window.Pass> fill() throws InterruptedException {
    List<Window.Pass> inside = new CopyOnWriteArrayList<>();
    Thread queue =
        Thread.ofPlatform()
            .start(
                () -> {
                  try {
                    while (true) {
                      Window.Pass pass = window.pass();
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
