package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.Futures;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.standing.Organisation;
import org.quorate.election.standing.OrganiserKey;
import org.quorate.host.HostFolder;
import org.quorate.host.Permission;
import org.quorate.memberlist.MemberList;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.registrar.issue.Registrar;
import org.quorate.setup.HostedSetUp;
import org.quorate.setup.Operator;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Verdict;

/**
 * Times standing services, as real processes on this machine. All are replicas, and 3 of 4 or 7 of
 * 10 are authorities too. Each ballot must get a receipt.
 *
 * <p>Usage: {@code scripts/run-test-program HostBenchmark FOLDER HOSTS FIRST_PORT STEP...}, in the
 * checkout. The folder keeps its hosts and votes for later runs. The steps are:
 *
 * <ul>
 *   <li>{@code add=N} sets up N more votes of 100 members
 *   <li>{@code ask} times a vote of 5,000 members, from the request to a first receipt
 *   <li>{@code idle=SECONDS} waits, and then reports the first host's use
 *   <li>{@code restart=N} kills all hosts, and then casts a ballot in each of N votes at once
 *   <li>{@code stranger} asks every vote for something, every 10 s from then on
 *   <li>{@code one} times a ballot in each of five votes, one after another
 *   <li>{@code busy=RATE} casts so many ballots a second in a new vote
 * </ul>
 */
final class HostBenchmark {
  private static final Duration LIMIT = Duration.ofMinutes(5);
  private static final Pattern CODE = Pattern.compile("(?<![#\\w-])\\w{5}(-\\w{5}){7}");

  /** In seconds, so that votes fall asleep while more are added. */
  private static final int BRIEF_LEASE = 6;

  private static final int SET_UPS_AT_ONCE = 4;
  private static final int WARM_SECONDS = 20;
  private static final int BUSY_SECONDS = 20;

  private record Vote(Path dir, Manifest manifest, List<String> codes) {
    static Vote in(Path dir) throws IOException {
      var codes = CODE.matcher(Files.readString(dir.resolve("codes.csv"))).results();
      return new Vote(
          dir,
          ElectionFolder.readManifest(dir.resolve("election")),
          codes.map(MatchResult::group).distinct().toList());
    }

    /** One that no run has used. */
    synchronized String nextCode() throws IOException {
      Path used = Files.write(dir.resolve("used"), new byte[1], CREATE, APPEND);
      return codes.get((int) Files.size(used) - 1);
    }
  }

  private final Path dir;
  private final int firstPort;
  private final int size;
  private final OrganiserKey key;
  private final List<Organisation> hosts = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();
  private final List<Vote> votes = new ArrayList<>();
  private final HttpNetwork network =
      HttpNetwork.client(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4));

  private HostBenchmark(Path dir, int size, int firstPort) throws IOException {
    this.size = size;
    this.dir = dir;
    this.firstPort = firstPort;
    if (!Files.exists(dir.resolve("key"))) {
      OrganiserKey.generate("Benchmark").write(dir.resolve("key"));
    }
    key = OrganiserKey.read(dir.resolve("key"));
    try (Stream<Path> all = Files.list(dir)) {
      for (Path one : all.filter(it -> it.toString().contains("/small-")).sorted().toList()) {
        if (Files.exists(one.resolve("used"))) {
          votes.add(Vote.in(one));
        }
      }
    }
  }

  public static void main(String[] args) throws Exception {
    HostBenchmark benchmark =
        new HostBenchmark(
            Files.createDirectories(Path.of(args[0])),
            Integer.parseInt(args[1]),
            Integer.parseInt(args[2]));
    try {
      benchmark.install();
      for (String step : List.of(args).subList(3, args.length)) {
        String[] parts = step.split("=", -1);
        benchmark.take(parts[0], parts.length > 1 ? Integer.parseInt(parts[1]) : 0);
      }
    } finally {
      benchmark.kill();
      benchmark.network.close();
    }
  }

  private void take(String step, int number) throws Exception {
    if (processes.isEmpty() && !step.equals("restart")) {
      start(step.equals("add") ? BRIEF_LEASE : 600);
    }
    long began = System.nanoTime();
    switch (step) {
      case "add" -> {
        Callable<Vote> small =
            () -> {
              Vote vote = open("small-", 100);
              cast(vote);
              return vote;
            };
        votes.addAll(runAll(SET_UPS_AT_ONCE, Collections.nCopies(number, small)));
        say("%d votes of 100 members, each with a ballot: %.0f s", number, since(began));
        kill();
      }
      case "ask" -> {
        cast(open("large-", 5_000));
        say("ask to first receipt, 5,000 members: %.1f s", since(began));
      }
      case "idle" -> {
        Thread.sleep(Duration.ofSeconds(number));
        report(votes.size() + " votes");
      }
      case "restart" -> restart(number);
      case "stranger" -> askEveryVote();
      case "one" -> {
        List<Double> waits = runAll(1, casts(votes.reversed().subList(0, 5)));
        say("a ballot in each of five votes: %s", spread(waits));
      }
      case "busy" -> busy(number);
      default -> throw new IllegalArgumentException("no such step: " + step);
    }
  }

  private void restart(int count) throws Exception {
    kill();
    long began = System.nanoTime();
    start(600);
    double listening = since(began);
    List<Double> waits = runAll(count, casts(votes.subList(0, count)));
    say(
        "restart: all listen after %.1f s, and %d votes have given a receipt after %.1f s (%s)",
        listening, count, since(began), spread(waits));
  }

  private void askEveryVote() {
    for (Vote vote : votes) {
      var _ =
          network.send(
              Endpoints.counter(vote.manifest.definition(), 1), Request.get("/hello/0"), LIMIT);
    }
    network.after(Duration.ofSeconds(10), this::askEveryVote);
  }

  /** Members come at this rate, whether or not earlier ones have been served. */
  private void busy(int rate) throws Exception {
    Vote vote = open("large-", rate * (WARM_SECONDS + BUSY_SECONDS) + 1);
    cast(vote);
    List<Future<Double>> timed = new ArrayList<>();
    double before = 0;
    try (VotingClient client = new VotingClient(vote.manifest, network, 4);
        ExecutorService members = Executors.newVirtualThreadPerTaskExecutor()) {
      long began = System.nanoTime();
      for (int i = 0; i < rate * (WARM_SECONDS + BUSY_SECONDS); i++) {
        LockSupport.parkNanos(began + i * 1_000_000_000L / rate - System.nanoTime());
        before = i == rate * WARM_SECONDS ? cpuSeconds(processes) : before;
        timed.add(members.submit(() -> cast(client, vote)));
      }
    }
    double cores = (cpuSeconds(processes) - before) / BUSY_SECONDS;
    say(
        "%d ballots a second, beside %d votes: %s, %.2f cores in all hosts",
        rate,
        votes.size(),
        spread(timed.stream().map(Future::resultNow).skip((long) rate * WARM_SECONDS).toList()),
        cores);
  }

  private List<Callable<Double>> casts(List<Vote> some) {
    return some.stream().<Callable<Double>>map(vote -> () -> cast(vote)).toList();
  }

  private static String spread(List<Double> waits) {
    List<Double> sorted = waits.stream().sorted().toList();
    return "median %.3f s, p99 %.3f s, longest %.3f s"
        .formatted(
            sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 99 / 100), sorted.getLast());
  }

  private static double cpuSeconds(List<Process> some) {
    return some.stream()
        .mapToDouble(one -> one.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
        .sum();
  }

  private static <T> List<T> runAll(int atOnce, List<Callable<T>> tasks) throws Exception {
    List<T> results = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
      for (Future<T> one : threads.invokeAll(tasks)) {
        results.add(one.get());
      }
    }
    return results;
  }

  private void install() throws IOException {
    for (int i = 0; i < size; i++) {
      hosts.add(
          HostFolder.create(
                  folder(i),
                  "Host " + i,
                  "127.0.0.1:" + (firstPort + i),
                  i < size - (size - 1) / 3,
                  true)
              .self());
    }
    for (int i = 0; i < size; i++) {
      var rule = Optional.of(Permission.Rule.among(hosts.get(i), hosts));
      HostFolder.open(folder(i))
          .allow(new Permission(key.organiser(), 100_000, 1_000, 180, 10_000, rule));
    }
  }

  private Path folder(int host) {
    return dir.resolve("host-" + host);
  }

  private void start(int awakeSeconds) throws Exception {
    for (int i = 0; i < size; i++) {
      ProcessBuilder host =
          new ProcessBuilder(
                  "./quorate",
                  "host",
                  "run",
                  "--data=" + folder(i),
                  "--page=127.0.0.1:" + (firstPort + size + i),
                  "--awake-seconds=" + awakeSeconds)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(i + ".log").toFile()));
      host.environment().putAll(Map.of("QUORATE_NODES", "" + size, "QUORATE_NO_BUILD", "1"));
      processes.add(host.start());
    }
    long began = System.nanoTime();
    for (Organisation host : hosts) {
      while (!listens(host)) {
        Require.that(since(began) < LIMIT.toSeconds(), host.name() + " does not start.");
        Thread.sleep(50);
      }
    }
  }

  private boolean listens(Organisation host) {
    try {
      return Futures.awaitIo(network.send(host.endpoint(), Request.get("/health"), LIMIT), LIMIT)
              .status()
          == 200;
    } catch (IOException _) {
      return false;
    }
  }

  private void kill() throws InterruptedException {
    processes.forEach(Process::destroyForcibly);
    for (Process process : processes) {
      process.waitFor();
    }
    processes.clear();
  }

  /** From the request to the codes. */
  private Vote open(String kind, int members) throws IOException, InterruptedException {
    Path own = Files.createTempDirectory(dir, kind);
    StringBuilder list = new StringBuilder("member_id,name\n");
    IntStream.range(0, members).forEach(i -> list.append("m%05d,Member %d\n".formatted(i, i)));
    DateTimeFormatter time =
        DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm").withZone(ZoneOffset.UTC);
    StringBuilder file =
        new StringBuilder(
            "version = 1\ntitle = \"Vote\"\nquestions = [\"Agreed?\"]\nmembers = %d\ntime_zone = \"UTC\"\nopens = \"%s\"\ncloses = \"%s\"\n"
                .formatted(
                    members,
                    time.format(Instant.now()),
                    time.format(Instant.now().plus(Duration.ofDays(7)))));
    for (Organisation host : hosts) {
      for (String role :
          host.isAuthority() ? List.of("authority", "replica") : List.of("replica")) {
        file.append("[[%s]]\nhost = \"%s\"\n".formatted(role, host.line()));
      }
    }
    var papers =
        new HostedSetUp.Papers(
            Files.writeString(own.resolve("election.toml"), file),
            own.resolve("election"),
            MemberList.of(Files.writeString(own.resolve("members.csv"), list)),
            own.resolve("secret"),
            own.resolve("officer.key"));
    var _ = HostedSetUp.run(papers, key, Operator.AGREEING, _ -> {}, _ -> {});
    new Registrar(papers.members(), papers.election(), papers.secret(), Progress.NONE)
        .issueCodes(URI.create("https://vote.example.org/"), own.resolve("codes.csv"));
    return Vote.in(own);
  }

  private double cast(Vote vote) throws IOException {
    try (Network own = network.withOwnConnections();
        VotingClient client = new VotingClient(vote.manifest, own, 1)) {
      return cast(client, vote);
    }
  }

  /** One member, who presses Cast as she arrives. Returns her wait in seconds. */
  private double cast(VotingClient client, Vote vote) throws IOException {
    Credential credential = Credential.parse(vote.manifest, vote.nextCode());
    long began = System.nanoTime();
    try (Network own = network.withOwnConnections()) {
      Verdict verdict =
          Futures.join(client.atHome(own).vote(credential, new boolean[] {true}), LIMIT);
      Require.that(verdict instanceof Verdict.Receipt, "no receipt: " + verdict);
      return since(began);
    }
  }

  /** The first host's use while nobody votes, with its live heap after a full collection. */
  private void report(String when) throws IOException, InterruptedException {
    Process first = processes.getFirst();
    double before = cpuSeconds(List.of(first));
    long began = System.nanoTime();
    Thread.sleep(10_000);
    double cores = (cpuSeconds(List.of(first)) - before) / since(began);
    String status = Files.readString(Path.of("/proc/" + first.pid() + "/status"));
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Process histogram =
        new ProcessBuilder(jcmd.toString(), "" + first.pid(), "GC.class_histogram").start();
    String heap = new String(histogram.getInputStream().readAllBytes(), UTF_8);
    Files.writeString(dir.resolve(when.replace(' ', '-') + ".heap"), heap);
    // The collector leaves gaps in the heap, which the histogram counts as objects.
    long gaps = heap.contains("FillerElement") ? number(heap, "(\\d+)\\s+\\S+FillerElement") : 0;
    say(
        "%s: %.4f cores, %d MB resident, %.1f MB of live heap, %d threads",
        when,
        cores,
        number(status, "VmRSS:\\s+(\\d+)") / 1000,
        (number(heap, "Total\\s+\\d+\\s+(\\d+)") - gaps) / 1e6,
        number(status, "Threads:\\s+(\\d+)"));
  }

  private static long number(String text, String pattern) {
    return Long.parseLong(
        Pattern.compile(pattern).matcher(text).results().findFirst().orElseThrow().group(1));
  }

  private static double since(long began) {
    return (System.nanoTime() - began) / 1e9;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void say(String format, Object... values) {
    System.out.println(format.formatted(values));
  }
}
