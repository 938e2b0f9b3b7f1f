package org.quorate.cli;

import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.quorate.base.Json;
import org.quorate.client.addresses.Directory;
import org.quorate.election.ElectionFolder;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.organiser.operators.ClusterStatus;
import org.quorate.organiser.operators.StatusProbe;
import org.quorate.organiser.operators.StatusTable;
import org.quorate.protocol.definition.Manifest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show the whole cluster: who is up, who lags, turnout, and who has opened.",
    footer = {
      "%nExits 1, and says why, if members cannot vote or will not be served in time,",
      "the close or the count is held up, or the board has gone back or forked.",
      "It needs only the folder's manifest.",
      "%nExamples:",
      "  quorate status --election election",
      "  quorate status --election election --json"
    })
final class StatusCommand implements Callable<Integer> {
  @Mixin private ElectionCommand.Folder folder;

  @Option(names = "--json", description = "Print one line of JSON.")
  private boolean json;

  @Override
  public Integer call() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(folder.dir);
    try (Network network = Directory.open(HttpNetwork.knocking(), manifest, folder.dir)) {
      ClusterStatus status = new StatusProbe(manifest, network).ask(Instant.now());
      System.out.println(
          json
              ? Json.MAPPER.writeValueAsString(status)
              : StatusTable.of(manifest.definition(), status));
      return status.problems().isEmpty() ? 0 : 1;
    }
  }
}
