package org.quorate.authority;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.Handler;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Network;

/** An election of 20 members, whose authorities and mock replicas a test starts on real sockets. */
abstract class OnSockets {
  @TempDir Path folder;
  final TestClock clock = new TestClock(Fixture.OPENS);
  PortBlock ports;
  Fixture fixture;
  HttpNetwork client;
  private final Deque<AutoCloseable> running = new ArrayDeque<>();

  @BeforeEach
  void setUp() throws IOException {
    ports = keep(PortBlock.reserve());
    fixture = new Fixture(folder.resolve("election"), 20, ports::nextAddress);
    client = keep(HttpNetwork.client(1));
  }

  @AfterEach
  void stopAll() throws Exception {
    while (!running.isEmpty()) {
      running.pop().close();
    }
  }

  void serveReplica(int replica, Handler handler) {
    String address = new AddressBook(fixture.definition).publicPort(replica, 0).address();
    var tls = fixture.election.replicaKeys(replica).tls();
    keep(client.listen(ListenOptions.open(address, tls, 4096), handler));
  }

  AuthorityNode.Config config(int authority, String name) {
    return fixture.config(authority, folder.resolve(name + "-" + authority), clock);
  }

  Network start(AuthorityNode.Config config) throws IOException {
    Network network = keep(HttpNetwork.node(config.keys().tls(), 1));
    keep(AuthorityNode.start(config, network));
    return network;
  }

  /** Closes it after the test, the latest first. */
  <T extends AutoCloseable> T keep(T resource) {
    running.push(resource);
    return resource;
  }
}
