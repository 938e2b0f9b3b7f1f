package org.quorate.lab.drill.time;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.workload.Schedule;

class GeneratorLagTest {

  private static final List<Integer> ON_TIME = List.of(8, 9, 8, 8);

  /** Of 200 voters, the second generator's first two wait for long: one early and one late. */
  private static List<AttemptRecord> voters() {
    int[] slow = IntStream.range(0, 200).filter(m -> Schedule.shareOf(m, 2) == 2).toArray();
    return IntStream.range(0, 200)
        .mapToObj(m -> voter(m, m == slow[0] ? 0 : 2000, m == slow[0] || m == slow[1] ? 900 : 100))
        .toList();
  }

  private static AttemptRecord voter(int member, int castMs, int waitMs) {
    return new AttemptRecord(
        member,
        AttemptRecord.Kind.FIRST,
        "1",
        castMs,
        castMs,
        castMs + waitMs,
        AttemptRecord.Outcome.RECEIPT,
        (long) member);
  }

  @Test
  void generatorsThatKeptUpGetNoNote() {
    assertEquals(
        Optional.empty(), GeneratorLag.note(GeneratorLag.of(List.of(ON_TIME, ON_TIME), voters())));
  }

  @Test
  void aLateOneIsNamedWithItsPartOfTheSlowestAndKeepsItsWaits() {
    var all = GeneratorLag.of(List.of(ON_TIME, List.of(8, 8, 700, 300)), voters());
    assertEquals(List.of(100, 900), all.stream().map(one -> one.waits().maxMs()).toList());
    assertEquals(
        Optional.of(
            "1 of 2 load generators fell over 200 ms behind: load-2 by up to 700 ms, in 2 s. Of the"
                + " 2 slowest voters, 1 were there while their own generator was behind. All waits"
                + " include that time."),
        GeneratorLag.note(all));
  }
}
