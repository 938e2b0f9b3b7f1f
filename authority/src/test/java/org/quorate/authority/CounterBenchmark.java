package org.quorate.authority;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.quorate.base.Json;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.reading.Entries;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.encoding.Entry;

/**
 * Times authority 1 from the close to its opening and to the result. A mock board plays the log of
 * a {@code LargeRecord} at a steady rate, and vouches for no ballot. All replicas but the first are
 * 60 ms away. The counter, its shards and its idle servers are processes with one core each.
 *
 * <p>Arguments: the {@code quorate} launcher, the record's folder, ballots, ballots a second,
 * shards, servers, and the first of the cores for those processes.
 */
final class CounterBenchmark {
  private static final Duration ROUND_TRIP = Duration.ofMillis(60);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final String launcher;
  private final Path folder;
  private final LocalElection election;
  private final Definition definition;
  private final Network network;
  private final Network own;
  private final MockBoard board;
  private final Map<String, Process> nodes = new LinkedHashMap<>();
  private int core;

  private CounterBenchmark(String launcher, Path folder, int core, Network network) {
    this.launcher = launcher;
    this.folder = folder;
    this.core = core;
    this.network = network;
    election = LocalElection.open(folder.resolve("secrets"));
    definition = election.folder().definition();
    own = HttpNetwork.node(election.authorityKeys(1).tls(), 1);
    board = new MockBoard(election);
  }

  public static void main(String[] args) throws Exception {
    int[] numbers = Arrays.stream(args).skip(2).mapToInt(Integer::parseInt).toArray();
    try (Network network = HttpNetwork.client(3)) {
      var benchmark = new CounterBenchmark(args[0], Path.of(args[1]), numbers[4], network);
      try {
        benchmark.serveBoard();
        benchmark.startNodes(numbers[2], numbers[3]);
        benchmark.play(numbers[0], numbers[1]);
      } finally {
        benchmark.nodes.values().forEach(Process::destroyForcibly);
        benchmark.own.close();
      }
    }
  }

  private void serveBoard() {
    Handler far =
        request -> {
          CompletableFuture<Request> late = new CompletableFuture<>();
          network.after(ROUND_TRIP, () -> late.complete(request));
          return late.thenCompose(board::handle);
        };
    for (int r = 1; r <= definition.replicas().size(); r++) {
      String address = new AddressBook(definition).publicPort(r, 0).address();
      network.listen(
          ListenOptions.open(address, election.replicaKeys(r).tls(), Entry.MAX_BYTES),
          r == 1 ? board : far);
    }
  }

  private void startNodes(int shardCount, int servers) throws IOException {
    String counter = definition.authority(1).counter();
    int firstFree = Integer.parseInt(counter.substring(counter.indexOf(':') + 1)) + 100;
    List<String> shards =
        IntStream.range(0, shardCount).mapToObj(i -> "127.0.0.1:" + (firstFree + i)).toList();
    start(counter, "--counter" + (shards.isEmpty() ? "" : " --shards " + String.join(",", shards)));
    for (String shard : shards) {
      start(shard, "--shard " + shard);
    }
    for (int i = 0; i < servers; i++) {
      start(definition.authority(1).servers().get(i), "--server " + (i + 1));
    }
  }

  private void start(String address, String part) throws IOException {
    // A counter notes its opening beside its keys, and would open no other log.
    Path own = Files.createTempDirectory(folder, "node");
    Path keys = Files.copy(election.authorityKeyFile(1), own.resolve("key"));
    String command =
        "taskset -c %d %s authority run --election %s --keys %s --data %s %s"
            .formatted(core++, launcher, election.electionDir(), keys, own.resolve("data"), part);
    nodes.put(
        address,
        new ProcessBuilder(command.split(" "))
            .redirectErrorStream(true)
            .redirectOutput(own.resolve("log").toFile())
            .start());
  }

  private void play(int ballots, int rate) throws IOException, InterruptedException {
    List<byte[]> log = readLog(ballots + 5L);
    nodes.keySet().forEach(node -> eventually("a start", () -> !get(node, "/health").isEmpty()));
    eventually("its first look at the board", () -> counted() > 0);
    Map<String, Duration> before = new HashMap<>();
    long began = System.nanoTime();
    while (board.size() <= ballots) {
      Thread.sleep(ROUND_TRIP);
      long due = Math.min(ballots, (System.nanoTime() - began) * rate / 1_000_000_000);
      board.append(log.subList(board.size(), (int) due + 1));
      if (before.isEmpty() && due > ballots / 2) {
        nodes.forEach((address, node) -> before.put(address, cpu(node)));
      }
    }
    long behind = board.size() - counted();
    List<Long> used =
        nodes.entrySet().stream()
            .map(node -> cpu(node.getValue()).minus(before.get(node.getKey())))
            .map(time -> time.toMillis() * rate / 5 / ballots)
            .toList();
    boolean whole = Entry.kind(log.get(ballots + 1)) == Entry.Kind.CLOSE;
    board.append(whole ? log.subList(ballots + 1, log.size()) : List.of(election.officersClose()));
    long closed = System.nanoTime();
    eventually("the opening", () -> !board.postedOpenings.isEmpty());
    System.out.printf(
        "%% of a core in the second half: %s. Behind at the close: %,d.", used, behind);
    System.out.printf(" Opening after %.1f s.", (System.nanoTime() - closed) / 1e9);
    if (whole) {
      eventually(
          "the result",
          () -> get(definition.authority(1).counter(), "/result").contains("\"final\""));
      System.out.printf(" Result after %.1f s.", (System.nanoTime() - closed) / 1e9);
    }
    System.out.println();
  }

  private List<byte[]> readLog(long size) throws IOException {
    List<byte[]> log = new ArrayList<>();
    try (PublicRecord record = PublicRecord.folder(folder.resolve("record"))) {
      new HeadTracker(record, election.folder().manifest(), _ -> {})
          .refresh()
          .read(0, size, 1, Entries::entries, log::addAll);
    }
    return log;
  }

  private long counted() {
    String status = get(definition.authority(1).counter(), "/status");
    return Json.read(status.getBytes(UTF_8), AuthorityStatus.class).size();
  }

  private String get(String address, String path) {
    Endpoint node = new Endpoint(address, Endpoints.counter(definition, 1).pin());
    return own.send(node, Request.get(path), TIMEOUT)
        .thenApply(Response::text)
        .exceptionally(_ -> "")
        .join();
  }

  private static Duration cpu(Process node) {
    return node.info().totalCpuDuration().orElseThrow();
  }
}
