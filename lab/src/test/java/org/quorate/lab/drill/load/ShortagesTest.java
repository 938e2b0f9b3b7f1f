package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.load.Shortages.Reading;

class ShortagesTest {
  @Test
  void aGeneratorWithRoomSaysNothing() {
    assertEquals(List.of(), found(new Reading(0.8, 0.5, 900), new Reading(0.85, 0.8, 950)));
  }

  @Test
  void eachShortageIsNamedWithItsLength() {
    assertEquals(
        List.of(
            "load-1 was short of CPU: its machine was over 90% busy for 2 s.",
            "load-1 was short of files: it had over 90% of its limit open for 1 s.",
            "load-1 was short of memory: collecting garbage took over 20% of its time for 1 s."),
        found(new Reading(0, 0, 0), new Reading(0.95, 0.99, 500), new Reading(1, 0.1, 510)));
  }

  private static List<String> found(Reading... readings) {
    Iterator<Reading> next = List.of(readings).iterator();
    Shortages shortages = new Shortages("load-1", next::next);
    while (next.hasNext()) {
      shortages.takeReading();
    }
    return shortages.found();
  }
}
