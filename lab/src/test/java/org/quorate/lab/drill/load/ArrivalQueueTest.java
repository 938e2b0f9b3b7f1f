package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.workload.Arrival;

class ArrivalQueueTest {

  private final List<Arrival> all =
      IntStream.range(0, 100)
          .mapToObj(i -> new Arrival(i * 100_000L, i * 100_000L, Arrival.Behaviour.VOTE, i, 0))
          .toList();
  private final ArrivalQueue queue = new ArrivalQueue(all);

  @Test
  void votersAreGotReadyInSlicesBeforeTheyAreDue() {
    assertEquals(List.of(), queue.take(-600_000, 1000));
    assertEquals(all.subList(0, 10), queue.take(0, 1000));
    assertEquals(List.of(), queue.take(400_000, 1000));
    assertEquals(all.subList(10, 16), queue.take(600_000, 1000));
  }

  @Test
  void withNoRoomTheyWaitAndThenAllComeInOrder() {
    assertEquals(List.of(), queue.take(60_000_000, 0));
    assertEquals(List.of(), queue.take(60_000_000, -5));
    List<Arrival> came = new ArrayList<>(queue.take(60_000_000, 30));
    assertEquals(70, queue.left());
    came.addAll(queue.take(61_000_000, 1000));
    assertEquals(all, came);
  }
}
