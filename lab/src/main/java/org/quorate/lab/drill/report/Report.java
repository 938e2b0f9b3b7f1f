package org.quorate.lab.drill.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.check.PromiseVerdict;
import org.quorate.lab.drill.time.Breakdown;
import org.quorate.lab.drill.workload.Fault;

/** The contents of report.json; docs/drills.md explains each field. */
public record Report(
    int version,
    String name,
    boolean ok,
    List<PromiseVerdict> promises,
    long ballots,
    @Nullable List<Long> yes,
    List<Long> expectedYes,
    List<Integer> excludedAuthorities,
    Map<String, Map<String, Long>> attempts,
    double meanReceiptsPerS,
    double peakReceiptsPerS,
    Map<String, Waits> waits,
    Map<String, Worst> worst,
    List<Integer> stepBucketsMs,
    Map<String, Histogram> steps,
    List<FaultEffect> faults,
    List<FaultWindow> windows,
    List<Outage> outages,
    Backlog backlog,
    AfterClose afterClose,
    @Nullable Connections connections,
    RoleUsage servers,
    Map<String, RoleUsage> roles,
    List<Usage> processes,
    @Nullable Double closeAtS,
    @Nullable Double closeToTallyS,
    List<Integer> accusedReplicas,
    Map<String, Long> clientCounters,
    List<String> notes,
    List<Second> seconds,
    Breakdown time) {

  static final int VERSION = 1;

  /**
   * The waits of those who cast in the 10 s after a fault started, from 2 s after that until it
   * ended, and in the 10 s after it ended.
   */
  public record FaultEffect(
      Fault fault, Waits afterStart, Waits during, @Nullable Waits afterEnd) {}

  /**
   * A time with no quorum. It ends when the fault does, so a restart counts towards recovery.
   *
   * @param backlog the voters who were waiting when it ended
   * @param firstReceiptS from its end to the next receipt
   * @param drainS from its end until the last of the backlog had her answer
   */
  public record Outage(
      double fromS,
      @Nullable Double toS,
      long backlog,
      @Nullable Double firstReceiptS,
      @Nullable Double drainS) {}

  /**
   * The connections that one visit from home began, with its reloads, and the mean of its finished
   * handshakes.
   */
  public record Connections(double mean, long most, double handshakes) {}

  /** All processes of one role together; the peak is that of the largest. */
  public record RoleUsage(
      int processes,
      double cpuSeconds,
      long cpuUsPerBallot,
      long warmedCpuUsPerBallot,
      long peakMemoryMib) {}

  /**
   * One second of the load: how many pressed Cast and how long they waited, and how many got a
   * receipt.
   */
  public record Second(int arrivals, int receipts, int p50Ms, int p99Ms) {}
}
