package org.quorate.lab.drill;

import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quorate.lab.drill.load.LoadGenerator;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.drill.workload.Workload.Phase;
import org.quorate.lab.drill.workload.WorkloadFile;

/**
 * A throwaway election that the same JVMs play first. A real election's peak meets servers that
 * have run for days, where a drill's would meet the interpreter. The two elections share no key,
 * credential, connection or file, so only compiled code carries over.
 */
final class DressRehearsal {
  /** Below this many voters a second, cold JVMs keep up. */
  private static final double WORTHWHILE_PER_S = 500;

  /** What a core carries while its code is still being compiled. */
  private static final double PER_S_PER_CORE = 50;

  private static final double SECONDS = 20;

  private static final double LONGEST_READING_S = 0.5;

  /** A few of each kind of visitor, so that their code is compiled too. */
  private static final Map<String, Double> SHARES =
      Map.of(
          "repeat_share",
          0.03,
          "race_share",
          0.005,
          "malformed_share",
          0.005,
          "abandon_share",
          0.01,
          "lost_reply_share",
          0.005);

  private DressRehearsal() {}

  /** The throwaway election's workload, if this one is fast enough to need it. */
  static Optional<Workload> before(Workload real) {
    double peak =
        real.phases().stream().mapToDouble(p -> Math.max(p.fromPerS(), p.toPerS())).max().orElse(0);
    if (peak < WORTHWHILE_PER_S) {
      return Optional.empty();
    }
    double rate = Math.min(peak, PER_S_PER_CORE * Runtime.getRuntime().availableProcessors());
    Map<String, Object> fields = new HashMap<>(SHARES);
    fields.put("members", (int) (rate * SECONDS));
    fields.put("phases", List.of(new Phase(SECONDS, rate / 10, rate)));
    fields.put("replicas", real.replicas());
    fields.put("yes_share", real.yesShare());
    fields.put("question_kinds", real.questionKinds());
    fields.put("voters", real.voters());
    fields.put("direct", real.direct());
    fields.put("reading_s", Math.min(real.readingS(), LONGEST_READING_S));
    return Optional.of(WorkloadFile.of(fields));
  }

  static void play(Workload workload, LocalRig rig) throws IOException, InterruptedException {
    try (LoadGenerator generator = rig.readyGenerator(workload)) {
      generator.run(new LoadClock(Instant.now()), _ -> {});
    }
  }
}
