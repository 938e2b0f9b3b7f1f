package org.quorate.operations;

/** The {@link Outlook} in Prometheus's format, for the shipped alerts. */
public final class StatusMetrics {
  private StatusMetrics() {}

  public static String of(ClusterStatus status) {
    Outlook outlook = status.outlook();
    LineForecast line = outlook.line();
    return gauge("problems", "Reasons why it cannot go on", status.problems().size())
        + gauge("spare_authorities", "How many more can fail", outlook.authorities().spare())
        + gauge("spare_replicas", "How many more can fail", outlook.replicas().spare())
        + gauge("last_margin", "Whether one more failure stops it", outlook.onLastMargin() ? 1 : 0)
        + gauge(
            "refused_addresses", "Those that browsers refuse", outlook.browsers().refused().size())
        + gauge("wait_seconds", "The wait at the middle authority", line.waitMs() / 1e3)
        + gauge("ballots", "Ballots on the board", (double) status.ballots());
  }

  private static String gauge(String name, String help, double value) {
    return "# HELP %1$s %2$s\n# TYPE %1$s gauge\n%1$s %3$s\n"
        .formatted("quorate_election_" + name, help, value);
  }
}
