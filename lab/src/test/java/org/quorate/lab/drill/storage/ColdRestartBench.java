package org.quorate.lab.drill.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.quorate.base.Futures;
import org.quorate.group.Group;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.HttpNetwork;
import org.quorate.protocol.definition.Definition;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Verdict;

/**
 * Starts every replica and every authority's server at once, each in a new JVM, and times the first
 * receipt. Then it kills them all, and starts again. The roll and tables are real. The log holds
 * tiny made-up ballots, so no counter runs. A member comes every 100 ms, on connections of her own.
 *
 * <p>The arguments are a folder, the number of replicas, the log's size in bundles, and the
 * launcher. A folder that an earlier run has filled is used again.
 */
final class ColdRestartBench {
  private static final Duration BETWEEN_MEMBERS = Duration.ofMillis(100);

  /** The first makes the class archive and the index of the roll, and is not a restart. */
  private static final int STARTS = 4;

  private final Path folder;
  private final String launcher;
  private final LocalElection election;
  private final Definition definition;

  private ColdRestartBench(Path folder, String launcher) {
    this.folder = folder;
    this.launcher = launcher;
    election = LocalElection.open(folder.resolve("set-up"));
    definition = election.folder().definition();
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    Group.warmUp();
    Path folder = Path.of(args[0]);
    if (!Files.exists(folder.resolve("set-up"))) {
      int replicas = Integer.parseInt(args[1]);
      new StoredBoard(folder, replicas, replicas, Integer.parseInt(args[2]), 8, true).close();
    }
    ColdRestartBench bench = new ColdRestartBench(folder, args[3]);
    for (int start = 0; start < STARTS; start++) {
      System.out.println((start == 0 ? "first start: " : "restart: ") + bench.startAll());
    }
  }

  private String startAll() throws IOException, InterruptedException {
    List<Process> replicas = new ArrayList<>();
    List<Process> servers = new ArrayList<>();
    long began = System.nanoTime();
    try {
      for (int r = 1; r <= definition.replicas().size(); r++) {
        replicas.add(start("replica", r, election.replicaKeyFile(r), "--worker=1"));
      }
      for (int j = 1; j <= definition.authorities().size(); j++) {
        servers.add(start("authority", j, election.authorityKeyFile(j), "--server=1"));
      }
      long served = firstReceipt();
      return "a receipt after %.1f s; CPU by then: %.1f s a replica, %.1f s a server"
          .formatted((served - began) / 1e9, meanCpu(replicas), meanCpu(servers));
    } finally {
      replicas.addAll(servers);
      replicas.forEach(Process::destroyForcibly);
      replicas.forEach(node -> node.onExit().join());
    }
  }

  private Process start(String role, int number, Path keys, String part) throws IOException {
    Path data = folder.resolve(role + "-" + number);
    return new ProcessBuilder(
            launcher,
            role,
            "run",
            part,
            "--election=" + election.electionDir(),
            "--keys=" + keys,
            "--data=" + data)
        .redirectErrorStream(true)
        .redirectOutput(Path.of(data + ".log").toFile())
        .start();
  }

  private long firstReceipt() throws InterruptedException {
    CompletableFuture<Long> first = new CompletableFuture<>();
    try (HttpNetwork network = HttpNetwork.client(1);
        VotingClient devices = new VotingClient(election.folder().manifest(), network, 1)) {
      while (!first.isDone()) {
        int member =
            definition.members()
                - 1
                - ThreadLocalRandom.current().nextInt(StoredBoard.SPARE_MEMBERS);
        Futures.then(
            devices
                .atHome(network.withOwnConnections())
                .vote(
                    election.credentials().credential(member),
                    new boolean[definition.questions().size()]),
            (verdict, _) -> {
              if (verdict instanceof Verdict.Receipt) {
                first.complete(System.nanoTime());
              }
            });
        Thread.sleep(BETWEEN_MEMBERS);
      }
    }
    return first.join();
  }

  private static double meanCpu(List<Process> nodes) {
    return nodes.stream()
        .mapToDouble(node -> node.info().totalCpuDuration().orElseThrow().toMillis() / 1e3)
        .average()
        .orElseThrow();
  }
}
