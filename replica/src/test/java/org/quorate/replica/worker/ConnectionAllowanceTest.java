package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.replica.worker.Admission.Verdict;

/** What {@link CastingTest}'s floods show only on a machine that sends them quickly. */
final class ConnectionAllowanceTest {
  @ParameterizedTest
  @CsvSource({"ADMITTED, 272", "EARLY, 0", "INVALID, 0"})
  void onlyAdmittedEntriesBuyPlacesInTheMainQueue(Verdict.Kind kind, long places) {
    ConnectionAllowance.Account account = new ConnectionAllowance().of(1, false);
    IntStream.range(0, 240).forEach(_ -> account.judged(new Verdict(kind, "")));
    assertEquals(places, IntStream.range(0, 5_000).filter(_ -> account.enter()).count());
  }
}
