package org.quorate.base;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private final Backoff rest = new Backoff(10, 3, 2);

  private long restAfterAFault() {
    rest.failed(0);
    return LongStream.range(0, 1000).filter(rest::isOver).findFirst().orElseThrow();
  }

  @Test
  void itDoublesUpToALimitAndAnswersWorkItOff() {
    assertTrue(rest.isOver(-5));
    assertEquals(
        List.of(10L, 20L, 40L, 80L, 80L, 80L),
        Stream.generate(this::restAfterAFault).limit(6).toList());
    for (int answers = 0; answers < 6; answers++) {
      rest.answered();
    }
    assertEquals(20, restAfterAFault());
    rest.forgive();
    assertEquals(10, restAfterAFault());
  }
}
