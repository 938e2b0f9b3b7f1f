package org.quorate.lab.independent;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.quorate.group.Group;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.drill.cluster.Jvm;
import org.quorate.lab.drill.load.LoopbackExercise;
import org.quorate.lab.independent.Recording.Call;
import org.quorate.lab.independent.Recording.Vote;
import org.quorate.net.HttpNetwork;
import org.quorate.protocol.definition.Manifest;
import tools.jackson.databind.json.JsonMapper;

/**
 * Members of a rush who have a process of their own, since the limit on open files is a process's.
 * It reads a {@link Part}, and then any line when they are to come. It writes lines of {@link
 * News}, and ends when all have their answers or its input ends, so it cannot outlive the check.
 */
final class Neighbours {
  /** With no lights a member may wait in all seven lines, and a crowd gets 18,000 files. */
  static final int MOST = 2000;

  /** It is sized as one of so many generators. */
  private static final int SHARE = 6;

  private static final Duration TELL_EVERY = Duration.ofMillis(100);
  private static final JsonMapper JSON = JsonMapper.shared();

  record Part(byte[] manifest, QuestionSet paper, Map<String, String> codes, long withinMs) {}

  /** What has happened since the last news. The first says that they are ready. */
  record News(List<Call> calls, List<Vote> votes, List<String> failures) {}

  private final Process process;

  Neighbours(Part part) throws IOException {
    process =
        new ProcessBuilder(Jvm.forGenerators(SHARE, Cores.ANY).command(Neighbours.class, List.of()))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    send(JSON.writeValueAsString(part));
  }

  void awaitReady() throws IOException {
    if (process.inputReader(UTF_8).lines().noneMatch(Neighbours::isNews)) {
      throw new IOException("a process for members did not start");
    }
  }

  /** They come now. This returns when the process has ended, and all that it saw is recorded. */
  boolean rush(Recording seen, Queue<Throwable> failures) throws IOException {
    send("come");
    process
        .inputReader(UTF_8)
        .lines()
        .filter(Neighbours::isNews)
        .map(line -> JSON.readValue(line, News.class))
        .forEach(
            news -> {
              seen.calls.addAll(news.calls);
              seen.votes.addAll(news.votes);
              news.failures.forEach(why -> failures.add(new IllegalStateException(why)));
            });
    int status = process.onExit().join().exitValue();
    if (status != 0) {
      throw new IOException("a process for members ended with " + status);
    }
    return true;
  }

  /** Those who still have no answer are reported as such. */
  void stop() {
    try {
      process.getOutputStream().close();
    } catch (IOException ended) {
      process.destroyForcibly();
    }
  }

  /** The JVM may write its own warnings there too. */
  private static boolean isNews(String line) {
    return line.startsWith("{");
  }

  private void send(String line) throws IOException {
    process.outputWriter(UTF_8).append(line).append('\n').flush();
  }

  public static void main(String[] args) {
    int status = 1;
    try {
      play(new BufferedReader(new InputStreamReader(System.in, UTF_8)));
      status = 0;
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.err.println("a process for members failed: " + e);
    } finally {
      Runtime.getRuntime().halt(status);
    }
  }

  private static void play(BufferedReader orders) throws IOException, InterruptedException {
    Part part = JSON.readValue(orders.readLine(), Part.class);
    Recording seen = new Recording(part.manifest, part.paper);
    Group.warmUp();
    LoopbackExercise.run(Duration.ofSeconds(1));
    Electorate voters =
        new Electorate(Manifest.decode(part.manifest), part.codes, HttpNetwork.client(2), seen);
    try (voters) {
      tell(seen, voters);
      if (orders.readLine() != null) {
        voters.rush(part.codes.size(), Duration.ofMillis(part.withinMs));
        var stopped = CompletableFuture.supplyAsync(() -> orders.lines().count());
        while (voters.inside() > 0 && !stopped.isDone()) {
          Thread.sleep(TELL_EVERY);
          tell(seen, voters);
        }
      }
    }
    tell(seen, voters);
  }

  private static void tell(Recording seen, Electorate voters) {
    List<String> failures = drain(voters.failures()).stream().map(Throwable::toString).toList();
    byte[] news = JSON.writeValueAsBytes(new News(drain(seen.calls), drain(seen.votes), failures));
    System.out.writeBytes(news);
    System.out.println();
  }

  private static <T> List<T> drain(Queue<T> queue) {
    List<T> all = new ArrayList<>();
    for (T next; (next = queue.poll()) != null; ) {
      all.add(next);
    }
    return all;
  }
}
