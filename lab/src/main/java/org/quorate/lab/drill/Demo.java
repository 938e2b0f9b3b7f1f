package org.quorate.lab.drill;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.CountTable;
import org.quorate.lab.drill.judge.OutputFolder;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.TerminalReport;
import org.quorate.lab.drill.report.Waits;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.drill.workload.Workload.Phase;
import org.quorate.lab.drill.workload.WorkloadFile;
import org.quorate.protocol.definition.QuestionCount;

/** A small election on this machine, from set-up to audit. */
public final class Demo {
  private record Motion(String text, double yesShare) {}

  private static final List<Motion> MOTIONS =
      List.of(
          new Motion("Accept the annual accounts?", 0.9),
          new Motion("Reappoint the auditors?", 0.77),
          new Motion("Pay a dividend of 2%?", 0.83),
          new Motion("Raise the joining fee?", 0.23),
          new Motion("Open on Sundays?", 0.5),
          new Motion("Put solar panels on the warehouse?", 0.71),
          new Motion("Limit directors to three terms?", 0.62),
          new Motion("Raise the directors' pay?", 0.08),
          new Motion("Hold the general meeting online?", 0.55),
          new Motion("Lower the voting age to 16?", 0.49),
          new Motion("Sell the old depot?", 0.41),
          new Motion("Start a delivery service?", 0.66),
          new Motion("Change the co-operative's name?", 0.3),
          new Motion("Give 1% of the surplus to local causes?", 0.6),
          new Motion("Stop printing the newsletter?", 0.45),
          new Motion("Reserve a board seat for staff?", 0.58),
          new Motion("Merge with the neighbouring society?", 0.35),
          new Motion("Adopt the revised rule book?", 0.51));

  private static final List<String> QUESTIONS = MOTIONS.stream().map(Motion::text).toList();

  /** About 1,200 voters, slowly enough for a two-core machine. */
  private static final Workload WORKLOAD =
      WorkloadFile.of(
          Map.of(
              "name",
              "demo",
              "seed",
              1,
              "members",
              2000,
              "replicas",
              4,
              "yes_share",
              MOTIONS.stream().map(Motion::yesShare).toList(),
              "phases",
              List.of(new Phase(8, 50, 250)),
              "repeat_share",
              0.01,
              "malformed_share",
              0.003,
              "abandon_share",
              0.01));

  private Demo() {}

  /**
   * Runs the election and prints its result. Returns whether every promise held.
   *
   * @param keep where to leave the record and the report; if null, nothing is left unless it fails
   */
  public static boolean run(@Nullable Path keep, PrintStream out, PrintStream progress)
      throws IOException, InterruptedException {
    Path folder = keep != null ? keep : Files.createTempDirectory("quorate-demo-");
    Report report = LocalDrill.run(WORKLOAD, QUESTIONS, folder, true, progress);
    List<Long> yes = report.yes();
    if (!report.ok() || yes == null) {
      out.println(TerminalReport.render(report) + "The logs and the report are in " + folder);
      return false;
    }
    out.println();
    CountTable.lines(QUESTIONS, QuestionCount.all(WORKLOAD.layout(), 0, report.ballots(), yes))
        .forEach(out::println);
    Waits waits = report.waits().getOrDefault("all", new Waits(0, 0, 0, 0, 0));
    out.printf(
        Locale.ROOT,
        "%n%d ballots were cast, and half of the voters had a receipt within %d ms.%n"
            + "The audit of the public record passed, and the tally equals the voters' answers.%n",
        report.ballots(),
        waits.p50Ms());
    if (keep == null) {
      Folders.delete(folder);
    } else {
      out.println("Check it yourself: quorate audit " + folder.resolve("board"));
    }
    return true;
  }

  /** Runs a standing service with one vote open, until this process is stopped. */
  public static void serve(@Nullable Path keep, int port, PrintStream out, PrintStream progress)
      throws IOException, InterruptedException {
    if (keep != null) {
      serve(keep, false, port, out, progress);
    } else {
      serveUnder(Path.of(System.getProperty("java.io.tmpdir")), port, out, progress);
    }
  }

  /** Serves from a new folder in {@code temp}, and deletes it whether or not the demo starts. */
  static void serveUnder(Path temp, int port, PrintStream out, PrintStream progress)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(temp, "quorate-demo-");
    try {
      serve(folder, true, port, out, progress);
    } catch (IOException e) {
      progress.println("The demo's files are deleted. To keep its log, add --out DIR.");
      throw e;
    } finally {
      Folders.delete(folder);
    }
  }

  private static void serve(
      Path folder, boolean temporary, int port, PrintStream out, PrintStream progress)
      throws IOException, InterruptedException {
    progress.println("Starting five organisations and a desk");
    PrintStream terminal = System.err;
    try (OutputFolder _ = OutputFolder.claim(folder);
        PrintStream log =
            new PrintStream(
                Files.createDirectories(folder.resolve("logs")).resolve("demo.log").toFile(),
                UTF_8);
        DemoFederation all = new DemoFederation(folder.resolve("cluster"), out)) {
      // The nodes run in this process, and their lines would bury the links.
      System.setErr(log);
      Runtime.getRuntime()
          .addShutdownHook(new Thread(() -> clearUp(all, temporary, folder, progress)));
      all.start(port, QUESTIONS.subList(0, 3));
      Thread.sleep(Duration.ofDays(365));
    } finally {
      System.setErr(terminal);
    }
  }

  private static void clearUp(
      DemoFederation all, boolean delete, Path folder, PrintStream progress) {
    try {
      all.close();
      if (delete) {
        Folders.delete(folder);
      }
    } catch (IOException e) {
      progress.println("could not clear up " + folder + ": " + e.getMessage());
    }
  }
}
