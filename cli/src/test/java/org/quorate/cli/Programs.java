package org.quorate.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.quorate.base.testing.Eventually;

/** Other programs that a test runs. Closing it stops those that it started. */
final class Programs implements AutoCloseable {
  private final Path dir;
  private final List<Process> started = new ArrayList<>();

  Programs(Path dir) {
    this.dir = dir;
  }

  /** The command line of {@code quorate}, on the classes under test. */
  static List<String> quorate(List<String> javaOptions, Object... words) {
    List<String> line = new ArrayList<>();
    line.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    line.addAll(List.of("-Xmx400m", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED"));
    line.add("-XX:TieredStopAtLevel=1");
    line.addAll(javaOptions);
    line.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    Stream.of(words).map(Object::toString).forEach(line::add);
    return line;
  }

  private ProcessBuilder builder(List<String> line) {
    return new ProcessBuilder(line).directory(dir.toFile()).redirectErrorStream(true);
  }

  /** Checks the exit status, and returns all that it printed. */
  String run(int status, List<String> line) throws IOException, InterruptedException {
    Path log = Files.createTempFile(dir, "output", ".log");
    Process process = builder(line).redirectOutput(log.toFile()).start();
    started.add(process);
    Eventually.sees("the program to end", () -> Files.readString(log), _ -> !process.isAlive());
    String output = Files.readString(log);
    assertEquals(status, process.waitFor(), output);
    return output;
  }

  /** Starts one that listens nowhere. */
  void begin(List<String> line) throws IOException {
    Path log = Files.createTempFile(dir, "output", ".log");
    started.add(builder(line).redirectOutput(log.toFile()).start());
  }

  /** Returns the file of its output, once it listens at that loopback address. */
  Path start(List<String> line, String address) throws IOException {
    int port = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    assertFalse(listens(port), "another program has taken " + address);
    Path log = Files.createTempFile(dir, "output", ".log");
    Process process = builder(line).redirectOutput(log.toFile()).start();
    started.add(process);
    Eventually.sees(address, () -> Files.readString(log), _ -> listens(port) || !process.isAlive());
    assertTrue(process.isAlive(), Files.readString(log));
    return log;
  }

  private static boolean listens(int port) {
    try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  /** Runs a recipe of deploy/ as it is, but for its addresses, its user, its files and its size. */
  void proxy(String program, String front, String back) throws IOException, InterruptedException {
    proxy(program, front, back, UnaryOperator.identity());
  }

  void proxy(String program, String front, String back, UnaryOperator<String> edit)
      throws IOException, InterruptedException {
    boolean nginx = program.equals("nginx");
    Path recipe = Path.of("../deploy", program, nginx ? "nginx.conf" : "haproxy.cfg");
    Path own = Files.createTempDirectory(dir, program);
    String text =
        edit.apply(Files.readString(recipe))
            .replace("127.0.0.1:8443", back)
            .replace("bind :443", "bind " + front)
            .replace("listen 443", "listen " + front)
            .replaceAll(
                "(.*)\\[::]:443(.*)", hasIpv6() ? "$1[::1]:" + front.split(":", -1)[1] + "$2" : "")
            .replace("user www-data;", "")
            .replaceAll("/run|/var/log/nginx", own.toString())
            .replace("worker_processes auto", "worker_processes 1")
            .replaceAll("(maxconn|worker_connections|worker_rlimit_nofile) \\d+", "$1 200");
    String file = Files.writeString(own.resolve("recipe"), text).toString();
    String binary = "/usr/sbin/" + program;
    start(
        nginx
            ? List.of(binary, "-e", "stderr", "-g", "daemon off;", "-c", file)
            : List.of(binary, "-db", "-f", file),
        front);
  }

  private static boolean hasIpv6() throws IOException {
    return NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null;
  }

  @Override
  public void close() {
    started.forEach(Process::destroy);
    try {
      Eventually.sees(
          "the programs to stop",
          () -> started.stream().filter(Process::isAlive).toList(),
          List::isEmpty);
    } finally {
      started.forEach(Process::destroyForcibly);
    }
  }
}
