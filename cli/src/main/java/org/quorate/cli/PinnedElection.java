package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.quorate.client.addresses.Directory;
import org.quorate.client.terminal.PinnedManifest;
import org.quorate.protocol.definition.Manifest;
import picocli.CommandLine.Option;

/** The options by which a member names her election. */
final class PinnedElection {
  @Option(
      names = "--election",
      required = true,
      paramLabel = "DIR_OR_URL",
      description = "Where the manifest is: the voting page's address, or a folder.")
  String source;

  @Option(
      names = "--id",
      required = true,
      paramLabel = "HEX",
      description = "The election id, from the election's public notice. No other is accepted.")
  String id;

  /** A network that knows the folder's notices at once. It learns of any others from the nodes. */
  Directory network(Manifest manifest) throws IOException {
    return Directory.open(manifest, Path.of(source));
  }

  Manifest manifest() throws IOException {
    return PinnedManifest.load(source, id);
  }
}
