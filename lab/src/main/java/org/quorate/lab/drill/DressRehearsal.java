package org.quorate.lab.drill;

import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.lab.drill.cluster.FaultPlayer;
import org.quorate.lab.drill.load.GeneratorPool;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.drill.workload.Workload.Phase;
import org.quorate.lab.drill.workload.WorkloadFile;

/**
 * A throwaway election that the same JVMs play first. A real election's peak meets servers that
 * have run for days, where a drill's would meet the interpreter. The two elections share no key,
 * credential, connection or file, so only compiled code carries over.
 */
public final class DressRehearsal {
  /** For the report. */
  public static final String NOTE = "The JVMs had first played a throwaway election.";

  /** Below this many voters a second, cold JVMs keep up. */
  private static final double WORTHWHILE_PER_S = 500;

  /** The same for voters at home, each of whom also brings a handshake. */
  private static final double WORTHWHILE_AT_HOME_PER_S = 200;

  /** What a core carries while its code is still being compiled. */
  private static final double PER_S_PER_CORE = 50;

  private static final double SECONDS = 20;

  /** What is left to compile would take the few cores that confined servers have. */
  private static final double CONFINED_SECONDS = 45;

  /** The part of their peak that cold servers carry. */
  private static final double COLD_PART = 0.4;

  /** Each of many small servers sees few ballots, and the real set-up runs meanwhile anyway. */
  private static final double FLEET_SECONDS = 40;

  /** The part of the time that passes before any node is cut off. */
  private static final double FIRST_CUT = 0.4;

  private static final double CUT_S = 4;
  private static final double OVERLAP_S = 1;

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
    return Optional.of(shapedLike(real, rate, confined ? CONFINED_SECONDS : SECONDS));
  }

  /** The throwaway election's workload on separate machines, which are sized for the real one. */
  public static Workload onSeparateMachines(Workload real) {
    return shapedLike(real, Math.max(1, real.peakPerS() * COLD_PART), FLEET_SECONDS);
  }

  private static Workload shapedLike(Workload real, double rate, double seconds) {
    Map<String, Object> fields = new HashMap<>(SHARES);
    fields.put("members", (int) Math.ceil(rate * seconds * 0.6));
    fields.put("phases", List.of(new Phase(seconds, rate / 10, rate)));
    fields.put("replicas", real.replicas());
    fields.put("workers", real.workers());
    fields.put("round_trip_ms", real.roundTripMs());
    fields.put("yes_share", real.yesShare());
    fields.put("question_kinds", real.questionKinds());
    fields.put("voters", real.voters());
    fields.put("server_cores", real.serverCores());
    fields.put("real_share", real.realPart());
    fields.put("direct", real.direct());
    fields.put("reading_s", Math.min(real.readingS(), LONGEST_READING_S));
    if (!real.faults().isEmpty()) {
      double firstS = seconds * FIRST_CUT;
      fields.put(
          "faults",
          Stream.concat(cutOff(real, 0, firstS), cutOff(real, 1, firstS + CUT_S - OVERLAP_S))
              .toList());
    }
    return WorkloadFile.of(fields);
  }

  /**
   * Cuts off as many nodes as may fail. Two such sets take turns, so that every node sees others
   * fail. While they overlap nobody can vote, and a line forms.
   */
  private static Stream<Fault> cutOff(Workload real, int turn, double atS) {
    int authorities = Workload.AUTHORITIES - Workload.THRESHOLD;
    int replicas = real.tolerated();
    return Stream.concat(
            IntStream.rangeClosed(1, authorities)
                .mapToObj(j -> Target.authority(turn * authorities + j)),
            IntStream.rangeClosed(1, replicas).mapToObj(r -> Target.replica(turn * replicas + r)))
        .map(node -> Fault.of(Fault.Kind.ISOLATE, node).happened(node, atS, CUT_S));
  }

  static void play(Workload workload, LocalRig rig, GeneratorPool generators)
      throws IOException, InterruptedException {
    rig.awaitReady(generators, workload);
    Instant start = Instant.now();
    rig.loadBegins(start);
    try (FaultPlayer faults =
        new FaultPlayer(
            workload.faults(), rig.cluster(), new LoadClock(start), rig.probe()::leader, _ -> {})) {
      var _ = generators.play(start, _ -> {});
      faults.await();
    }
  }
}
