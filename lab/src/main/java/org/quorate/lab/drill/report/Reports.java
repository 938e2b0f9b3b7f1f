package org.quorate.lab.drill.report;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.DrillJson;
import org.quorate.lab.drill.check.Checker;
import org.quorate.lab.drill.check.ExpectedCounts;
import org.quorate.lab.drill.check.Observations;
import org.quorate.lab.drill.check.PromiseVerdict;
import org.quorate.lab.drill.check.RecordFacts;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.AttemptRecord.Kind;
import org.quorate.lab.drill.report.Report.FaultEffect;
import org.quorate.lab.drill.report.Report.Outage;
import org.quorate.lab.drill.report.Report.RoleUsage;
import org.quorate.lab.drill.report.Report.Second;
import org.quorate.lab.drill.report.Timeline.Period;
import org.quorate.lab.drill.report.Timeline.Span;
import org.quorate.lab.drill.time.Breakdown;
import org.quorate.lab.drill.time.GeneratorLag;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Schedule;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.net.Metrics;

/** Checks a finished drill and works out its figures. */
public final class Reports {
  /** The peak rate is the best mean over this many seconds, which smooths out chance. */
  private static final int PEAK_WINDOW_S = 5;

  /** A shorter time would take for capacity the burst of receipts that follows a stall. */
  private static final int CAPACITY_WINDOW_S = 20;

  private Reports() {}

  public static Report make(
      Workload workload,
      Observations seen,
      RecordFacts record,
      List<Usage> usage,
      @Nullable Double closeToTallyS,
      Map<String, Long> clientCounters,
      Map<String, Histogram> steps,
      Breakdown.Timings timings,
      List<String> notes) {
    List<PromiseVerdict> verdicts = Checker.check(workload, seen, record);
    List<AttemptRecord> voters =
        seen.history().stream()
            .filter(a -> a.kind() == Kind.FIRST || a.kind() == Kind.RACE)
            .toList();
    long ballots = Arrays.stream(record.memberAt()).filter(member -> member >= 0).count();
    Timeline timeline = new Timeline(seen.faults(), workload.tolerated());
    List<Second> seconds = seconds(voters);
    long receipts = voters.stream().filter(AttemptRecord::hasReceipt).count();
    int lastMs =
        voters.stream()
            .filter(AttemptRecord::hasReceipt)
            .mapToInt(AttemptRecord::endedMs)
            .max()
            .orElse(0);
    double closeS = seen.closeOrderedMs() / 1000.0;
    long warmed =
        voters.stream()
            .filter(a -> a.hasReceipt() && a.endedMs() >= workload.warmedS() * 1000)
            .count();
    List<Usage> servers = usage.stream().filter(Usage::ofAServer).toList();
    Breakdown time = Breakdown.of(workload, seen.faults(), voters, closeS, timings);
    return new Report(
        Report.VERSION,
        workload.name(),
        verdicts.stream().allMatch(PromiseVerdict::held),
        verdicts,
        ballots,
        record.yes(),
        new ExpectedCounts(workload, seen.history()).total(),
        record.excluded().stream().sorted().toList(),
        outcomes(seen.history()),
        round(receipts * 1000.0 / Math.max(1, lastMs)),
        round(bestRate(seconds, PEAK_WINDOW_S)),
        waits(workload, voters, timeline),
        worst(workload, voters, seen.closeOrderedMs()),
        Metrics.TIMER_BUCKETS_MS,
        steps,
        seen.faults().stream().map(fault -> effect(fault, voters)).toList(),
        FaultWindow.of(seen.faults(), voters, closeS),
        timeline.outages().stream().map(span -> outage(span, voters)).toList(),
        Backlog.of(
            voters, seconds, bestRate(seconds, CAPACITY_WINDOW_S), timeline.outages(), closeS),
        AfterClose.of(seen.history(), seen.closeOrderedMs(), record.memberAt()),
        connections(clientCounters),
        together(servers, receipts, warmed),
        roles(usage, receipts, warmed),
        usage,
        closeS,
        closeToTallyS == null ? null : round(closeToTallyS),
        seen.accused().stream().sorted().toList(),
        clientCounters,
        Stream.concat(notes.stream(), GeneratorLag.note(time.generators()).stream()).toList(),
        seconds,
        time);
  }

  /** Writes report.json and report.html. */
  public static void write(Report report, Path folder) throws IOException {
    Files.writeString(folder.resolve("report.json"), DrillJson.pretty(report));
    Files.writeString(folder.resolve("report.html"), HtmlReport.render(report));
  }

  private static Map<String, Map<String, Long>> outcomes(List<AttemptRecord> history) {
    Map<String, Map<String, Long>> counts = new LinkedHashMap<>();
    history.stream()
        .collect(
            groupingBy(
                AttemptRecord::kind, TreeMap::new, groupingBy(AttemptRecord::outcome, counting())))
        .forEach(
            (kind, outcomes) -> {
              Map<String, Long> named = new LinkedHashMap<>();
              new TreeMap<>(outcomes).forEach((outcome, n) -> named.put(outcome.toString(), n));
              counts.put(kind.toString(), named);
            });
    return counts;
  }

  private static Map<String, Waits> waits(
      Workload workload, List<AttemptRecord> voters, Timeline timeline) {
    Map<String, Waits> waits = new LinkedHashMap<>();
    waits.put("all", Waits.of(voters.stream()));
    for (Period period : Period.values()) {
      waits.put(
          period.name().toLowerCase(Locale.ROOT),
          Waits.of(voters.stream().filter(a -> timeline.isIn(period, a.castMs() / 1000.0))));
    }
    byHaste(
            workload,
            voters.stream().filter(a -> timeline.isIn(Period.HEALTHY, a.castMs() / 1000.0)))
        .forEach((kind, some) -> waits.put("healthy_" + kind, Waits.of(some.stream())));
    return waits;
  }

  private static Map<String, List<AttemptRecord>> byHaste(
      Workload workload, Stream<AttemptRecord> voters) {
    return voters.collect(
        groupingBy(
            a -> Schedule.isHasty(workload, a.member()) ? "hasty" : "reviewing",
            TreeMap::new,
            toList()));
  }

  private static Map<String, Worst> worst(
      Workload workload, List<AttemptRecord> voters, long closeMs) {
    Map<String, List<AttemptRecord>> kinds = byHaste(workload, voters.stream());
    kinds.put("all", voters);
    Map<String, Worst> worst = new TreeMap<>();
    kinds.forEach((kind, some) -> worst.compute(kind, (_, _) -> Worst.of(some, closeMs)));
    return worst;
  }

  private static FaultEffect effect(Fault fault, List<AttemptRecord> voters) {
    return new FaultEffect(
        fault,
        waitsAfter(fault.atS(), voters),
        waitsIn(new Span(fault.atS() + Timeline.NOTICED_S, fault.endS()), voters),
        fault.forS() == null ? null : waitsAfter(fault.endS(), voters));
  }

  private static Waits waitsAfter(double seconds, List<AttemptRecord> voters) {
    return waitsIn(new Span(seconds, seconds + Timeline.AFTER_FAULT_S), voters);
  }

  private static Waits waitsIn(Span span, List<AttemptRecord> voters) {
    return Waits.of(castIn(span, voters));
  }

  static Stream<AttemptRecord> castIn(Span span, List<AttemptRecord> voters) {
    return voters.stream().filter(a -> span.contains(a.castMs() / 1000.0));
  }

  private static Outage outage(Span span, List<AttemptRecord> voters) {
    if (Double.isInfinite(span.toS())) {
      return new Outage(span.fromS(), null, 0, null, null);
    }
    double backMs = span.toS() * 1000;
    List<AttemptRecord> later = voters.stream().filter(a -> a.endedMs() >= backMs).toList();
    List<AttemptRecord> backlog = later.stream().filter(a -> a.castMs() < backMs).toList();
    // Only those who came after it began: an earlier ballot may have been on the board already.
    Stream<AttemptRecord> served =
        later.stream().filter(a -> a.hasReceipt() && a.castMs() >= span.fromS() * 1000);
    return new Outage(
        round(span.fromS()),
        round(span.toS()),
        backlog.size(),
        since(backMs, served.mapToInt(AttemptRecord::endedMs).min()),
        since(backMs, backlog.stream().mapToInt(AttemptRecord::endedMs).max()));
  }

  private static @Nullable Double since(double fromMs, OptionalInt atMs) {
    return atMs.isPresent() ? round((atMs.getAsInt() - fromMs) / 1000) : null;
  }

  private static Report.@Nullable Connections connections(Map<String, Long> counters) {
    long visits = counters.getOrDefault(Counters.VISITS, 0L);
    return visits == 0
        ? null
        : new Report.Connections(
            round((double) counters.getOrDefault(Counters.CONNECTIONS, 0L) / visits),
            counters.getOrDefault(Counters.MAX_CONNECTIONS, 0L),
            round((double) counters.getOrDefault(Counters.HANDSHAKES, 0L) / visits));
  }

  private static Map<String, RoleUsage> roles(List<Usage> usage, long ballots, long warmed) {
    Map<String, RoleUsage> roles = new TreeMap<>();
    usage.stream()
        .collect(groupingBy(Usage::role))
        .forEach((role, processes) -> roles.put(role, together(processes, ballots, warmed)));
    return roles;
  }

  private static RoleUsage together(List<Usage> processes, long ballots, long warmed) {
    double cpu = processes.stream().mapToDouble(Usage::cpuSeconds).sum();
    return new RoleUsage(
        processes.size(),
        round(cpu),
        microsEach(cpu, ballots),
        microsEach(processes.stream().mapToDouble(Usage::warmedCpuSeconds).sum(), warmed),
        processes.stream().mapToLong(Usage::peakMemoryBytes).max().orElse(0) >> 20);
  }

  private static long microsEach(double seconds, long ballots) {
    return ballots == 0 ? 0 : Math.round(seconds * 1e6 / ballots);
  }

  private static List<Second> seconds(List<AttemptRecord> voters) {
    int length =
        voters.stream().mapToInt(a -> Math.max(a.castMs(), a.endedMs()) / 1000 + 1).max().orElse(0);
    int[] receipts = new int[length];
    voters.stream().filter(AttemptRecord::hasReceipt).forEach(a -> receipts[a.endedMs() / 1000]++);
    Map<Integer, List<AttemptRecord>> arrivals =
        voters.stream().collect(groupingBy(a -> a.castMs() / 1000, toList()));
    List<Second> seconds = new ArrayList<>();
    for (int s = 0; s < length; s++) {
      List<AttemptRecord> arrived = arrivals.getOrDefault(s, List.of());
      Waits waits = Waits.of(arrived.stream());
      seconds.add(new Second(arrived.size(), receipts[s], waits.p50Ms(), waits.p99Ms()));
    }
    return seconds;
  }

  private static double bestRate(List<Second> seconds, int overS) {
    int window = Math.min(overS, seconds.size());
    double peak = 0;
    for (int s = 0; window > 0 && s + window <= seconds.size(); s++) {
      int sum = seconds.subList(s, s + window).stream().mapToInt(Second::receipts).sum();
      peak = Math.max(peak, (double) sum / window);
    }
    return peak;
  }

  static double round(double value) {
    return Math.round(value * 1000) / 1000.0;
  }
}
