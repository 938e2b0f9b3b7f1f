package org.quorate.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.WorkerAddresses;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Health;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/**
 * What watching costs. With no arguments, it times a look at 1,000 played processes, with no
 * sockets. With an election's folder and a number, it runs so many watches on that election's nodes
 * until it is stopped. Their CPU can then be compared with that of a time with none.
 */
final class WatchBenchmark {
  private WatchBenchmark() {}

  public static void main(String[] args) throws Exception {
    if (args.length == 0) {
      Path dir = Files.createTempDirectory("quorate-watch");
      try {
        look(thousand(dir));
      } finally {
        try (Stream<Path> files = Files.walk(dir)) {
          files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
        }
      }
      return;
    }
    Manifest manifest = ElectionFolder.readManifest(Path.of(args[0]));
    int watches = Integer.parseInt(args[1]);
    for (int i = 0; i < watches; i++) {
      var _ =
          new ElectionWatch(manifest, HttpNetwork.client(1), InstantSource.system(), (_, _) -> {});
      // Watches that asked at one moment would share a probe.
      Thread.sleep(1000 / watches);
    }
    new CountDownLatch(1).await();
  }

  private static Manifest thousand(Path dir) throws IOException {
    AtomicInteger port = new AtomicInteger(1100);
    Supplier<String> next = () -> "127.0.0.1:" + port.incrementAndGet();
    Supplier<WorkerAddresses> worker = () -> new WorkerAddresses(next.get(), next.get());
    var authorities =
        Stream.generate(
            () -> new AuthorityAddresses(Stream.generate(next).limit(79).toList(), next.get()));
    var replicas =
        Stream.generate(
            () -> new ReplicaAddresses(Stream.generate(worker).limit(44).toList(), next.get()));
    return LocalElection.builder(authorities.limit(7).toList(), replicas.limit(10).toList())
        .members(20)
        .create(dir)
        .folder()
        .manifest();
  }

  private static void look(Manifest manifest) {
    Definition definition = manifest.definition();
    String id = manifest.idHex();
    ScriptedNetwork nodes = new ScriptedNetwork();
    Response counter = Response.json(new AuthorityStatus(id, 1, Health.READY, 9, 8, false, false));
    Response worker =
        Response.json(
            new ReplicaStatus(
                id,
                1,
                1,
                Health.READY,
                true,
                4_000_001,
                4_000_000,
                false,
                9,
                2,
                List.of(),
                0,
                definition.closes(),
                4_200_000));
    definition.authorities().forEach(one -> nodes.replies.put(one.counter(), counter));
    definition.replicas().stream()
        .flatMap(one -> one.workers().stream())
        .forEach(one -> nodes.replies.put(one.address(), worker));
    Map<String, Response> servers =
        Map.of(
            Routes.HEALTH, Health.READY.response().withHeader(Routes.ELECTION_HEADER, id),
            LineStatus.PATH, Response.json(LineStatus.NONE));
    nodes.script = request -> Optional.ofNullable(servers.get(request.path()));
    Directory directory = Directory.of(nodes, manifest);
    StatusProbe probe = new StatusProbe(manifest, directory, new RecentAnswers(directory, () -> 0));
    long[] micros = new long[100];
    for (int i = 0; i < micros.length; i++) {
      long began = System.nanoTime();
      ClusterStatus status = probe.glance(definition.opens(), true);
      micros[i] = (System.nanoTime() - began) / 1000;
      Require.that(status.needingAllUp().problems().isEmpty(), "some process is not up");
    }
    long first = micros[0];
    Arrays.sort(micros);
    System.out.printf(
        "A look: %d ms at first, and a median of %d ms%n", first / 1000, micros[50] / 1000);
  }
}
