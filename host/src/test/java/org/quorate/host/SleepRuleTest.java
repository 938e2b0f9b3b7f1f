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

class SleepRuleTest {
  private static final Duration LEASE = Duration.ofMinutes(10);
  private static final Instant CLOSES = NOW.plus(Duration.ofDays(3));
  private static final Instant ERASES = NOW.plus(Duration.ofDays(6));

  private final SleepRule rule =
      new SleepRule(LEASE, CLOSES, ERASES, Duration.ofHours(5).toMillis());

  @Test
  void aRequestKeepsItAwakeForOneLease() {
    assertFalse(rule.isAwake(NOW, true));
    rule.demand(NOW);
    assertEquals(Duration.ofSeconds(1), rule.own(NOW.plus(LEASE).minusSeconds(1), true));
    assertFalse(rule.isAwake(NOW.plus(LEASE), true));
  }

  @Test
  void aPartnersWordIsBoundedAndNeverPassedOn() {
    rule.partnerWants(NOW, Duration.ofDays(9));
    rule.partnerWants(NOW, Duration.ZERO);
    assertTrue(rule.isAwake(NOW.plus(LEASE).minusSeconds(1), true));
    assertEquals(Duration.ZERO, rule.own(NOW, true));
    assertFalse(rule.isAwake(NOW.plus(LEASE), true));
  }

  @Test
  void aClockThatIsSetBackDoesNotKeepItAwake() {
    rule.demand(NOW.plus(Duration.ofDays(2)));
    rule.partnerWants(NOW.plus(Duration.ofDays(2)), LEASE);
    var _ = rule.isAwake(NOW, true);
    assertFalse(rule.isAwake(NOW.plus(LEASE), true));
  }

  @Test
  void itsTimersWakeItDailyAndFromBeforeTheCloseUntilTheCount() {
    List<Instant> wakings = new ArrayList<>();
    for (Instant now = NOW; now.isBefore(CLOSES.minus(LEASE)); ) {
      now = now.plus(rule.untilNext(now));
      assertTrue(rule.isAwake(now, true), now.toString());
      wakings.add(now);
    }
    assertEquals(
        List.of(
            NOW.plus(Duration.ofHours(5)),
            NOW.plus(Duration.ofHours(29)),
            NOW.plus(Duration.ofHours(53)),
            CLOSES.minus(LEASE)),
        wakings);
    assertTrue(rule.isAwake(CLOSES.plus(Duration.ofHours(23)), true));
    assertFalse(rule.isAwake(CLOSES.plus(Duration.ofHours(25)), true));
    assertFalse(rule.isAwake(CLOSES.plus(Duration.ofHours(5)), false));
    assertFalse(rule.isAwake(ERASES, true));
    assertTrue(rule.isAwake(ERASES.plus(Duration.ofHours(5)), true));
  }
}
