package org.quorate.host;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.host.Asked.NOW;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DutiesTest {
  private static final Duration LEAD = Duration.ofMinutes(10);
  private static final Instant CLOSES = NOW.plus(Duration.ofDays(3));
  private static final Instant ERASES = NOW.plus(Duration.ofDays(6));

  private final Duties duties = new Duties(LEAD, CLOSES, ERASES, Duration.ofHours(5).toMillis());

  @Test
  void itsTimersWakeItDailyAndFromBeforeTheCloseUntilTheCount() {
    assertFalse(duties.hasOne(NOW, true));
    List<Instant> wakings = new ArrayList<>();
    for (Instant now = NOW; now.isBefore(CLOSES.minus(LEAD)); ) {
      now = now.plus(duties.untilNext(now));
      assertTrue(duties.hasOne(now, true), now.toString());
      wakings.add(now);
    }
    assertEquals(
        List.of(
            NOW.plus(Duration.ofHours(5)),
            NOW.plus(Duration.ofHours(29)),
            NOW.plus(Duration.ofHours(53)),
            CLOSES.minus(LEAD)),
        wakings);
    assertTrue(duties.hasOne(CLOSES.plus(Duration.ofHours(23)), true));
    assertFalse(duties.hasOne(CLOSES.plus(Duration.ofHours(25)), true));
    assertFalse(duties.hasOne(CLOSES.plus(Duration.ofHours(5)), false));
    assertFalse(duties.hasOne(ERASES, true));
    assertTrue(duties.hasOne(ERASES.plus(Duration.ofHours(5)), true));
  }
}
