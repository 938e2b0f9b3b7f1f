package org.quorate.lab.drill.fleet;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.drill.workload.WorkloadFile;

class PlanTest {
  @Test
  void noneOfAThousandHostsIsPolledByMany() throws IOException {
    Plan plan = thousandMachines();
    assertTrue(mostAskers(plan.hosts(), plan::announcerFor) <= 64);
    assertTrue(mostAskers(plan.loadHosts(), plan::manifestSourceFor) <= 2);
  }

  @Test
  void everyHostLearnsTheStartInTwoSteps() throws IOException {
    Plan plan = thousandMachines();
    Host first = plan.loadHosts().getFirst();
    for (Host host : plan.hosts()) {
      assertEquals(first, plan.announcerFor(plan.announcerFor(host)));
    }
  }

  private static long mostAskers(List<Host> askers, UnaryOperator<Host> asked) {
    return Collections.max(askers.stream().collect(groupingBy(asked, counting())).values());
  }

  private static Plan thousandMachines() throws IOException {
    Workload workload = WorkloadFile.read(Path.of("../workloads/thousand-machines.json"));
    String list = Files.readString(Path.of("../workloads/thousand-machines.hosts"));
    List<Host> hosts = HostList.parse(list, workload.replicas());
    return new Plan(Plan.VERSION, "run", "election", workload, hosts, false, false);
  }
}
