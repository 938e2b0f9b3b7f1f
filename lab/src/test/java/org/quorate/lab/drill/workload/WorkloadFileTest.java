package org.quorate.lab.drill.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.lab.drill.DrillJson;
import org.quorate.lab.drill.Workloads;

class WorkloadFileTest {
  @Test
  void everyExampleSurvivesWritingAndReading() throws IOException {
    try (Stream<Path> listing = Files.list(Path.of("../workloads"))) {
      List<Path> files = listing.filter(file -> file.toString().endsWith(".json")).toList();
      assertFalse(files.isEmpty());
      for (Path file : files) {
        Workload workload = WorkloadFile.read(file);
        assertEquals(workload, WorkloadFile.parse(DrillJson.pretty(workload).getBytes(UTF_8)));
      }
    }
  }

  @Test
  void defaultsAreSevenReplicasAndNoTrouble() {
    Workload workload =
        Workloads.parse(
            "{'members': 9, 'yes_share': [1], 'phases': [{'seconds': 1, 'from_per_s': 0, 'to_per_s': 9}]}");
    assertEquals(7, workload.replicas());
    assertEquals(0, workload.boothZipf());
    assertNull(workload.closeAtS());
    assertEquals(List.of(), workload.faults());
  }

  @Test
  void aSiteIsItsAuthorityAndItsReplicaAndAFaultMayRecur() {
    Workload workload =
        Workloads.steady(
            1,
            10,
            """
            'faults': [{'at_s': 1, 'kind': 'pause', 'target': 'site:4'},
              {'at_s': 2, 'kind': 'lie', 'how': 'censor', 'target': 'site:2'},
              {'at_s': 3, 'for_s': 1, 'kind': 'isolate', 'target': 'site:6', 'times': 2, 'every_s': 2.5}]""");
    assertEquals(
        List.of(
            "1.0 pause authority:4",
            "1.0 pause replica:4",
            "2.0 censor replica:2",
            "3.0 isolate authority:6",
            "5.5 isolate authority:6"),
        workload.faults().stream().map(fault -> fault.atS() + " " + fault.label()).toList());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'race_shar': 0.1                                                             | unknown field "race_shar"
          'race_share': 1.5                                                            | race_share must be a number from 0 to 1
          'race_share': '0.1'                                                          | race_share must be a number
          'race_share': 0.6, 'abandon_share': 0.6                                      | add up to more than 1
          'seed': 2                                                                    | bad JSON on line 2
          'deadline': {'at_s': 1, 'after_voters': true}                                | after_voters needs extend_at_s
          'close_at_s': -1                                                             | close_at_s must be
          'faults': [{'at_s': 1, 'kind': 'melt', 'target': 'replica:1'}]               | faults, item 1: kind is "melt"
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'replica:5'}]               | the last is replica:4
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'replica:0'}]               | (from 1)
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'authority:leader'}]        | replica:leader
          'faults': [{'kind': 'kill', 'target': 'replica:1'}]                          | "at_s" is missing
          'faults': [{'at_s': 1, 'kind': 'lie', 'target': 'replica:1'}]                | a lie needs "how"
          'faults': [{'at_s': 1, 'kind': 'lie', 'target': 'replica:1', 'how': 'stall'}] | lie for the role authority
          'faults': [{'at_s': 1, 'kind': 'rollback', 'target': 'replica:1'}]           | needs "age_s"
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'site:8'}]                  | the last is site:7
          'faults': [{'at_s': 1, 'kind': 'lie', 'target': 'site:5', 'how': 'censor'}]  | lie for the role replica
          'faults': [{'at_s': 1, 'kind': 'slow-disk', 'target': 'site:1'}]             | needs "delay_ms"
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'site:1', 'free_mib': 1}]   | only full-disk
          'faults': [{'at_s': 1, 'kind': 'kill', 'target': 'site:1', 'times': 3}]      | both times and every_s
          'member_round_trip_ms': {'from': 50, 'to': 20}                               | to must be a whole number from 50
          'sealer_zipf': 1                                                             | "voters": "home"
          """)
  void aMistakeIsNamed(String fields, String expected) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> Workloads.steady(1, 10, fields))
            .getMessage();
    assertTrue(message.contains(expected), message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          []                                                                                                | expected an object
          {'members': 5, 'yes_share': [1], 'phases': [{'seconds': 1, 'from_per_s': 9, 'to_per_s': 9}]}      | raise members
          {'members': 5, 'yes_share': [], 'phases': []}                                                     | yes_share must be a list
          {'members': 5.5}                                                                                  | whole number
          {'replicas': 5}                                                                                   | 3f + 1
          """)
  void anImpossibleWorkloadIsRefused(String json, String expected) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> Workloads.parse(json)).getMessage();
    assertTrue(message.contains(expected), message);
  }
}
