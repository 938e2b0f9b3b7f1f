package org.quorate.lab.drill.soak;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.cluster.NodeProcess;

/** What each node holds over time. It keeps its files up to date, so they can be read meanwhile. */
final class ResourceLog {
  private static final double MIB = 1 << 20;

  /** One reading of one node, when the log had so many entries. */
  record Row(int atS, String node, long pid, long entries, Holding held) {}

  private final List<Row> rows = new ArrayList<>();
  private final Path out;

  ResourceLog(Path out) {
    this.out = out;
  }

  /** Reads the nodes one after another, each once in so many seconds, until it is interrupted. */
  boolean watch(List<NodeProcess> nodes, LongSupplier entries, LoadClock clock, double everyS)
      throws IOException, InterruptedException {
    Path histograms = Files.createDirectories(out.resolve("logs"));
    for (long turn = 1; ; turn++) {
      clock.sleepUntil(turn * everyS / nodes.size());
      NodeProcess node = nodes.get((int) (turn % nodes.size()));
      String name = node.spec().name();
      OptionalLong pid = node.undisturbedPid();
      if (pid.isPresent()) {
        try {
          Holding held =
              Holding.of(pid.getAsLong(), node.data(), histograms.resolve(name + ".heap"));
          rows.add(
              new Row((int) clock.seconds(), name, pid.getAsLong(), entries.getAsLong(), held));
        } catch (IOException | UncheckedIOException struckMeanwhile) {
          continue;
        }
        Files.writeString(out.resolve("resources.csv"), csv(rows));
        Files.writeString(out.resolve("resources.md"), growth(rows));
      }
    }
  }

  private static String csv(List<Row> rows) {
    StringBuilder text =
        new StringBuilder(
            "at_s,node,pid,entries,heap_bytes,native_bytes,files,threads,disk_bytes\n");
    for (Row row : rows) {
      Holding it = row.held;
      text.append(
          String.format(
              Locale.ROOT,
              "%d,%s,%d,%d,%d,%d,%d,%d,%d\n",
              row.atS,
              row.node,
              row.pid,
              row.entries,
              it.heapBytes(),
              it.nativeBytes(),
              it.files(),
              it.threads(),
              it.diskBytes()));
    }
    return text.toString();
  }

  /** For each node's latest process: its first, middle and last readings, and the later growth. */
  static String growth(List<Row> rows) {
    Map<String, List<Row>> lives = new LinkedHashMap<>();
    for (Row row : rows) {
      List<Row> life = lives.computeIfAbsent(row.node, _ -> new ArrayList<>());
      life.removeIf(earlier -> earlier.pid != row.pid);
      life.add(row);
    }
    StringBuilder text =
        new StringBuilder(
            """
            Each cell has the first, middle and last reading of the node's latest process.
            In brackets are the bytes that it gained for each entry of the log, from the middle to the last.

            | node | seconds | entries | live heap, MiB | native, MiB | files | threads | disk, MiB |
            |---|---|---|---|---|---|---|---|
            """);
    lives.keySet().stream().sorted().map(lives::get).forEach(life -> text.append(line(life)));
    return text.toString();
  }

  private static String line(List<Row> life) {
    List<Row> three = List.of(life.getFirst(), life.get((life.size() - 1) / 2), life.getLast());
    List<String> cells =
        List.of(
            life.getFirst().node,
            counts(three, Row::atS),
            counts(three, Row::entries),
            bytes(three, row -> row.held.heapBytes()),
            bytes(three, row -> row.held.nativeBytes()),
            counts(three, row -> row.held.files()),
            counts(three, row -> row.held.threads()),
            bytes(three, row -> row.held.diskBytes()));
    return "| " + String.join(" | ", cells) + " |\n";
  }

  private static String counts(List<Row> three, ToLongFunction<Row> figure) {
    return String.join("; ", three.stream().map(row -> "" + figure.applyAsLong(row)).toList());
  }

  private static String bytes(List<Row> three, ToLongFunction<Row> figure) {
    long entries = three.get(2).entries - three.get(1).entries;
    long gained = figure.applyAsLong(three.get(2)) - figure.applyAsLong(three.get(1));
    String sizes = counts(three, row -> Math.round(figure.applyAsLong(row) / MIB));
    return entries <= 0 ? sizes : sizes + " (" + gained / entries + ")";
  }
}
