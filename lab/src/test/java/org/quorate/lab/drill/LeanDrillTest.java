package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.TerminalReport;
import org.quorate.lab.drill.workload.Schedule;
import org.quorate.lab.drill.workload.Workload;

@Timeout(600)
class LeanDrillTest {
  @Test
  void votersWithNoSecretsAreCountedWithAndWithoutAnAuthority(@TempDir Path out) throws Exception {
    Workload workload =
        Workloads.steady(
            8,
            10,
            """
            'voters': 'home', 'real_share': 0, 'reading_s': 1, 'round_trip_ms': 10,
            'repeat_share': 0.1, 'race_share': 0.05, 'malformed_share': 0.05, 'abandon_share': 0.05,
            'lost_reply_share': 0.05, 'faults': [{'at_s': 6, 'kind': 'kill', 'target': 'authority:2'}]""");
    var quiet = new PrintStream(OutputStream.nullOutputStream());

    Report report = LocalDrill.run(workload, workload.questionTexts(), out, true, quiet);

    assertTrue(report.ok(), TerminalReport.render(report));
    assertTrue(Objects.requireNonNull(report.clientCounters().get("standby_slots")) > 0);
  }

  @Test
  void allAreRealIfANodeLiesOrFewComeAndOtherwiseAFew() {
    String lie = "'faults': [{'at_s': 1, 'kind': 'lie', 'how': 'bad-mask', 'target': 'site:1'}]";
    assertEquals(3200, real(Workloads.steady(1, 1600, lie).with("real_share", 0)));
    assertEquals(3200, real(Workloads.steady(16, 100, "")));
    assertEquals(100, real(Workloads.steady(1, 1600, "")), 40.0);
  }

  private static int real(Workload workload) {
    return (int)
        IntStream.range(0, workload.members()).filter(m -> Schedule.isReal(workload, m)).count();
  }
}
