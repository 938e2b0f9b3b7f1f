package org.quorate.lab.command;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import org.quorate.group.Group;
import org.quorate.lab.fixture.memory.Bench;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description = {
      "Measure the warm single-core cost of one ballot of 18 questions, with 7 authorities.",
      "Each figure is a median, and includes decoding and signatures."
    },
    footer = {
      "%nExamples:",
      "  quorate bench --json",
      "  quorate bench --answers-per-lane 1    one polynomial for each answer",
      "  quorate bench --absent 3              three escrow slots in each ballot",
      "  quorate bench --batch 1               a lone voter on an idle system",
      "  quorate bench --spoiled 256           verifying a flood of bad ballots"
    })
final class BenchCommand implements Runnable {
  private static final String JSON =
      "{\"ballot_bytes\": %d, \"voter_us\": %.1f, \"mask_us\": %.1f, \"seal_us\": %.1f,"
          + " \"verify_us\": %.1f}%n";

  private static final String TABLE =
      """
      ballot  %8d bytes
      voter   %8.1f us   all of her steps and checks
      mask    %8.1f us   at each authority
      seal    %8.1f us   at one authority
      verify  %8.1f us   at each replica, counter and auditor
      """;

  @Spec CommandSpec spec;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean json;

  @Option(names = "--abstain", description = "Let members abstain on every question.")
  boolean abstain;

  @Option(
      names = "--answers-per-lane",
      paramLabel = "N",
      description = "Default: as for a roll of 4.2 million, which is 2, or 10 before version 3.")
  int answersPerLane;

  @Option(
      names = "--absent",
      paramLabel = "N",
      description = "Authorities that give no mask, from 0 to 3. Default: none.")
  int absent;

  @Option(
      names = "--batch",
      paramLabel = "N",
      description = "Ballots handled in one call. Default: ${DEFAULT-VALUE}.")
  int batch = 256;

  @Option(
      names = "--spoiled",
      paramLabel = "N",
      description = "Ballots with a bad proof in each verified batch. Default: none.")
  int spoiled;

  @Option(names = "--outsider", description = "The spoiled ballots come from someone with no code.")
  boolean outsider;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long to warm up, and then to measure. Default: ${DEFAULT-VALUE}.")
  int seconds = 5;

  @Override
  public void run() {
    if (seconds < 0) {
      throw new IllegalArgumentException("--seconds must be 0 or more");
    }
    Bench bench =
        new Bench(new Bench.Election(abstain, answersPerLane, absent), batch, spoiled, outsider);
    Group.warmUp();
    PrintWriter err = spec.commandLine().getErr();
    err.printf("Measuring the %s back end for about %d s%n", Group.backend(), 2L * seconds);
    err.flush();
    var _ = bench.run(Duration.ofSeconds(seconds));
    Bench.Costs costs = bench.run(Duration.ofSeconds(seconds));
    PrintWriter out = spec.commandLine().getOut();
    out.printf(
        Locale.ROOT,
        json ? JSON : TABLE,
        costs.ballotBytes(),
        costs.voter(),
        costs.mask(),
        costs.seal(),
        costs.verify());
    out.flush();
  }
}
