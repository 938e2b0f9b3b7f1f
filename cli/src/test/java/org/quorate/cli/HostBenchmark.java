package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.base.Require;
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
 * <p>Usage: {@code scripts/run-test-program HostBenchmark NEW_FOLDER HOSTS VOTES AWAKE_VOTES
 * FIRST_PORT}, in the checkout.
 */
final class HostBenchmark {
  private static final Duration LIMIT = Duration.ofMinutes(5);
  private static final Pattern CODE = Pattern.compile("(?<![#\\w-])\\w{5}(-\\w{5}){7}");

  /** In seconds, so that votes fall asleep while it runs. */
  private static final int BRIEF_LEASE = 12;

  private static final int SET_UPS_AT_ONCE = 6;

  private record Vote(Manifest manifest, Deque<String> codes) {}

  private final Path dir;
  private final int firstPort;
  private final int size;
  private final OrganiserKey key = OrganiserKey.generate("Benchmark");
  private final List<Organisation> hosts = new ArrayList<>();
  private final List<Process> processes = new ArrayList<>();
  private final HttpNetwork network = HttpNetwork.client(2);
  private final AtomicInteger made = new AtomicInteger();

  private HostBenchmark(Path dir, int size, int firstPort) {
    this.size = size;
    this.dir = dir;
    this.firstPort = firstPort;
  }

  public static void main(String[] args) throws Exception {
    HostBenchmark benchmark =
        new HostBenchmark(
            Files.createDirectory(Path.of(args[0])),
            Integer.parseInt(args[1]),
            Integer.parseInt(args[4]));
    try {
      benchmark.run(Integer.parseInt(args[2]), Integer.parseInt(args[3]));
    } finally {
      benchmark.kill();
      benchmark.network.close();
    }
  }

  private void run(int count, int awake) throws Exception {
    install();
    start(BRIEF_LEASE);
    for (int round = 1; round <= 3; round++) {
      long began = System.nanoTime();
      cast(open(5_000));
      say("ask to first receipt, 5,000 members, run %d: %.1f s", round, since(began));
    }
    Thread.sleep(Duration.ofSeconds(BRIEF_LEASE + 6));
    report("3 votes asleep");
    long began = System.nanoTime();
    Callable<Vote> small =
        () -> {
          Vote vote = open(100);
          cast(vote);
          return vote;
        };
    List<Vote> votes = runAll(SET_UPS_AT_ONCE, Collections.nCopies(count, small));
    say("%d votes of 100 members, each with a ballot: %.0f s", count, since(began));
    Thread.sleep(Duration.ofSeconds(BRIEF_LEASE + 6));
    report(count + " votes asleep");
    double[] waits = new double[Math.min(count, 5)];
    for (int i = 0; i < waits.length; i++) {
      waits[i] = cast(votes.get(i));
    }
    Arrays.sort(waits);
    say(
        "a ballot in a sleeping vote: median %.2f s, longest %.2f s",
        waits[waits.length / 2], waits[waits.length - 1]);

    kill();
    began = System.nanoTime();
    start(600);
    say("restart: all listen after %.1f s", since(began));
    cast(votes.getLast());
    say("restart: first receipt after %.1f s", since(began));
    began = System.nanoTime();
    runAll(
        awake,
        votes.subList(0, awake).stream().<Callable<Double>>map(vote -> () -> cast(vote)).toList());
    say("a ballot in each of %d sleeping votes at once: %.1f s", awake, since(began));
    Thread.sleep(10_000);
    report(awake + " votes awake");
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
  private Vote open(int members) throws IOException, InterruptedException {
    Path own = Files.createDirectory(dir.resolve("vote-" + made.getAndIncrement()));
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
    Manifest manifest = HostedSetUp.run(papers, key, Operator.AGREEING, _ -> {}, _ -> {});
    new Registrar(papers.members(), papers.election(), papers.secret(), Progress.NONE)
        .issueCodes(URI.create("https://vote.example.org/"), own.resolve("codes.csv"));
    var codes = CODE.matcher(Files.readString(own.resolve("codes.csv"))).results();
    return new Vote(manifest, new ArrayDeque<>(codes.map(MatchResult::group).distinct().toList()));
  }

  /** One member, who presses Cast as she arrives. Returns her wait in seconds. */
  private double cast(Vote vote) {
    long began = System.nanoTime();
    try (Network own = network.withOwnConnections();
        VotingClient client = new VotingClient(vote.manifest, own, 1)) {
      Credential credential = Credential.parse(vote.manifest, vote.codes.pop());
      Verdict verdict =
          Futures.join(client.atHome(own).vote(credential, new boolean[] {true}), LIMIT);
      Require.that(verdict instanceof Verdict.Receipt, "no receipt: " + verdict);
      return since(began);
    }
  }

  /** The first host's use while nobody votes, with its live heap after a full collection. */
  private void report(String when) throws IOException, InterruptedException {
    Process first = processes.getFirst();
    Duration before = first.info().totalCpuDuration().orElseThrow();
    long began = System.nanoTime();
    Thread.sleep(10_000);
    double cores =
        first.info().totalCpuDuration().orElseThrow().minus(before).toMillis() / 1e3 / since(began);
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
