package org.quorate.cli;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.quorate.base.Require;

/** Has 50 clerks work a running desk without a pause. scripts/measure-desk starts it. */
final class DeskBenchmark {
  private static final int CLERKS = 50;

  private interface Task {
    /** {@code row} has a member's id, name, e-mail address, street, town and postcode. */
    void run(DeskVisitor clerk, String[] row) throws Exception;
  }

  private DeskBenchmark() {}

  /** Takes the desk's address, a file of names and passwords, and some rows of the list. */
  public static void main(String[] args) throws Exception {
    List<String> staff = Files.readAllLines(Path.of(args[1]));
    List<DeskVisitor> clerks = new ArrayList<>();
    for (int c = 0; c < CLERKS; c++) {
      clerks.add(
          new DeskVisitor(URI.create(args[0])).signIn(staff.get(2 * c), staff.get(2 * c + 1)));
    }
    List<String[]> rows =
        Files.readAllLines(Path.of(args[2])).stream().map(row -> row.split(",", -1)).toList();
    Task byAddress = (clerk, row) -> finds(clerk, row[3] + " " + row[4], row[3]);
    measure("warming up", clerks, rows, 20, byAddress);
    measure("by id", clerks, rows, 8, (clerk, row) -> finds(clerk, row[0], row[2]));
    measure("by name", clerks, rows, 8, (clerk, row) -> finds(clerk, row[1], "/member?id="));
    measure("by e-mail", clerks, rows, 8, (clerk, row) -> finds(clerk, row[2], row[0]));
    measure("by street and town", clerks, rows, 8, byAddress);
    measure(
        "open, replace, mail",
        clerks,
        rows,
        20,
        (clerk, row) -> {
          clerk.get("/member?id=" + row[0]);
          Require.that(clerk.post("/new-code").contains("has been sent"), clerk.page);
        });
  }

  private static void finds(DeskVisitor clerk, String query, String wanted) throws Exception {
    String page = clerk.post("/", "q", query);
    Require.that(page.contains("<table") && page.indexOf(wanted, page.indexOf("<table")) > 0, page);
  }

  private static void measure(
      String what, List<DeskVisitor> clerks, List<String[]> rows, int seconds, Task task)
      throws Exception {
    Queue<Long> times = new ConcurrentLinkedQueue<>();
    AtomicInteger next = new AtomicInteger();
    long began = System.nanoTime();
    List<Callable<Boolean>> shifts = new ArrayList<>();
    for (DeskVisitor clerk : clerks) {
      shifts.add(
          () -> {
            for (long at = System.nanoTime(); at - began < seconds * 1e9; at = System.nanoTime()) {
              task.run(clerk, rows.get(next.getAndIncrement() % rows.size()));
              times.add(System.nanoTime() - at);
            }
            return true;
          });
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> shift : threads.invokeAll(shifts)) {
        var _ = shift.get();
      }
    }
    List<Long> sorted = times.stream().sorted().toList();
    System.out.printf(
        "%s: %d, %.0f a second, p50 %.0f ms, p99 %.0f ms%n",
        what,
        sorted.size(),
        sorted.size() * 1e9 / (System.nanoTime() - began),
        sorted.get(sorted.size() / 2) / 1e6,
        sorted.get(sorted.size() * 99 / 100) / 1e6);
  }
}
