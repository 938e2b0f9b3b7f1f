package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.quorate.client.reading.Directory;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaKeyring;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.Manifest;
import org.quorate.replica.worker.LateStart;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start-late",
    description = "Let a running replica begin the log, although it started after voting opened.",
    footer = {
      "%nOnly for a board that has never run. Never put it in a unit file or a script that",
      "runs at each start: after lost disks it would begin a second log.",
      "%nExample:",
      "  quorate replica start-late --election election --keys replica.key"
    })
final class StartLateCommand implements Callable<Integer> {

  @Mixin private ElectionCommand.Folder folder;
  @Mixin private Confirmation confirmation;

  @Option(
      names = "--keys",
      required = true,
      paramLabel = "FILE",
      description = "This replica's key file.")
  private Path keys;

  @Override
  public Integer call() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(folder.dir);
    ReplicaKeyring own = ReplicaKeyring.read(keys);
    try (Network network = Directory.open(HttpNetwork.node(own.tls(), 1), manifest, folder.dir)) {
      LateStart start = new LateStart(manifest, own.numberIn(manifest.definition()), network);
      if (!start.isNeeded()) {
        System.out.println("This replica needs no late start. Nothing was done.");
        return 0;
      }
      start.requireNoLog();
      confirmation.require("Has this election's board never taken a ballot, on any disks?");
      start.grant();
    }
    System.out.printf(
        "This replica may begin the log until it stops. The board starts once %d replicas may.%n",
        manifest.definition().quorum());
    return 0;
  }
}
