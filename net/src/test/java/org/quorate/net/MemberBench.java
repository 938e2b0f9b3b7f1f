package org.quorate.net;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * What one member costs a server's transport: a connection and five requests, two of them held. She
 * comes alone, so nothing is shared with another. Linux only. Packets are those of the whole
 * loopback device, both ways, so run it in a network namespace of its own.
 */
final class MemberBench {
  private static final Duration PATIENT = Duration.ofSeconds(30);
  private static final int MEMBERS = 5000;
  private static final List<String> COUNTED =
      List.of("us of CPU", "bytes allocated", "wake-ups", "packets");

  private record Step(String path, int asked, int answered, boolean held) {}

  private static final List<Step> STEPS =
      List.of(
          new Step("/hello", 8, 200, false),
          new Step("/open", 1400, 9000, true),
          new Step("/commit", 700, 700, false),
          new Step("/respond", 700, 200, false),
          new Step("/post", 700, 1200, true));

  private MemberBench() {}

  public static void main(String[] args) throws Exception {
    if (args.length > 0) {
      serve();
      return;
    }
    try (BenchServer server = BenchServer.start(MemberBench.class);
        HttpNetwork client = HttpNetwork.client(1)) {
      for (int round = 0; round < 6; round++) {
        long[] before = counts(client, server.to());
        for (int i = 0; i < MEMBERS; i++) {
          vote(client, server.to());
        }
        long[] after = counts(client, server.to());
        for (int i = 0; i < after.length; i++) {
          System.out.printf("%.1f %s; ", (after[i] - before[i]) / (double) MEMBERS, COUNTED.get(i));
        }
        System.out.println();
      }
    }
  }

  private static void vote(HttpNetwork client, Endpoint to) {
    try (Network own = client.withOwnConnections()) {
      for (Step step : STEPS) {
        Response answer =
            own.send(to, Request.post(step.path(), new byte[step.asked()]), PATIENT).join();
        if (answer.body().length != step.answered()) {
          throw new AssertionError(answer);
        }
      }
    }
  }

  private static long[] counts(Network client, Endpoint to) {
    String text = client.send(to, Request.get("/counts"), PATIENT).join().text();
    return Arrays.stream(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
  }

  /** All but the hello are answered from another thread, as an authority's are. */
  private static void serve() {
    Executor worker = Executors.newSingleThreadExecutor();
    Routes routes = new Routes().get("/counts", _ -> Response.text(200, counts()).now());
    for (Step step : STEPS) {
      Response plain = Response.ok(new byte[step.answered()]);
      Response answer = step.equals(STEPS.getLast()) ? plain.thenClose() : plain;
      routes.post(
          step.path(),
          request -> {
            if (step.held()) {
              request.hold().beat(new byte[4]);
            }
            return step.equals(STEPS.getFirst())
                ? answer.now()
                : CompletableFuture.supplyAsync(() -> answer, worker);
          });
    }
    BenchServer.serve(routes);
  }

  private static String counts() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      return "%d %d %d %d"
          .formatted(
              ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
                  / 1000,
              ManagementFactory.getPlatformMXBean(ThreadMXBean.class)
                  .getTotalThreadAllocatedBytes(),
              threads.mapToLong(MemberBench::wakeUps).sum(),
              field(Path.of("/proc/net/dev"), "lo:", 2));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long wakeUps(Path thread) {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("net-")
          ? field(thread.resolve("status"), "voluntary_ctxt", 1)
          : 0;
    } catch (IOException e) {
      // One of the compiler's threads has ended.
      return 0;
    }
  }

  private static long field(Path file, String start, int column) throws IOException {
    return Files.readAllLines(file).stream()
        .map(String::strip)
        .filter(line -> line.startsWith(start))
        .mapToLong(line -> Long.parseLong(line.split("\\s+", -1)[column]))
        .sum();
  }
}
