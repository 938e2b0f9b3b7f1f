package org.quorate.authority.line;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

/** What the relay does whatever its rule of delivery. */
final class EveryRuleTest extends RelayFixture {

  @Test
  void theGateIsFreedAtTheFourthMaskButSheWaitsForAll() {
    order();
    answer(j -> j <= 4, _ -> List.of());
    assertEquals(1, masked);
    assertEquals(List.of(), delivered);
    answer(_ -> true, _ -> List.of());
    assertEquals(List.of(new Delivered(ALL, List.of())), delivered);
    assertEquals(1, masked);
  }

  @Test
  void nothingIsOrderedForAMemberWhoHasLeft() {
    relay.cancel(relay.place("hers", ALL, Order.Kind.SESSION));
    relay.flush(now);
    assertEquals(List.of(), sent);
    assertEquals(1, masked);
  }
}
