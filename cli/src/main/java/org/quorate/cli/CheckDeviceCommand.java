package org.quorate.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.terminal.Dialogue;
import org.quorate.voter.terminal.TerminalChecker;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "check-device",
    description = "Be the second device that checks the one on which a member votes.",
    footer = {
      "%nExample:",
      "  quorate check-device --election https://check.example.org --id 3f9a..."
    })
final class CheckDeviceCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin PinnedElection election;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Manifest manifest = election.manifest();
    try (Network network = election.network(manifest);
        VotingClient client = new VotingClient(manifest, network, 1)) {
      new TerminalChecker(
              manifest,
              member -> client.lookUp(member, client.anyReplica()),
              Dialogue.standard(spec.commandLine().getErr()))
          .run();
    }
    System.out.println("Your ballot on the board is the one whose mark you gave.");
    return 0;
  }
}
