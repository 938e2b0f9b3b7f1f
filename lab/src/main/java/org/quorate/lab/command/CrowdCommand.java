package org.quorate.lab.command;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.quorate.lab.crowd.Scenarios;
import org.quorate.lab.crowd.Variant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "crowd",
    description = {
      "Simulate members and servers under load and faults, in virtual time.",
      "It runs the product's rules for waiting and for silence, with a table of costs in place of"
          + " cryptography, sockets and the board. The same seed gives the same figures."
    },
    footer = {
      "%nExamples:",
      "  quorate crowd                     list the scenarios",
      "  quorate crowd evening",
      "  quorate crowd burst-3 --small --with NO_BUDGET"
    })
final class CrowdCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "SCENARIO", description = "What to run.")
  List<String> names = new ArrayList<>();

  @Option(names = "--small", description = "Give the authorities 7 cores, and not 84.")
  boolean small;

  @Option(names = "--seed", paramLabel = "N", defaultValue = "1", description = "Default: 1.")
  long seed;

  // Shows what one of the product's rules is worth, by running without it. Off, since no variant is
  // the product. Give one before changing that rule. In journal/crowd-in-virtual-time.md, accepting
  // every connection gave 33% of capacity in a burst, against 81%. Not every variant has a recorded
  // figure.
  @Option(
      names = "--with",
      paramLabel = "VARIANT",
      description = "Another design, or a planted bug: ${COMPLETION-CANDIDATES}.")
  Set<Variant> variants = EnumSet.noneOf(Variant.class);

  @Override
  public Integer call() {
    PrintWriter out = spec.commandLine().getOut();
    if (names.isEmpty()) {
      Scenarios.names().forEach(out::println);
    }
    for (String name : names) {
      List<String> report = Scenarios.report(name, small, seed, variants);
      out.println(name + ":");
      report.forEach(line -> out.println("  " + line));
      out.flush();
    }
    out.flush();
    return 0;
  }
}
