package org.quorate.lab.drill.workload;

import static java.util.Map.entry;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.quorate.lab.drill.workload.Workload.Phase;

/**
 * Two days of an election, pressed into some minutes: a first morning, a pause in which to upgrade,
 * the rest of that day, a night with no voters, and a last day that ends at its peak.
 *
 * @param pauseS when the pause begins
 */
public record LongElection(Workload workload, double pauseS) {
  /** Each stretch has its part of the time, and the part of the peak at which it ends. */
  private static final double[][] MORNING = {{0.06, 0.4}, {0.06, 0.4}};

  private static final double[][] DAY = {{0.1, 0.5}, {0.08, 0.3}, {0.1, 0.8}, {0.05, 0}};
  private static final double NIGHT = 0.15;
  private static final double[][] LAST_DAY = {{0.1, 0.4}, {0.1, 0.3}, {0.12, 1}, {0.08, 1}};

  /** The last voters finish in it, and then every node starts again. */
  private static final double PAUSE = 0.04;

  private static final double LEAST_PAUSE_S = 45;

  private static final int QUESTIONS = 18;

  /** It lasts for so many seconds and the pause. */
  public static LongElection draw(long seed, int replicas, double seconds, double peakPerS) {
    List<Phase> phases = curve(MORNING, seconds, peakPerS);
    double pauseS = phases.stream().mapToDouble(Phase::seconds).sum();
    double backS = pauseS + Math.max(LEAST_PAUSE_S, Math.rint(PAUSE * seconds));
    phases.add(new Phase(backS - pauseS, 0, 0));
    phases.addAll(curve(DAY, seconds, peakPerS));
    phases.add(new Phase(Math.rint(NIGHT * seconds), 0, 0));
    phases.addAll(curve(LAST_DAY, seconds, peakPerS));
    double voters = phases.stream().mapToDouble(Phase::expectedVoters).sum();
    double endS = phases.stream().mapToDouble(Phase::seconds).sum();
    double[] yes =
        new SplittableRandom(seed).ints(QUESTIONS, 0, 101).mapToDouble(n -> n / 100.0).toArray();
    return new LongElection(
        WorkloadFile.of(
            Map.ofEntries(
                entry("name", "long-" + seed),
                entry("seed", seed),
                entry("members", (int) Math.ceil(voters * 1.2) + 100),
                entry("replicas", replicas),
                entry("yes_share", yes),
                entry("phases", phases),
                entry("voters", Workload.Voters.HOME),
                entry("reading_s", 3),
                entry("repeat_share", 0.03),
                entry("repeat_zipf", 1.2),
                entry("race_share", 0.002),
                entry("malformed_share", 0.002),
                entry("abandon_share", 0.01),
                entry("lost_reply_share", 0.002),
                entry("reload_share", 0.2),
                entry("amend_share", 0.005),
                entry("faults", RandomFaults.spread(seed, replicas, backS, endS)))),
        pauseS);
  }

  /** The voters who come before the pause, as a workload of their own. */
  public Workload morning() {
    return workload.with("phases", workload.phases().subList(0, MORNING.length));
  }

  private static List<Phase> curve(double[][] stretches, double seconds, double peakPerS) {
    List<Phase> phases = new ArrayList<>();
    double from = 0;
    for (double[] stretch : stretches) {
      phases.add(new Phase(Math.rint(stretch[0] * seconds), from, stretch[1] * peakPerS));
      from = stretch[1] * peakPerS;
    }
    return phases;
  }
}
