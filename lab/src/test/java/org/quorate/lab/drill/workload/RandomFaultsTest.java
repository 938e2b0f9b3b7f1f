package org.quorate.lab.drill.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.DrillJson;
import org.quorate.lab.drill.report.Timeline;
import org.quorate.lab.drill.workload.Fault.Kind;

class RandomFaultsTest {
  @Test
  void everyDrawHasEachHardCaseAndStaysWithinWhatIsTolerated() {
    for (long seed = 0; seed < 200; seed++) {
      Workload workload = RandomFaults.draw(seed, 7, 100);
      List<Fault> faults = workload.faults();
      assertEquals(workload, RandomFaults.draw(seed, 7, 100));
      assertEquals(workload, WorkloadFile.parse(DrillJson.pretty(workload).getBytes(UTF_8)));
      assertTrue(workload.closeAtS() < workload.seconds());
      var outages = new Timeline(faults, 2).outages();
      assertTrue(outages.size() >= 2);
      assertTrue(Double.isFinite(outages.getLast().toS()));
      assertEquals(7, mostAtOnce(faults, f -> !f.target().isAuthority() && f.kind() == Kind.KILL));
      assertEquals(5, mostAtOnce(faults, f -> f.kind() == Kind.LIE));
      assertEquals(
          2,
          targets(
              faults,
              f ->
                  !f.target().isAuthority()
                      && List.of(Kind.LIE, Kind.WIPE, Kind.ROLLBACK).contains(f.kind())));
      assertTrue(targets(faults, f -> f.target().isAuthority() && f.forS() == null) <= 3);
    }
  }

  private static long mostAtOnce(List<Fault> faults, Predicate<Fault> test) {
    return faults.stream()
        .mapToLong(start -> targets(faults, test.and(f -> f.activeAt(start.atS()))))
        .max()
        .orElseThrow();
  }

  private static long targets(List<Fault> faults, Predicate<Fault> test) {
    return faults.stream().filter(test).map(Fault::target).distinct().count();
  }
}
