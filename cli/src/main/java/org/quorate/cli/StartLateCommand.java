package org.quorate.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.quorate.election.ReplicaKeyring;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.worker.LateStart;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "start-late",
    description = "Let a running replica begin the log, although it started after voting opened.",
    footer = {
      "%nOnly for a board that has never run. Never put it in a unit file or a script that",
      "runs at each start: after lost disks it would begin a second log. Every node must be",
      "running, to say that it has no log, or be named in --without.",
      "%nExample:",
      "  quorate replica start-late --election election --keys replica.key"
    })
final class StartLateCommand implements Callable<Integer> {

  @Mixin private OperatorOptions operator;
  @Mixin private AbsentNodes absent;

  @Override
  public Integer call() throws IOException {
    Manifest manifest = operator.manifest();
    ReplicaKeyring own = ReplicaKeyring.read(operator.keys);
    try (FinalStep sending = new FinalStep();
        Network network = operator.networkAs(own.tls())) {
      LateStart start = new LateStart(manifest, own.numberIn(manifest.definition()), network);
      if (!start.isNeeded()) {
        System.out.println("This replica needs no late start. Nothing was done.");
        return 0;
      }
      LateStart.requireNoLog(absent.survey(manifest, network));
      operator.confirmation.require(
          "Has this election's board never taken a ballot or an amendment, on any disks?");
      sending.send(start::grant);
    }
    System.out.printf(
        "This replica may begin the log until it stops. The board starts once %d replicas may.%n",
        manifest.definition().quorum());
    return 0;
  }
}
