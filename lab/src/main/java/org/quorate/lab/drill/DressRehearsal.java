package org.quorate.lab.drill;

import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.quorate.lab.drill.load.GeneratorPool;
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

  /** The same for voters at home, each of whom also brings a handshake. */
  private static final double WORTHWHILE_AT_HOME_PER_S = 200;

  /** What a core carries while its code is still being compiled. */
  private static final double PER_S_PER_CORE = 50;

  private static final double SECONDS = 20;

  /** What is left to compile would take the few cores that confined servers have. */
  private static final double CONFINED_SECONDS = 45;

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

  /** The throwaway election's workload, if this one is fast enough or its servers are confined. */
  static Optional<Workload> before(Workload real) {
    boolean confined = real.serverCores() > 0;
    double worthwhile =
        real.voters() == Workload.Voters.HOME ? WORTHWHILE_AT_HOME_PER_S : WORTHWHILE_PER_S;
    if (real.peakPerS() < worthwhile && !confined) {
      return Optional.empty();
    }
    double wanted = confined ? WORTHWHILE_PER_S : real.peakPerS();
    double rate = Math.min(wanted, PER_S_PER_CORE * Runtime.getRuntime().availableProcessors());
    double seconds = confined ? CONFINED_SECONDS : SECONDS;
    Map<String, Object> fields = new HashMap<>(SHARES);
    fields.put("members", (int) (rate * seconds));
    fields.put("phases", List.of(new Phase(seconds, rate / 10, rate)));
    fields.put("replicas", real.replicas());
    fields.put("workers", real.workers());
    fields.put("round_trip_ms", real.roundTripMs());
    fields.put("yes_share", real.yesShare());
    fields.put("question_kinds", real.questionKinds());
    fields.put("voters", real.voters());
    fields.put("server_cores", real.serverCores());
    fields.put("direct", real.direct());
    fields.put("reading_s", Math.min(real.readingS(), LONGEST_READING_S));
    return Optional.of(WorkloadFile.of(fields));
  }

  static void play(Workload workload, LocalRig rig, GeneratorPool generators)
      throws IOException, InterruptedException {
    rig.awaitReady(generators, workload);
    var _ = generators.play(Instant.now(), _ -> {});
  }
}
