package org.quorate.lab.drill.fleet;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.Workloads;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.TerminalReport;
import org.quorate.lab.drill.time.Breakdown;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.protocol.roll.Roll;

/** The commands for separate machines, with each host a range of loopback ports and a folder. */
@Timeout(600)
class FleetTest {
  private static final PrintStream QUIET = new PrintStream(OutputStream.nullOutputStream());

  @Test
  void sharesOfTheLoadMergeIntoOneCheck(@TempDir Path folder) throws Exception {
    Workload workload =
        Workloads.steady(
            4,
            20,
            "'faults': [{'at_s': 1, 'for_s': 1, 'kind': 'pause', 'target': 'replica:leader'}]");
    List<Background<Boolean>> running = new ArrayList<>();
    try (PortBlock ports = PortBlock.reserve()) {
      StringBuilder hosts = new StringBuilder();
      for (String roles :
          List.of(
              "replica replica replica replica authority authority authority load",
              "authority authority authority authority replica:1 sequencer:1",
              "authority:2 counter:2 shard:2",
              "load",
              "lights")) {
        hosts.append(ports.nextAddress()).append(' ').append(roles).append('\n');
        roles.chars().filter(c -> c == ' ').forEach(_ -> ports.nextAddress());
        ports.nextAddress();
      }
      PlanFolder.write(
          folder.resolve("plan"),
          workload.with("voters", "home"),
          HostList.parse(hosts.toString(), 4),
          false,
          false);
      PlanFolder plan = PlanFolder.read(folder.resolve("plan"));
      for (Host host : plan.plan().nodeHosts()) {
        running.add(new Background<>("nodes", () -> runNodes(plan, host, folder)));
      }
      for (Host host : plan.plan().hosts().stream().filter(Host::runsLoadCommand).toList()) {
        running.add(new Background<>("load", () -> runLoad(plan, host, folder)));
      }

      Report report = FleetCheck.run(plan, folder.resolve("out"), null, QUIET);

      assertTrue(report.ok(), TerminalReport.render(report));
      assertNotNull(report.yes());
      assertTheRollIsRight(
          LocalElection.open(
              dataOf(plan.plan().nodeHosts().getFirst(), folder).resolve(plan.plan().election())));
      assertEquals(report.attempts().get("first").get("receipt"), report.ballots());
      assertEquals(2, report.roles().get("voters").processes());
      assertEquals(
          Set.of("authority", "counter", "lights", "replica", "sequencer", "shard", "voters"),
          report.roles().keySet());
      assertEquals(5, report.time().machines().size());
      var first = report.time().windows().getFirst();
      assertEquals(report.roles().keySet(), first.roles().keySet());
      assertEquals(
          Set.of("start", "set-up", "ready", "voters", "tally"),
          report.time().phases().stream().map(Breakdown.Finish::phase).collect(toSet()));
    } finally {
      running.forEach(Background::close);
    }
  }

  /** A wrong entry would show only for a member who comes to vote. */
  private static void assertTheRollIsRight(LocalElection election) {
    ElectionFolder files = election.folder();
    for (int member = 0; member < files.definition().rollSize(); member++) {
      byte[] key =
          Roll.keys(files.definition(), List.of(election.credentials().credential(member)));
      assertArrayEquals(key, files.rollKey(member));
    }
  }

  private static boolean runNodes(PlanFolder plan, Host host, Path folder) throws Exception {
    NodeHost.run(plan, host.name(), dataOf(host, folder), QUIET);
    return true;
  }

  private static boolean runLoad(PlanFolder plan, Host host, Path folder) throws Exception {
    LoadHost.run(plan, host.name(), dataOf(host, folder), null, QUIET);
    return true;
  }

  private static Path dataOf(Host host, Path folder) {
    return folder.resolve(host.name().replace(':', '-'));
  }
}
