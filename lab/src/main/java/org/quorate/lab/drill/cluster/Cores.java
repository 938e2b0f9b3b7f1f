package org.quorate.lab.drill.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Some of this machine's cores, to which Linux's {@code taskset} confines a process. */
public record Cores(List<Integer> numbers) {
  /** No limit, and no need for Linux. */
  public static final Cores ANY = new Cores(List.of());

  private static final String ALLOWED = "Cpus_allowed_list:";

  /** A pass misses a thread that starts meanwhile, and fails if one ends. */
  private static final int GOOD_PASSES = 2;

  private static final int MAX_PASSES = 20;

  /** The cores of the servers and of the load generators, which have none in common. */
  public record Split(Cores servers, Cores voters) {}

  /** Gives the servers the last so many of this process's cores. With 0, nobody is confined. */
  public static Split split(int forServers) throws IOException {
    if (forServers == 0) {
      return new Split(ANY, ANY);
    }
    Path status = Path.of("/proc/self/status");
    if (!Files.exists(status)) {
      throw new IOException("server_cores needs Linux");
    }
    return split(Files.readString(status), forServers);
  }

  static Split split(String status, int forServers) {
    List<Integer> all = allowed(status);
    int rest = all.size() - forServers;
    if (rest < 1) {
      throw new IllegalArgumentException(
          "server_cores is %d, which leaves the voters none of the %d cores here"
              .formatted(forServers, all.size()));
    }
    return new Split(new Cores(all.subList(rest, all.size())), new Cores(all.subList(0, rest)));
  }

  /** These cores, or with no limit all that this process may use. */
  public List<Integer> orAllowed() {
    try {
      return numbers.isEmpty() ? allowed(Files.readString(Path.of("/proc/self/status"))) : numbers;
    } catch (IOException notLinux) {
      return IntStream.range(0, Runtime.getRuntime().availableProcessors()).boxed().toList();
    }
  }

  private static List<Integer> allowed(String status) {
    return status
        .lines()
        .filter(line -> line.startsWith(ALLOWED))
        .flatMap(line -> Stream.of(line.substring(ALLOWED.length()).strip().split(",", -1)))
        .flatMap(Cores::range)
        .toList();
  }

  private static Stream<Integer> range(String text) {
    String[] ends = text.split("-", -1);
    return IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
        .boxed();
  }

  /** The same command, confined from its start. */
  public List<String> confine(List<String> command) {
    return numbers.isEmpty()
        ? command
        : Stream.concat(Stream.of("taskset", "-c", list()), command.stream()).toList();
  }

  /** Confines every thread of a running process. */
  public void confine(Process process) throws IOException {
    for (int pass = 0, good = 0; !numbers.isEmpty() && good < GOOD_PASSES; pass++) {
      if (pass == MAX_PASSES) {
        throw new IOException("taskset could not confine process " + process.pid());
      }
      Process taskset =
          new ProcessBuilder("taskset", "-a", "-c", "-p", list(), Long.toString(process.pid()))
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      good += taskset.onExit().join().exitValue() == 0 ? 1 : 0;
    }
  }

  private String list() {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
