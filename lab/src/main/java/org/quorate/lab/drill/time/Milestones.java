package org.quorate.lab.drill.time;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import org.quorate.lab.drill.Words;

/** When one machine finished each phase of a drill. */
public final class Milestones {
  /** In the order of a drill on separate machines. */
  public enum Phase {
    /** The drill's own process runs. */
    START,
    /** It has the files of the throwaway election. */
    WARM_UP_SET_UP,
    /** It has left the throwaway election. */
    WARM_UP,
    /** It has the election's files. */
    SET_UP,
    /** Its nodes would serve a voter, or its generator could play one. */
    READY,
    /** Its generator's voters have all finished. */
    VOTERS,
    /** Its counter publishes the tally. */
    TALLY;

    @Override
    public String toString() {
      return Words.of(this);
    }
  }

  private final Map<Phase, Instant> reached = new LinkedHashMap<>();

  public Milestones() {
    reached.put(Phase.START, ProcessHandle.current().info().startInstant().orElse(Instant.now()));
  }

  public synchronized void reach(Phase phase) {
    reached.putIfAbsent(phase, Instant.now());
  }

  synchronized Map<String, Double> secondsSince(Instant start) {
    Map<String, Double> seconds = new LinkedHashMap<>();
    reached.forEach(
        (phase, at) -> seconds.put(phase.toString(), Duration.between(start, at).toMillis() / 1e3));
    return seconds;
  }
}
