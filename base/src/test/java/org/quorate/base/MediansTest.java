package org.quorate.base;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MediansTest {
  private static List<Long> afterEach(RecentMedian median, long... samples) {
    return LongStream.of(samples)
        .mapToObj(
            sample -> {
              median.add(sample);
              return median.value();
            })
        .toList();
  }

  @Test
  void aRecentMedianCountsOnlyTheSamplesThatItHasAndForgetsOldOnes() {
    RecentMedian median = new RecentMedian(3);
    assertTrue(median.isEmpty());
    assertEquals(List.of(5L, 9L, 7L, 7L, 1L), afterEach(median, 5, 9, 7, 1, 1));
  }

  @Test
  void aFirstGuessStandsUntilMostSamplesAreReal() {
    assertEquals(List.of(40L, 40L, 900L), afterEach(new RecentMedian(5, 40), 900, 900, 900));
  }

  @Test
  void aThirdOfEndlessWaitsDoesNotMoveARunningMedian() {
    RunningMedian median = new RunningMedian(500, 1.125, 1000);
    for (int i = 0; i < 300; i++) {
      median.add(i % 3 == 0 ? Long.MAX_VALUE : 40);
    }
    assertEquals(40, median.value(), 6);
  }

  @Test
  void aRunningMedianStaysWithinItsBounds() {
    RunningMedian median = new RunningMedian(50, 2, 1000);
    LongStream.generate(() -> 60_000).limit(20).forEach(median::add);
    assertEquals(1000, median.value());
    LongStream.generate(() -> 0).limit(20).forEach(median::add);
    assertEquals(1, median.value());
  }
}
