package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.ElectionFiles;
import org.quorate.client.addresses.Directory;
import org.quorate.client.reading.PublicRecord;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.ReplicaKeyring;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.replica.node.ReplicaRestore;
import org.quorate.tlog.SignedHead;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description =
        "Fill a new data folder from a mirror, after the board has lost its quorum's disks.",
    footer = {
      "%nOne replica that has lost its disk needs none of this: start it, and it rebuilds",
      "from the others. Otherwise restore each replica from the same copy, compare the line",
      "that this prints, and restart them all on their new folders. Until then leave every",
      "node running: each is asked whether the copy is the newest, or is named in --without.",
      "%nExample:",
      "  quorate replica restore --election election --keys my.key --data new --from record"
    })
final class ReplicaRestoreCommand implements Callable<Integer> {
  @Option(
      names = "--election",
      required = true,
      paramLabel = "DIR",
      description = "The election folder, with its signed manifest.")
  private Path election;

  @Option(names = "--keys", required = true, paramLabel = "FILE", description = "Your key file.")
  private Path keys;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The new data folder of this process.")
  private Path data;

  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIR_OR_URL",
      description = "A copy of the public record, as `quorate mirror` makes it.")
  private String from;

  @Mixin private AbsentNodes absent;
  @ArgGroup private ReplicaCommand.@Nullable OnePart only;

  @Override
  public Integer call() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(election);
    int replica = ReplicaKeyring.read(keys).numberIn(manifest.definition());
    ReplicaPart part = only == null ? ReplicaPart.WHOLE : only.part();
    try (PublicRecord copy = PublicRecord.at(from);
        Network network = Directory.open(manifest, election)) {
      ElectionFiles.manifest(copy, Optional.of(manifest.idHex()));
      SignedHead head =
          ReplicaRestore.run(
              manifest,
              replica,
              part,
              data,
              copy,
              absent.survey(manifest, network),
              Progress.to(System.err));
      System.out.println("Restored " + head.size() + " entries, root " + head.root());
      System.out.println("Every replica must be restored to this same root before it starts.");
      return 0;
    }
  }
}
