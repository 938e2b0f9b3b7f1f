package org.quorate.protocol.batch;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrowsExactly;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.group.Point;

class StagedBatchTest {
  private final StagedBatch<byte[]> batch =
      StagedBatch.of(List.of(new byte[3], Point.BASE.encode()));

  @Test
  void badInputRefusesItsItemAlone() {
    List<Result<Point>> results = batch.<Point>each(Point::decode).results();
    assertEquals(Refusal.MALFORMED, results.getFirst().refusal());
    assertEquals(Point.BASE, results.getLast().value());
  }

  @Test
  void aMistakeInAStageIsNoVerdictOnAnItem() {
    assertThrowsExactly(
        IllegalArgumentException.class,
        () -> batch.each(bytes -> Arrays.copyOfRange(bytes, bytes.length, 0)));
  }
}
