package org.quorate.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.quorate.base.Require;
import org.quorate.net.HttpNetwork;
import org.quorate.net.LocalAddresses;
import org.quorate.net.Network;
import org.quorate.net.OperatorPort;
import org.quorate.net.TlsIdentity;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that an authority's and a replica's processes share. */
final class NodeOptions {
  @Option(
      names = "--election",
      required = true,
      paramLabel = "DIR",
      description = "The election folder, with its signed manifest.")
  Path election;

  @Option(names = "--keys", required = true, paramLabel = "FILE", description = "Your key file.")
  Path keys;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "This process's own data folder. It is created if need be.")
  Path data;

  @Option(
      names = "--listen",
      paramLabel = "HOST[:PORT]",
      description = {
        "Listen on this address of the machine only, and on this port in place of the published public one.",
        "With several public ports, repeat it as PUBLISHED=HOST:PORT."
      })
  private List<String> listen = new ArrayList<>();

  @Mixin ServerOptions server = new ServerOptions();

  interface Starter {
    AutoCloseable start(Network network) throws IOException;
  }

  /** Runs a node until the process is told to stop, and then closes it. */
  int serve(TlsIdentity identity, Starter starter) throws Exception {
    Require.that(server.threads > 0, "--threads must be 1 or more");
    LocalAddresses sockets =
        new LocalAddresses(
            server.filters().before(HttpNetwork.node(identity, server.threads)), listen);
    try (Network network =
        server.metrics == null ? sockets : new OperatorPort(sockets, server.metrics)) {
      return ServerOptions.runUntilStopped(
          () -> {
            AutoCloseable node = starter.start(network);
            try {
              sockets.requireAllUsed();
              return node;
            } catch (IllegalArgumentException e) {
              node.close();
              throw e;
            }
          });
    }
  }
}
