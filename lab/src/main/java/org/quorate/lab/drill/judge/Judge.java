package org.quorate.lab.drill.judge;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.audit.Mirror;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.Progress;
import org.quorate.group.SigningKey;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.check.Checker;
import org.quorate.lab.drill.check.Observations;
import org.quorate.lab.drill.check.RecordFacts;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.HistoryFile;
import org.quorate.lab.drill.history.SeenHead;
import org.quorate.lab.drill.load.LoadSummary;
import org.quorate.lab.drill.report.Counters;
import org.quorate.lab.drill.report.Histogram;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.Reports;
import org.quorate.lab.drill.report.TimedStep;
import org.quorate.lab.drill.report.Usage;
import org.quorate.lab.drill.time.Breakdown;
import org.quorate.lab.drill.time.MachineTrace;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.PlannedDeadline;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;

/** Watches a drill, closes its election, takes and audits the record, and writes the report. */
public record Judge(
    Workload workload,
    Manifest manifest,
    SigningKey officerKey,
    Network network,
    LoadClock clock,
    Consumer<String> say) {

  /** The count is given up once no node's state has changed for this long. */
  private static final int PATIENCE_MS = 60_000;

  /** Clocks that are put forward then run into the deadline by themselves for this long. */
  private static final double LEAD_S = 3;

  private static final Duration POLL = Duration.ofMillis(100);

  /** Returns when the drill is over and its files are in {@code out}. The notes join the report. */
  public Report run(Stage stage, Path out, List<String> notes)
      throws IOException, InterruptedException {
    Officer officer = new Officer(manifest, officerKey, network, clock);
    Watcher watcher =
        new Watcher(
            manifest,
            network,
            out.resolve("evidence"),
            () -> officer.orderedMs() <= clock.millis(),
            say);
    List<Fault> faults;
    Map<Integer, List<Long>> published;
    try (watcher;
        Background<Boolean> _ = new Background<>("officer", () -> close(stage, officer))) {
      stage.awaitVoters();
      faults = stage.awaitFaults();
      clock.sleepUntil(workload.closesS());
      published = awaitCount(officer, Checker.dueToOpen(faults));
    }
    List<Usage> usage;
    List<Map<String, Histogram>> steps;
    List<String> allNotes = new ArrayList<>(notes);
    allNotes.addFirst(howPlayed(stage));
    List<MachineTrace.WithSteps> traces;
    List<LoadSummary.WithHistory> histories;
    try (var fetching = new Background<>("histories", stage::histories);
        var tracing = new Background<>("traces", stage::traces)) {
      usage = new ArrayList<>(stage.usage());
      steps = new ArrayList<>(new Probe(manifest, network).steps(_ -> true).values());
      allNotes.add(skippedProofs());
      stage.keepLogs(out.resolve("logs"));
      traces = tracing.join();
      histories = fetching.join();
    }
    say.accept("only the replicas are still needed, to copy the public record");
    List<LoadSummary> loads = new ArrayList<>();
    List<AttemptRecord> history = new ArrayList<>();
    Set<SeenHead> heads = new HashSet<>(watcher.heads());
    for (LoadSummary.WithHistory load : histories) {
      loads.add(load.summary());
      history.addAll(load.history());
      heads.addAll(load.summary().heads());
      usage.add(load.summary().usage());
      steps.addAll(load.summary().steps().values());
    }
    Path board = out.resolve("board");
    Optional<RecordFacts> uncopied;
    try (var copy = new Background<>("record", () -> copyRecord(board))) {
      history.sort(Comparator.comparingInt(AttemptRecord::arrivedMs));
      HistoryFile.write(out.resolve("history.jsonl"), history);
      writeReceipts(loads, out.resolve("receipts"));
      uncopied = copy.join();
    }
    stage.release();
    say.accept("the nodes and load generators are no longer needed");
    RecordFacts record = uncopied.orElseGet(() -> audit(board, heads));
    Observations seen =
        new Observations(
            history,
            loads.stream().mapToLong(LoadSummary::scheduled).sum(),
            heads,
            faults,
            officer.orderedMs(),
            watcher.openedEarly(),
            published,
            watcher.accused(),
            stage.crashes());
    Report report =
        Reports.make(
            workload,
            seen,
            record,
            usage,
            officer.closeToTallyS(),
            counters(loads),
            TimedStep.join(steps),
            new Breakdown.Timings(
                traces.stream().map(MachineTrace.WithSteps::machine).toList(),
                Stream.concat(
                        traces.stream().map(MachineTrace.WithSteps::steps),
                        loads.stream().map(LoadSummary::steps))
                    .toList(),
                officer.talliedS(),
                loads.stream().map(LoadSummary::lateMs).toList()),
            notes(loads, history, allNotes));
    Reports.write(report, out);
    return report;
  }

  private boolean close(Stage stage, Officer officer) throws IOException, InterruptedException {
    PlannedDeadline deadline = workload.deadline();
    if (deadline != null) {
      officer.awaitDeadlineAndTally(settle(deadline, stage, officer), say);
      return true;
    }
    Double closeAtS = workload.closeAtS();
    if (closeAtS == null) {
      stage.awaitVoters();
    } else {
      clock.sleepUntil(closeAtS);
      stage.holdClose();
    }
    officer.closeAndAwaitTally(say);
    return true;
  }

  /** Returns the second of the load at which the last deadline comes. */
  private double settle(PlannedDeadline deadline, Stage stage, Officer officer)
      throws IOException, InterruptedException {
    if (!deadline.afterVoters()) {
      officer.expectDeadline(deadline.lastS());
      return deadline.lastS();
    }
    stage.awaitVoters();
    clock.sleepUntil(deadline.lastS() - LEAD_S);
    double dueS = clock.seconds() + LEAD_S;
    // Before the clocks move, or a quick close could be taken for an early one.
    officer.expectDeadline(dueS);
    stage.setClocks(deadline.last(manifest.definition()), dueS);
    return dueS;
  }

  /**
   * Waits until the board is closed, every authority that is due has opened, and those that answer
   * have read all the openings. Returns the tallies that they publish.
   */
  private Map<Integer, List<Long>> awaitCount(Officer officer, Set<Integer> due)
      throws InterruptedException {
    Probe probe = new Probe(manifest, network);
    Map<String, Long> sizes = new TreeMap<>();
    int changedMs = clock.millis();
    while (clock.millis() < changedMs + PATIENCE_MS) {
      var replicas = probe.replicas();
      var authorities = probe.authorities();
      Map<String, Long> before = Map.copyOf(sizes);
      replicas.forEach((r, status) -> sizes.put("replica " + r, status.size()));
      authorities.forEach((j, status) -> sizes.put("authority " + j, status.size()));
      changedMs = before.equals(sizes) ? changedMs : clock.millis();
      List<Long> complete =
          replicas.values().stream()
              .filter(s -> s.ready() && s.closed() && s.openings().containsAll(due))
              .map(s -> s.size())
              .sorted()
              .toList();
      if (complete.size() > workload.tolerated()
          && authorities.values().stream().allMatch(s -> s.size() >= complete.getFirst())) {
        Map<Integer, List<Long>> published = tallies(probe.results());
        if (published.isEmpty() || officer.closeToTallyS() != null) {
          return published;
        }
      }
      Thread.sleep(POLL);
    }
    say.accept("gave up waiting for the close and the openings of " + new TreeSet<>(due));
    return tallies(probe.results());
  }

  private static Map<Integer, List<Long>> tallies(Map<Integer, Outcome> results) {
    Map<Integer, List<Long>> tallies = new TreeMap<>();
    results.forEach(
        (j, result) -> Optional.ofNullable(result.yes()).ifPresent(yes -> tallies.put(j, yes)));
    return tallies;
  }

  /** Empty if it succeeds. */
  private Optional<RecordFacts> copyRecord(Path board) {
    try (PublicRecord replicas = PublicRecord.replicas(manifest.definition(), network)) {
      Mirror.copy(replicas, board, Optional.of(manifest.idHex()), Progress.NONE);
      return Optional.empty();
    } catch (IOException | IllegalArgumentException e) {
      return Optional.of(unreadable(e));
    }
  }

  private static RecordFacts unreadable(Exception cause) {
    return RecordFacts.missing("the record could not be read: " + cause.getMessage());
  }

  private RecordFacts audit(Path board, Set<SeenHead> heads) {
    try {
      say.accept("auditing it");
      Set<Long> sizes = heads.stream().map(SeenHead::size).collect(Collectors.toSet());
      RecordFacts facts = RecordReader.read(board, manifest, sizes);
      say.accept("audited");
      return facts;
    } catch (IOException | IllegalArgumentException e) {
      return unreadable(e);
    }
  }

  private static void writeReceipts(List<LoadSummary> loads, Path folder) throws IOException {
    Files.createDirectories(folder);
    for (LoadSummary load : loads) {
      for (var receipt : load.receipts().entrySet()) {
        Files.writeString(folder.resolve(receipt.getKey() + ".tlog-proof"), receipt.getValue());
      }
    }
  }

  private static Map<String, Long> counters(List<LoadSummary> loads) {
    Map<String, Long> counters = new TreeMap<>();
    for (LoadSummary load : loads) {
      load.counters().forEach((name, count) -> Counters.join(counters, name, count));
      Counters.join(counters, Counters.MAX_LAG_MS, load.lateMs().stream().reduce(0, Math::max));
    }
    return counters;
  }

  private String howPlayed(Stage stage) {
    if (!stage.playsVoters()) {
      return "No voter was played: ready-made ballots were posted straight to the board.";
    }
    return switch (workload.voters()) {
      case BOOTH -> "Voters shared their booth's open connections.";
      case HOME -> "Each voter was at home, with her own TLS connections.";
    };
  }

  private String skippedProofs() {
    return "Proofs that each counter left to its own replica, since it last started: %s."
        .formatted(new Probe(manifest, network).vouched());
  }

  private List<String> notes(
      List<LoadSummary> loads, List<AttemptRecord> history, List<String> given) {
    List<String> notes = new ArrayList<>(given);
    var lost =
        history.stream()
            .filter(AttemptRecord::isLost)
            .mapToInt(AttemptRecord::endedMs)
            .summaryStatistics();
    if (lost.getCount() > 0) {
      notes.add(
          "The drill gave up on %d attempts that had no answer, the last at %d s. They are lost."
              .formatted(lost.getCount(), lost.getMax() / 1000));
    }
    loads.forEach(load -> notes.addAll(load.shortages()));
    return notes;
  }
}
