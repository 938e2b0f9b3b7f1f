package org.quorate.replica.whole;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.quorate.authority.AuthorityNode;
import org.quorate.election.AuthorityKeyring;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.operations.closing.LaterClose;

/** A real {@link AuthorityNode}, with its server and its counter, and its operator. */
final class SimAuthority {
  /** On the network, authority j is the party of this number plus j. */
  private static final int PARTIES = 100;

  final int number;
  final int party;

  private final SimThreads threads;
  private final SimLinks links;
  private final SimElection election;
  private final AuthorityKeyring keys;
  private Path machine;
  private SimLinks.Host host;
  private AuthorityNode node;
  private int machines;

  SimAuthority(SimThreads threads, SimLinks links, SimElection election, Path root, int number)
      throws IOException {
    this.threads = threads;
    this.links = links;
    this.election = election;
    this.number = number;
    party = PARTIES + number;
    keys = election.local().authorityKeys(number);
    machine = Files.createDirectories(root.resolve("authority-" + number).resolve("0"));
    Files.copy(election.local().authorityKeyFile(number), machine.resolve("key"));
    election.copyManifest(machine.resolve("election"));
  }

  Endpoint port() {
    return new Endpoint(SimElection.address(0, number - 1), keys.tls().pin());
  }

  boolean isUp() {
    return host != null;
  }

  void start() {
    if (isUp()) {
      return;
    }
    host = links.new Host(party, keys.tls().pin());
    var config =
        AuthorityNode.Config.of(election.local().folder(), keys, machine.resolve("data"))
            .withClock(threads.clock)
            .withThreads(1)
            .withKeyFile(machine.resolve("key"));
    try {
      node = AuthorityNode.start(config, host);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** As {@link SimProcess#crash}. */
  Thread crash(boolean losePower) {
    if (!isUp()) {
      return threads.start(() -> {});
    }
    host.close();
    host = null;
    Path old = machine;
    machine = old.resolveSibling(String.valueOf(++machines));
    try {
      threads.files.survive(old, machine, losePower);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return threads.start(node::close);
  }

  /** Runs {@code election extend} on its machine. */
  void extend(Instant deadline) throws IOException, InterruptedException {
    try (Network own = links.new Host(party, keys.tls().pin())) {
      var command =
          new LaterClose(
              machine.resolve("election"),
              machine.resolve("key"),
              keys,
              own,
              threads.clock,
              LaterClose.PATIENCE);
      if (command.check(deadline)) {
        var _ = command.sign(deadline, _ -> {});
      }
    }
  }
}
