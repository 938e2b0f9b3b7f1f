package org.quorate.lab.drill.fleet;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.lab.drill.cluster.NodeSpec;
import org.quorate.lab.drill.workload.WorkloadFile;

class HostListTest {
  private static final String COMPLETE =
      "a" + " replica".repeat(4) + "\nb" + " authority".repeat(7) + "\nc load # voters\n\n";

  @Test
  void rolesBecomeProcessesWithTheirOwnPorts() {
    List<Host> hosts = HostList.parse(COMPLETE + "a:9000 replica:2 counter:3 shard:3 load", 4);
    Host last = hosts.getLast();
    assertEquals(
        List.of("replica-2-worker-2", "authority-3-counter-1", "authority-3-shard-1"),
        last.nodes().stream().map(NodeSpec::name).toList());
    assertEquals(List.of("a:9006"), last.nodes().get(1).shards());
    assertEquals(List.of(0, 0, 1, 2), hosts.stream().map(Host::loadShare).toList());
  }

  @Test
  void aRangeStandsForALineWithEachNumber() {
    List<Host> hosts = HostList.parse(COMPLETE + "v{9..10}.example:8000 load", 4);
    assertEquals(
        List.of("a", "b", "c", "v9.example:8000", "v10.example:8000"),
        hosts.stream().map(Host::name).toList());
  }

  @ParameterizedTest
  @CsvSource({
    "burst-large, 25",
    "burst-small, 25",
    "cost-from-home, 25",
    "eight-times, 264",
    "faults-in-turn, 13",
    "forty-million, 63",
    "kestrel-evening, 82",
    "kestrel-evening-third, 25",
    "kestrel-sites-fail, 74",
    "kestrel-triple-crowd, 90",
    "thousand-board, 223",
    "thousand-machines, 999",
    "three-down, 13"
  })
  void eachExampleFitsItsWorkload(String name, int machines) throws IOException {
    int replicas = WorkloadFile.read(Path.of("../workloads", name + ".json")).replicas();
    String list = Files.readString(Path.of("../workloads", name + ".hosts"));
    assertEquals(
        machines, HostList.parse(list, replicas).stream().map(Host::machine).distinct().count());
  }

  @Test
  void eachLoadOnALineIsAGeneratorWithItsOwnPort() {
    List<Host> hosts = HostList.parse(COMPLETE + "m:9000 replica:2 load load load", 4);
    assertEquals(
        List.of("m:9000 m:9001 2", "m:9000+2 m:9004 3", "m:9000+3 m:9005 4"),
        hosts.stream()
            .filter(host -> host.machine().equals("m:9000"))
            .map(host -> host.name() + " " + host.loadAddress() + " " + host.loadShare())
            .toList());
  }

  @Test
  void withoutRolesEveryHostGetsWork() {
    for (int count : new int[] {1, 2, 5, 30, 200}) {
      String text =
          IntStream.range(0, count).mapToObj(i -> "h" + i).collect(Collectors.joining("\n"));
      for (Host host : HostList.parse(text, 10)) {
        assertTrue(host.loadShare() > 0 || !host.nodes().isEmpty());
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          d;reboot load             | must start with HOST
          a load                    | needs port 7100
          d replica:5               | no replica:5
          d{3..1} load              | runs backwards
          d worker                  | the role "worker"
          d counter:1 counter:1     | has a counter already
          """)
  void aBadLineIsNamed(String line, String expected) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> HostList.parse(COMPLETE + line, 4))
            .getMessage();
    assertTrue(message.contains(expected), message);
  }

  @Test
  void aMissingOrganisationIsNamed() {
    String message =
        assertThrows(IllegalArgumentException.class, () -> HostList.parse(COMPLETE, 7))
            .getMessage();
    assertTrue(message.contains("replica:5"), message);
  }
}
