package org.quorate.authority;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.quorate.base.Json;
import org.quorate.client.addresses.AddressBook;
import org.quorate.client.addresses.Endpoints;
import org.quorate.client.health.AuthorityStatus;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;
import org.quorate.net.Request;

/**
 * Times a wiped counter's rebuild from a mock board over TLS in the same process. Arguments: an
 * empty scratch folder, the number of ballots, and the counter's threads.
 */
final class RebuildBench {
  private static final int RUNS = 4;

  private RebuildBench() {}

  public static void main(String[] args) throws IOException {
    try (PortBlock ports = PortBlock.reserve()) {
      run(Path.of(args[0]), Integer.parseInt(args[1]), Integer.parseInt(args[2]), ports);
    }
  }

  private static void run(Path folder, int ballots, int threads, PortBlock ports)
      throws IOException {
    Fixture fixture = new Fixture(folder.resolve("election"), ballots, ports::nextAddress);
    MockBoard board = new MockBoard(fixture.election).append(fixture.ballots(0, ballots));
    try (Network others = HttpNetwork.client(4);
        Network own = HttpNetwork.node(fixture.election.authorityKeys(7).tls(), 2)) {
      for (int replica = 1; replica <= 4; replica++) {
        String address = new AddressBook(fixture.definition).publicPort(replica, 0).address();
        others.listen(
            ListenOptions.open(address, fixture.election.replicaKeys(replica).tls(), 0), board);
      }
      Endpoint counter = Endpoints.counter(fixture.definition, 7);
      for (int run = 0; run < RUNS; run++) {
        var config =
            fixture
                .config(7, Files.createTempDirectory(folder, "data"), new TestClock(Fixture.OPENS))
                .withPart(new AuthorityPart.Counter())
                .withThreads(threads);
        long start = System.nanoTime();
        Duration cpu = cpu();
        try (var _ = AuthorityNode.start(config, own)) {
          Fixture.eventually("the rebuild", () -> status(others, counter).ballots() == ballots);
          System.out.printf(
              "%.0f ballots/s, %d us of CPU each%n",
              ballots * 1e9 / (System.nanoTime() - start),
              cpu().minus(cpu).toNanos() / 1000 / ballots);
        }
      }
    }
  }

  private static AuthorityStatus status(Network network, Endpoint counter) {
    var reply = network.send(counter, Request.get("/status"), Duration.ofMinutes(1)).join();
    return Json.read(reply.body(), AuthorityStatus.class);
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
