package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.Parameters;

@Timeout(120)
class WarmUpTest {
  @ParameterizedTest
  @CsvSource({"7,4,18,10", "2,2,1,1", "5,5,3,1"})
  void aLargeElectionOfAnyShapeIsRehearsedForItsWholeTime(
      int n, int t, int questions, int perLane) {
    long began = System.nanoTime();
    WarmUp.run(new Parameters(n, t, questions, perLane, 500_000));
    assertTrue(System.nanoTime() - began >= 1_000_000_000);
  }
}
