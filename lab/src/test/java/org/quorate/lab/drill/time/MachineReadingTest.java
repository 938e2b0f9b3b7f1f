package org.quorate.lab.drill.time;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.time.MachineReading.State;

class MachineReadingTest {
  @Test
  void sharesCountOnlyTheGivenCores() {
    MachineReading before = MachineReading.parse("cpu1 10 0 0 0 0 0 0 0 0 0", "", List.of(1));
    MachineReading after =
        MachineReading.parse(
            """
            cpu  999 0 0 0 0 0 0 0 0 0
            cpu1 40 10 20 5 7 3 15 10 0 0
            cpu11 999 0 0 0 0 0 0 0 0 0
            """,
            """
             face |bytes packets errs drop fifo frame compressed multicast|bytes packets
                lo: 1 2 3 4 5 6 7 8 900 10
              eth0:1 2 3 4 5 6 7 8 90 10
              tun0:1 2 3 4 5 6 7 8 80 10
            """,
            List.of(1));

    assertEquals(
        List.of(400, 200, 180, 70, 100, 50),
        Stream.of(State.values()).map(state -> after.perMilleSince(before, state)).toList());
    assertEquals(900, after.sentSince(before, true));
    assertEquals(90, after.sentSince(before, false));
  }
}
