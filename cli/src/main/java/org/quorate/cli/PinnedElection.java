package org.quorate.cli;

import java.io.IOException;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.HttpNetwork;
import org.quorate.protocol.definition.Manifest;
import org.quorate.voter.terminal.PinnedManifest;
import picocli.CommandLine.Option;

/** The options by which a member names her election. */
final class PinnedElection {
  @Option(
      names = "--election",
      required = true,
      paramLabel = "DIR_OR_URL",
      converter = VotingSite.Address.class,
      description = "Where the manifest is: the voting page's address, or a folder.")
  String source;

  @Option(
      names = "--id",
      required = true,
      paramLabel = "HEX",
      description = "The election id, from the election's public notice. No other is accepted.")
  String id;

  /** A network that starts from the notices beside the manifest. */
  Directory network(Manifest manifest) throws IOException {
    return VotingSite.network(HttpNetwork.client(1), manifest, source);
  }

  Manifest manifest() throws IOException {
    return PinnedManifest.load(source, id);
  }
}
