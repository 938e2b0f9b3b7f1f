package org.quorate.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.quorate.boardclient.closing.ClosingOrder;
import org.quorate.election.OfficerKeyring;
import org.quorate.election.SafeText;
import org.quorate.net.Network;
import org.quorate.operations.WaitForMembers;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.setup.Backup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "close",
    description = "Officer: close the election early. It cannot be reopened.",
    footer = {
      "%nOnly an election that names an officer can be closed before its closing time,",
      "and only once the minimum turnout of its definition has voted.",
      "Members who have already pressed Cast finish first. Others get no grace.",
      "If they cannot vote for the whole wait, it leaves voting open and exits with 1.",
      "%nExample:",
      "  quorate close --election election --keys officer.key"
    })
final class CloseCommand implements Callable<Integer> {
  @Mixin private OperatorOptions operator;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      defaultValue = "60",
      description = "How long to try for the board's receipt. Default: 60.")
  private int seconds;

  @Option(
      names = "--wait-for-members",
      paramLabel = "SECONDS",
      defaultValue = "300",
      description = "The longest wait for members who have pressed Cast. Default: 300.")
  private int membersSeconds;

  // It saves the wait for members. It is off since they then lose their votes. Use it when
  // the moment matters more, or an authority lies about its line. See journal/bugs/B681.md.
  @Option(names = "--now", description = "Close at once, and refuse members who are waiting.")
  private boolean now;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (membersSeconds < 0) {
      throw new IllegalArgumentException("--wait-for-members cannot be negative");
    }
    Manifest manifest = operator.manifest();
    Definition definition = manifest.definition();
    OfficerKeyring officer = OfficerKeyring.read(operator.keys);
    Backup.requireOfficer(definition, officer);
    operator.confirmation.require(
        "Close \"" + SafeText.spelled(definition.title()) + "\" for good?");
    try (FinalStep order = new FinalStep();
        Network network = operator.network()) {
      if (!now) {
        WaitForMembers.of(manifest, network, System.out::println)
            .await(Duration.ofSeconds(membersSeconds));
      }
      long position =
          new ClosingOrder(manifest, officer.signing(), network)
              .post(Duration.ofSeconds(seconds), order);
      System.out.println("Closed: the close entry is at log position " + position + ".");
      System.out.println("The authorities now open their sums. Follow them with `quorate status`.");
    }
    return 0;
  }
}
