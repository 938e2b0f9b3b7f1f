package org.quorate.lab.drill.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LightFaultTest {
  @Test
  void aWorkloadKeepsThemWhenAnotherFieldChanges() {
    Workload workload = parse("\"how\": \"replay\", \"age_s\": 3").with("seed", 5);
    assertEquals(
        List.of(new LightFault(2, LightFault.How.REPLAY, 3.0, null)), workload.lightFaults());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"how\": \"replay\" | needs \"age_s\"",
        "\"how\": \"freeze\", \"age_s\": 1 | nothing else takes it",
        "\"how\": \"replay\", \"age_s\": 601 | from 0 to 600",
        "\"how\": \"forge\" | withhold"
      })
  void aWrongOneIsRefusedByName(String fields, String why) {
    String message = assertThrows(IllegalArgumentException.class, () -> parse(fields)).toString();
    assertTrue(message.contains("light_faults, item 1") && message.contains(why), message);
  }

  private static Workload parse(String fields) {
    return WorkloadFile.parse(
        """
        {"members": 9, "yes_share": [0.5], "phases": [{"seconds": 1, "from_per_s": 1, "to_per_s": 1}],
         "light_faults": [{"at_s": 2, %s}]}
        """
            .formatted(fields)
            .getBytes(UTF_8));
  }
}
