package org.quorate.lab.drill.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LongElectionTest {

  /** An earlier release plays the morning, and this one leaves out exactly those voters. */
  @Test
  void theMorningIsTheBeginningOfTheWholeSchedule() {
    LongElection election = LongElection.draw(3, 4, 600, 30);
    assertEquals(
        who(
            Schedule.draw(election.workload(), 1, 1).stream()
                .filter(one -> one.atMicros() < election.pauseS() * 1e6)
                .toList()),
        who(Schedule.draw(election.morning(), 1, 1)));
  }

  private static List<String> who(List<Arrival> arrivals) {
    assertTrue(arrivals.size() > 100);
    return arrivals.stream().map(it -> it.atMicros() + " " + it.member() + it.behaviour()).toList();
  }

  @Test
  void faultsFollowThePauseAndSpareMostProcesses() {
    for (long seed : LongStream.range(0, 20).toArray()) {
      LongElection election = LongElection.draw(seed, 7, 3900, 80);
      List<Fault> faults = election.workload().faults();
      assertTrue(faults.size() > 30);
      assertTrue(faults.stream().allMatch(it -> it.atS() > election.pauseS() + 45));
      List<Target> frail =
          faults.stream()
              .filter(it -> it.kind().endsProcess() || it.kind() == Fault.Kind.LIE)
              .map(Fault::target)
              .distinct()
              .toList();
      assertTrue(frail.stream().filter(Target::isAuthority).count() <= 3, "seed " + seed);
      assertTrue(frail.stream().filter(it -> !it.isAuthority()).count() <= 2, "seed " + seed);
    }
  }
}
