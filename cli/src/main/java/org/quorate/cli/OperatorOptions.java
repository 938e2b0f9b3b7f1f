package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.election.ElectionFolder;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.TlsIdentity;
import org.quorate.protocol.definition.Manifest;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command by which a key's holder takes a grave step in a running election. */
final class OperatorOptions {
  @Mixin ElectionCommand.Folder folder;
  @Mixin Confirmation confirmation;

  @Option(names = "--keys", required = true, paramLabel = "FILE", description = "Your key file.")
  Path keys;

  Manifest manifest() throws IOException {
    return ElectionFolder.readManifest(folder.dir);
  }

  Network network() throws IOException {
    return Directory.open(manifest(), folder.dir);
  }

  /** A network on which nodes know the caller by this key. */
  Network networkAs(TlsIdentity own) throws IOException {
    return Directory.open(HttpNetwork.node(own, 1), manifest(), folder.dir);
  }
}
