package org.quorate.net;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The CPU and memory that the transport costs a server and a client, each in its own process. Run
 * it with this module's test class path. It checks every answer.
 */
final class TransportBench {
  private static final Duration PATIENT = Duration.ofSeconds(30);
  private static final Duration WARM = Duration.ofSeconds(8);
  private static final Duration TIMED = Duration.ofSeconds(4);
  private static final Request ECHO = Request.post("/echo", new byte[600]);
  private static final int CONNECTIONS = 12_000;
  private static final byte[] BEAT = new byte[4];

  private final HttpNetwork client = HttpNetwork.client(1);
  private final HttpNetwork peer = HttpNetwork.node(TlsIdentity.generate(), 1);
  private final ProcessHandle server;
  private final Endpoint to;

  private TransportBench(ProcessHandle server, Endpoint to) {
    this.server = server;
    this.to = to;
  }

  public static void main(String[] args) throws Exception {
    if (args.length > 0) {
      serve();
      return;
    }
    try (BenchServer server = BenchServer.start(TransportBench.class)) {
      new TransportBench(server.process().toHandle(), server.to()).run();
    }
  }

  private static void serve() {
    List<Heartbeats> holds = new ArrayList<>();
    Routes routes =
        new Routes()
            .get(
                "/hold",
                request -> {
                  holds.add(request.hold());
                  request.hold().beat(BEAT);
                  return new CompletableFuture<>();
                })
            .get(
                "/beat",
                _ -> {
                  holds.forEach(hold -> hold.beat(BEAT));
                  return Response.text(200, "").now();
                })
            .post("/echo", request -> Response.ok(request.body()).now())
            .get(
                "/heap",
                _ -> {
                  System.gc();
                  return Response.text(
                          200,
                          "" + ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed())
                      .now();
                });
    BenchServer.serve(routes);
  }

  private void run() throws IOException {
    time(
        "a connection with one exchange",
        16,
        () -> {
          Network own = client.withOwnConnections();
          return echo(own).whenComplete((_, _) -> own.close());
        },
        1);
    time("an exchange, alone", 1, () -> echo(client), 1);
    time("an exchange, 64 at once", 64, () -> echo(client), 1);
    time(
        "a one-way message, 63 to an exchange",
        1,
        () -> {
          IntStream.range(0, 63).forEach(_ -> peer.tell(to, ECHO));
          return echo(peer);
        },
        64);
    List<ClientScope> members =
        Stream.generate(client::withOwnConnections).limit(CONNECTIONS).toList();
    weigh("an idle connection", members, this::echo);
    Semaphore beats = new Semaphore(0);
    weigh(
        "a held request on it",
        members,
        member -> {
          Heartbeats hold = new Heartbeats(_ -> beats.release());
          var _ = member.send(to, Request.get("/hold").withHold(hold), Duration.ofMinutes(5));
          beats.acquireUninterruptibly();
          return CompletableFuture.completedFuture(null);
        });
    time(
        "a beat",
        1,
        () -> {
          var asked = client.send(to, Request.get("/beat"), PATIENT);
          beats.acquireUninterruptibly(CONNECTIONS);
          return asked;
        },
        CONNECTIONS);
    client.close();
    peer.close();
  }

  private void weigh(
      String what, List<ClientScope> members, Function<Network, CompletableFuture<?>> step)
      throws IOException {
    long heap = heap();
    long resident = resident();
    for (int i = 0; i < CONNECTIONS; i += 20) {
      members.subList(i, i + 20).stream().map(step).toList().forEach(CompletableFuture::join);
    }
    System.out.printf(
        "%s: %d bytes of heap, %d more resident%n",
        what, (heap() - heap) / CONNECTIONS, (resident() - resident) / CONNECTIONS);
  }

  private CompletableFuture<Response> echo(Network network) {
    return network
        .send(to, ECHO, PATIENT)
        .thenApply(
            response -> {
              if (!Arrays.equals(ECHO.body(), response.body())) {
                throw new AssertionError(response);
              }
              return response;
            });
  }

  private long heap() {
    return Long.parseLong(client.send(to, Request.get("/heap"), PATIENT).join().text());
  }

  private long resident() throws IOException {
    return 4096
        * Long.parseLong(
            Files.readString(Path.of("/proc/" + server.pid() + "/statm")).split(" ", -1)[1]);
  }

  private void time(String what, int atOnce, Supplier<CompletableFuture<Response>> step, int each) {
    repeat(WARM, atOnce, step);
    long serverCpu = cpu(server);
    long clientCpu = cpu(ProcessHandle.current());
    double count = (double) each * repeat(TIMED, atOnce, step);
    System.out.printf(
        "%s: %.1f us at the server, %.1f at the client, %.0f a second%n",
        what,
        (cpu(server) - serverCpu) / count / 1e3,
        (cpu(ProcessHandle.current()) - clientCpu) / count / 1e3,
        count / TIMED.toSeconds());
  }

  private static long repeat(
      Duration time, int atOnce, Supplier<CompletableFuture<Response>> step) {
    long count = 0;
    for (long end = System.nanoTime() + time.toNanos();
        System.nanoTime() - end < 0;
        count += atOnce) {
      Stream.generate(step).limit(atOnce).toList().forEach(CompletableFuture::join);
    }
    return count;
  }

  private static long cpu(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }
}
