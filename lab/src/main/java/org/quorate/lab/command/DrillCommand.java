package org.quorate.lab.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.DrillJson;
import org.quorate.lab.drill.LocalDrill;
import org.quorate.lab.drill.fleet.FleetCheck;
import org.quorate.lab.drill.fleet.HostList;
import org.quorate.lab.drill.fleet.LoadHost;
import org.quorate.lab.drill.fleet.NodeHost;
import org.quorate.lab.drill.fleet.Plan;
import org.quorate.lab.drill.fleet.PlanFolder;
import org.quorate.lab.drill.load.GeneratorPool;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.TerminalReport;
import org.quorate.lab.drill.soak.EarlierRelease;
import org.quorate.lab.drill.soak.LongDrill;
import org.quorate.lab.drill.workload.LongElection;
import org.quorate.lab.drill.workload.RandomFaults;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.drill.workload.WorkloadFile;
import org.quorate.lab.independent.IndependentCheck;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "drill",
    description =
        "Run a whole election under load and faults, and check it. Exits with 0 only if every"
            + " promise held.",
    footer = {
      "%nOn this machine:",
      "  quorate drill workloads/smoke.json --out smoke-run",
      "  quorate drill random --seed 7 > random.json",
      "%nOn separate machines:",
      "  quorate drill plan workloads/kestrel.json --hosts hosts.txt --out plan",
      "  sh plan/start/HOST.sh ./quorate /var/tmp/drill     (on each host)",
      "  quorate drill check plan --out kestrel-run"
    })
final class DrillCommand implements Callable<Integer> {
  private static final String CONNECTION_PER_VOTER =
      "Vote from home, as \"voters\": \"home\" in the workload does.";
  private static final String PLAN = "The folder that `drill plan` wrote.";
  private static final String NAME = "This machine, as the list of hosts names it.";
  private static final String DATA = "A folder for this machine's files.";
  private static final String OUT = "A folder for the record, the history and the report.";

  private static final int MAX_GENERATORS = 256;
  private static final int MAX_MINUTES = 1200;

  @Spec private CommandSpec spec;

  @Parameters(arity = "0..1", paramLabel = "FILE", description = "The workload.")
  private @Nullable Path file;

  @Option(names = "--out", paramLabel = "DIR", description = OUT)
  private @Nullable Path out;

  @Option(names = "--connection-per-voter", description = CONNECTION_PER_VOTER)
  private boolean connectionPerVoter;

  // Saves the warm-up of 20 s, or 45 s with server_cores, and shows servers that have just started.
  // Off, since compiling then swamps the figures: a cold smoke run cost 88 ms of CPU a ballot,
  // against about 10 on the warmed rig. Give it when only the promises matter, or to study a cold
  // start. See journal/overload-rig.md.
  @Option(names = "--cold", description = "Do not warm the JVMs up before a fast workload.")
  private boolean cold;

  @Option(
      names = "--generators",
      paramLabel = "N",
      description = "How many processes play the voters. Default: as their open files need.")
  private @Nullable Integer generators;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file == null || out == null) {
      throw new ParameterException(spec.commandLine(), "Give a workload FILE and --out DIR");
    }
    Workload workload = read(file, connectionPerVoter);
    if (generators != null && (generators < 1 || generators > MAX_GENERATORS)) {
      throw new ParameterException(
          spec.commandLine(), "--generators must be from 1 to " + MAX_GENERATORS);
    }
    int count = generators == null ? GeneratorPool.neededFor(workload) : generators;
    return show(
        LocalDrill.run(workload, workload.questionTexts(), out, cold, count, System.err), out);
  }

  @Command(
      name = "random",
      description = "Print a workload with a randomly drawn fault schedule.",
      footer = {"%nExample:", "  quorate drill random --seed 7 > random.json"})
  void random(
      @Option(names = "--seed", required = true, paramLabel = "N", description = "Fixes the draw.")
          long seed,
      @Option(
              names = "--replicas",
              defaultValue = "7",
              paramLabel = "N",
              description = "Default 7.")
          int replicas,
      @Option(
              names = "--rate",
              defaultValue = "200",
              paramLabel = "N",
              description = "Voters a second. Default 200.")
          double rate) {
    WorkloadFile.checkReplicas(replicas);
    String json = DrillJson.pretty(RandomFaults.draw(seed, replicas, rate));
    WorkloadFile.parse(json.getBytes(UTF_8));
    System.out.print(json);
  }

  @Command(
      name = "long",
      description =
          "Play two days of an election in an hour or so, with faults and amendments, and note the"
              + " memory, files, threads and disk that each node holds. It needs Linux.",
      footer = {
        "%nExample:",
        "  quorate drill long --upgrade-from ../quorate-0.6.0 --out long-run"
      })
  int longRun(
      @Option(names = "--out", required = true, paramLabel = "DIR", description = OUT) Path folder,
      @Option(
              names = "--minutes",
              defaultValue = "65",
              paramLabel = "N",
              description = "From 2 to 1200. Default 65.")
          int minutes,
      @Option(
              names = "--rate",
              defaultValue = "80",
              paramLabel = "N",
              description = "Voters a second at the peak. Default 80.")
          double rate,
      @Option(
              names = "--replicas",
              defaultValue = "4",
              paramLabel = "N",
              description = "Default 4.")
          int replicas,
      @Option(
              names = "--seed",
              defaultValue = "1",
              paramLabel = "N",
              description = "Fixes the voters and the faults. Default 1.")
          long seed,
      @Option(
              names = "--upgrade-from",
              paramLabel = "DIR",
              description = "Release 0.6.0, on which the election then begins.")
          @Nullable Path release)
      throws IOException, InterruptedException {
    if (minutes < 2 || minutes > MAX_MINUTES || !(rate >= 1)) {
      throw new ParameterException(
          spec.commandLine(),
          "--minutes must be from 2 to " + MAX_MINUTES + ", and --rate 1 at least");
    }
    WorkloadFile.checkReplicas(replicas);
    LongElection election = LongElection.draw(seed, replicas, minutes * 60.0, rate);
    EarlierRelease earlier = release == null ? null : EarlierRelease.at(release);
    return show(LongDrill.run(election, earlier, folder, System.err), folder);
  }

  @Command(
      name = "independent",
      description =
          "Hold elections through the operators' commands while nodes fail, and judge them with"
              + " separate code. Exits with 0 only if every scenario passed.",
      footer = {"%nExample:", "  quorate drill independent --out check-run"})
  int independent(
      @Option(names = "--out", required = true, paramLabel = "DIR", description = "A new folder.")
          Path folder,
      @Option(
              names = "--first-port",
              defaultValue = "14200",
              paramLabel = "N",
              description = "The first of 378 loopback ports to use. Default 14200.")
          int firstPort,
      @Option(
              names = "--at-once",
              defaultValue = "3",
              paramLabel = "N",
              description = "How many scenarios run side by side. Default 3.")
          int atOnce,
      @Parameters(arity = "0..*", paramLabel = "SCENARIO", description = "Default: all.")
          @Nullable List<String> names)
      throws IOException {
    List<String> chosen = names == null ? List.of() : names;
    return IndependentCheck.run(chosen, folder, firstPort, atOnce, System.out) ? 0 : 1;
  }

  @Command(
      name = "plan",
      description = "Write the configuration and each host's start script.",
      footer = {
        "%nExample:",
        "  quorate drill plan workloads/kestrel.json --hosts hosts.txt --out plan"
      })
  void plan(
      @Parameters(paramLabel = "FILE", description = "The workload.") Path workloadFile,
      @Option(
              names = "--hosts",
              required = true,
              paramLabel = "FILE",
              description = "A line for each machine: HOST[:FIRST_PORT] [ROLE ...].")
          Path hosts,
      @Option(
              names = "--out",
              required = true,
              paramLabel = "DIR",
              description = "The folder to write, and then to copy to every machine.")
          Path folder,
      @Option(names = "--connection-per-voter", description = CONNECTION_PER_VOTER) boolean own,
      // Compiles the code of the peak and of faults beforehand. Off, since it holds the machines
      // for about 45 s more, which a --start-at must allow for. Give it when the waits of the first
      // minutes matter. See journal/sites-fail-on-many-machines.md.
      @Option(
              names = "--warm-up",
              description = "First play a throwaway election on the same JVMs.")
          boolean warmUp,
      // Loads the board with no machines for servers or real voters. Off, since it says nothing of
      // a member's wait. Give it to size a board. See journal/thousand-machines-again.md.
      @Option(
              names = "--board-only",
              description = "Post ready-made ballots to the board, and leave the servers idle.")
          boolean boardOnly)
      throws IOException {
    Workload workload = read(workloadFile, own);
    Plan plan =
        PlanFolder.write(
            folder,
            workload,
            HostList.parse(Files.readString(hosts), workload.replicas()),
            warmUp,
            boardOnly);
    System.out.printf(
        "%d processes on %d hosts, and %d load generators. Copy %s to each, and run there:%n"
            + "  sh %s PATH_TO_QUORATE DATA_FOLDER%n",
        plan.layout().nodes().size(),
        plan.nodeHosts().size(),
        plan.loadHosts().size(),
        folder,
        folder.resolve("start/HOST.sh"));
    if (workload.voters() == Workload.Voters.HOME) {
      System.out.printf(
          "With 20,000 files each, the generators hold a backlog of about %,d voters.%n",
          plan.loadHosts().size() * GeneratorPool.BACKLOG_IN_20_000_FILES);
    }
  }

  @Command(
      name = "host",
      description = "Run one machine's nodes of a plan, until stopped.",
      footer = {"%nExample:", "  quorate drill host plan --name north-1 --data drill-data"})
  void host(
      @Parameters(paramLabel = "PLAN", description = PLAN) Path plan,
      @Option(names = "--name", required = true, paramLabel = "HOST", description = NAME)
          String name,
      @Option(names = "--data", required = true, paramLabel = "DIR", description = DATA) Path data)
      throws IOException, InterruptedException {
    NodeHost.run(PlanFolder.read(plan), name, data, System.err);
  }

  @Command(
      name = "load",
      description = "Play one machine's share of a plan's voters.",
      footer = {"%nExample:", "  quorate drill load plan --name voters-1 --data drill-data"})
  void load(
      @Parameters(paramLabel = "PLAN", description = PLAN) Path plan,
      @Option(names = "--name", required = true, paramLabel = "HOST", description = NAME)
          String name,
      @Option(names = "--data", required = true, paramLabel = "DIR", description = DATA) Path data,
      @Option(
              names = "--start-at",
              paramLabel = "TIME",
              description = "Such as 2027-03-01T18:00:00Z. Default: when all is ready.")
          @Nullable Instant startAt)
      throws IOException, InterruptedException {
    LoadHost.run(PlanFolder.read(plan), name, data, startAt, System.err);
  }

  @Command(
      name = "check",
      description = "Follow a plan's drill, close it, audit it and report.",
      footer = {"%nExample:", "  quorate drill check plan --out kestrel-run"})
  int check(
      @Parameters(paramLabel = "PLAN", description = PLAN) Path plan,
      @Option(names = "--out", required = true, paramLabel = "DIR", description = OUT) Path folder,
      @Option(
              names = "--faults",
              paramLabel = "FILE",
              description = "Faults that other tools caused, as {\"faults\": [...]}.")
          @Nullable Path faults)
      throws IOException, InterruptedException {
    return show(FleetCheck.run(PlanFolder.read(plan), folder, faults, System.err), folder);
  }

  private static Workload read(Path file, boolean fromHome) throws IOException {
    Workload workload = WorkloadFile.read(file);
    return fromHome ? workload.with("voters", Workload.Voters.HOME) : workload;
  }

  private static int show(Report report, Path folder) {
    System.out.println(
        "\n" + TerminalReport.render(report) + "Report: " + folder.resolve("report.html"));
    return report.ok() ? 0 : 1;
  }
}
