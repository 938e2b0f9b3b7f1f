package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.lab.drill.report.Timeline;
import org.quorate.lab.drill.workload.Workload;

class DressRehearsalTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 10, 31})
  void beforeFaultsItLosesItsQuorumBrieflyAndEndsHealthy(int replicas) {
    Workload real =
        Workloads.steady(60, 500, "'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'site:1'}]")
            .with("replicas", replicas);

    for (Workload rehearsal :
        List.of(
            DressRehearsal.before(real).orElseThrow(), DressRehearsal.onSeparateMachines(real))) {
      double fromS = 0.4 * rehearsal.seconds() + 3;
      assertEquals(
          List.of(new Timeline.Span(fromS, fromS + 1)),
          new Timeline(rehearsal.faults(), rehearsal.tolerated()).outages());
      assertTrue(rehearsal.faults().stream().allMatch(f -> f.endS() < rehearsal.seconds()));
    }
  }

  @Test
  void beforeACalmWorkloadItIsCalm() {
    assertEquals(
        List.of(), DressRehearsal.before(Workloads.steady(60, 500, "")).orElseThrow().faults());
  }
}
