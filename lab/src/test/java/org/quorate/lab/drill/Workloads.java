package org.quorate.lab.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.drill.workload.WorkloadFile;

/** Workloads for tests, written as JSON with single quotes. */
public final class Workloads {
  private Workloads() {}

  public static Workload parse(String json) {
    return WorkloadFile.parse(json.replace('\'', '"').getBytes(UTF_8));
  }

  /** Four replicas, two questions and a steady rate, with any further fields. */
  public static Workload steady(int seconds, int perSecond, String more) {
    return parse(
        """
        {'seed': 1, 'members': %d, 'replicas': 4, 'yes_share': [0.5, 0.8],
         'phases': [{'seconds': %d, 'from_per_s': %d, 'to_per_s': %d}] %s}"""
            .formatted(
                2 * seconds * perSecond,
                seconds,
                perSecond,
                perSecond,
                more.isEmpty() ? "" : "," + more));
  }
}
