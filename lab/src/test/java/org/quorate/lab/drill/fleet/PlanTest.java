package org.quorate.lab.drill.fleet;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.drill.workload.WorkloadFile;

class PlanTest {
  @Test
  void noneOfAThousandHostsIsPolledByMany() throws IOException {
    Plan plan = thousandMachines();
    assertTrue(mostAskers(plan.hosts(), plan::announcersFor) <= 100);
    assertTrue(mostAskers(plan.hosts(), plan::sourcesFor) <= 8);
  }

  @Test
  void everyHostLearnsTheStartInTwoStepsAndFromEitherOfTwo() throws IOException {
    Plan plan = thousandMachines();
    List<Host> first = plan.loadHosts().subList(0, 1);
    for (Host host : plan.hosts()) {
      List<Host> announcers = plan.announcersFor(host);
      assertTrue(announcers.equals(first) || Set.copyOf(announcers).size() == 2);
      announcers.forEach(announcer -> assertEquals(first, plan.announcersFor(announcer)));
    }
  }

  @Test
  void theElectionReachesEveryHostWhicheverOneIsLost() throws IOException {
    Plan plan = thousandMachines();
    Map<String, List<String>> sources = new LinkedHashMap<>();
    List<Host> others = new ArrayList<>(plan.nodeHosts().subList(1, plan.nodeHosts().size()));
    plan.hosts().stream().filter(host -> host.nodes().isEmpty()).forEach(others::add);
    for (Host host : others) {
      sources.put(host.name(), plan.sourcesFor(host).stream().map(Host::name).toList());
    }
    for (String lost : sources.keySet()) {
      Set<String> reached = new HashSet<>(Set.of(plan.nodeHosts().getFirst().name()));
      sources.forEach(
          (host, from) -> {
            if (!host.equals(lost) && from.stream().anyMatch(reached::contains)) {
              reached.add(host);
            }
          });
      assertEquals(sources.size(), reached.size(), "without " + lost);
    }
  }

  @Test
  void aFewStragglersAreLeftOnceNoneHasComeForHalfAMinute() {
    Instant now = Instant.EPOCH;
    Stragglers large = new Stragglers(1000);
    assertTrue(large.areAwaited(21, now));
    assertTrue(large.areAwaited(21, now.plusSeconds(600)));
    assertTrue(large.areAwaited(2, now.plusSeconds(601)));
    assertTrue(large.areAwaited(1, now.plusSeconds(630)));
    assertTrue(large.areAwaited(1, now.plusSeconds(659)));
    assertFalse(large.areAwaited(1, now.plusSeconds(660)));

    Stragglers small = new Stragglers(49);
    assertTrue(small.areAwaited(1, now));
    assertTrue(small.areAwaited(1, now.plusSeconds(600)));
    assertFalse(small.areAwaited(0, now.plusSeconds(601)));
  }

  private static long mostAskers(List<Host> askers, Function<Host, List<Host>> asked) {
    return Collections.max(
        askers.stream()
            .flatMap(asker -> asked.apply(asker).stream().distinct())
            .collect(groupingBy(Host::name, counting()))
            .values());
  }

  private static Plan thousandMachines() throws IOException {
    Workload workload = WorkloadFile.read(Path.of("../workloads/thousand-machines.json"));
    String list = Files.readString(Path.of("../workloads/thousand-machines.hosts"));
    List<Host> hosts = HostList.parse(list, workload.replicas());
    return new Plan(Plan.VERSION, "run", "election", workload, hosts, false, false);
  }
}
