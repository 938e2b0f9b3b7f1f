package org.quorate.cli;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.SafeText;
import org.quorate.net.Network;
import org.quorate.operations.closing.OwnCounter;
import org.quorate.protocol.definition.Definition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "confirm",
    description = "Let the counter open, although most members' codes were revoked or replaced.",
    footer = {
      "%nA tally of a few ballots gives those ballots away. First ask the registrar and the",
      "organiser why the codes were changed. The counter must be running.",
      "%nExample:",
      "  quorate authority confirm --election election --keys authority.key"
    })
final class ConfirmCommand implements Callable<Integer> {
  @Mixin private OperatorOptions operator;

  @Override
  public Integer call() throws IOException {
    Definition definition = operator.manifest().definition();
    AuthorityKeyring own = AuthorityKeyring.read(operator.keys);
    try (FinalStep sending = new FinalStep();
        Network network = operator.networkAs(own.tls())) {
      OwnCounter counter = new OwnCounter(definition, own.numberIn(definition), network);
      Optional<String> doubt = counter.awaitedConfirmation();
      if (doubt.isEmpty()) {
        System.out.println("Your counter is not waiting for a confirmation. Nothing was done.");
        return 0;
      }
      operator.confirmation.require(
          "Open this authority's sums, although " + SafeText.spelled(doubt.get()) + "?");
      sending.send(counter::confirm);
    }
    System.out.println("Confirmed. Follow the opening with `quorate status`.");
    return 0;
  }
}
