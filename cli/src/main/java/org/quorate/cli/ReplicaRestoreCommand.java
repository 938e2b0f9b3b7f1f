package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.quorate.audit.ElectionFiles;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.election.ReplicaKeyring;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.replica.restoring.ReplicaRestore;
import org.quorate.tlog.TreeHead;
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
      "It fetches the amendments to the roll from the authorities.",
      "This retires your own running sequencer, which then takes no more ballots.",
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
      paramLabel = "DIR_OR_URL",
      description =
          "A copy of the public record, as `quorate mirror` makes it. Leave it out only if the board has never taken a ballot.")
  private @Nullable String from;

  @Option(
      names = "--era",
      paramLabel = "N",
      description =
          "If the board was restored before, a higher number than then, and the same for every"
              + " replica. Default: 0.")
  private int era;

  @Option(
      names = "--disbelieve",
      split = ",",
      paramLabel = "REPLICA",
      description =
          "Go on although these replicas, such as replica-2, say that they have committed more than"
              + " the copy holds. If that is true, those ballots are lost.")
  private List<String> disbelieved = new ArrayList<>();

  @Mixin private AbsentNodes absent;
  @Mixin private Confirmation confirmation;
  @ArgGroup private ReplicaCommand.@Nullable OnePart only;

  @Override
  public Integer call() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(election);
    ReplicaKeyring own = ReplicaKeyring.read(keys);
    int replica = own.numberIn(manifest.definition());
    ReplicaPart part = only == null ? ReplicaPart.WHOLE : only.part();
    List<String> notes = new ArrayList<>();
    try (FinalStep retiring = new FinalStep();
        PublicRecord copy = from == null ? null : PublicRecord.at(from);
        Network network = Directory.open(HttpNetwork.node(own.tls(), 1), manifest, election)) {
      if (copy != null) {
        ElectionFiles.manifest(copy, Optional.of(manifest.idHex()));
      } else {
        confirmation.require("Has this election's board never taken a ballot, on any disks?");
      }
      TreeHead head =
          ReplicaRestore.run(
              new ReplicaRestore.Order(election, replica, copy, era, notes::add),
              part,
              data,
              absent.survey(manifest, network).disbelieving(disbelieved),
              Progress.to(System.err),
              retiring);
      notes.forEach(System.out::println);
      System.out.println(
          "Restored " + head.size() + " entries, root " + head.root() + ", era " + era);
      System.out.println(
          "Every replica must be restored to this same root and era before it starts.");
      return 0;
    }
  }
}
