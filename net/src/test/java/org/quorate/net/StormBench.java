package org.quorate.net;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.quorate.base.Futures;

/**
 * A crowded server with one thread for strangers, under more new connections than it may take. The
 * arguments launch the server, as {@code taskset -c 3} does. With {@code -Dbusy=true} another
 * thread there always has work, which stands for ballots.
 */
final class StormBench {
  private static final Duration PATIENT = Duration.ofSeconds(10);
  private static final int PER_SECOND = Integer.getInteger("rate", 2500);
  private static final int ROUND_SECONDS = 4;
  private static final Request GET = Request.get("/");

  private StormBench() {}

  public static void main(String[] args) throws Exception {
    if (List.of(args).equals(List.of("serve"))) {
      serve();
      return;
    }
    try (BenchServer server = BenchServer.start(StormBench.class, args);
        HttpNetwork crowd = HttpNetwork.client(4);
        HttpNetwork inside = HttpNetwork.client(1)) {
      for (int round = 0; round < 6; round++) {
        round(server, crowd, inside);
      }
    }
  }

  private static void round(BenchServer server, HttpNetwork crowd, Network inside) {
    long work = work(inside, server);
    long cpu = cpu(server);
    AtomicLong served = new AtomicLong();
    long start = System.nanoTime();
    for (long i = 0; i < (long) ROUND_SECONDS * PER_SECOND; i++) {
      LockSupport.parkNanos(start + i * 1_000_000_000 / PER_SECOND - System.nanoTime());
      Network own = crowd.withOwnConnections();
      Futures.then(
          own.send(server.to(), GET, PATIENT),
          (response, _) -> {
            served.addAndGet(response == null ? 0 : 1);
            own.close();
          });
    }
    long asked = System.nanoTime();
    work = work(inside, server) - work;
    long now = System.nanoTime();
    cpu = cpu(server) - cpu;
    System.out.printf(
        "%d let in a second; the process got %.2f cores, and %.0f%% of that went to other work;"
            + " an open connection was answered in %d ms%n",
        served.get() / ROUND_SECONDS,
        cpu / (double) (now - start),
        100.0 * work / cpu,
        (now - asked) / 1_000_000);
  }

  private static long work(Network inside, BenchServer server) {
    return Long.parseLong(inside.send(server.to(), Request.get("/work"), PATIENT).join().text());
  }

  private static long cpu(BenchServer server) {
    return server.process().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static void serve() {
    Thread worker =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (Boolean.getBoolean("busy")) {
                    Thread.onSpinWait();
                  }
                  new CompletableFuture<>().join();
                });
    var threads = ManagementFactory.getThreadMXBean();
    BenchServer.serve(
        new Routes()
            .get("/", _ -> Response.text(200, "").now())
            .get(
                "/work",
                _ -> Response.text(200, "" + threads.getThreadCpuTime(worker.threadId())).now()));
  }
}
