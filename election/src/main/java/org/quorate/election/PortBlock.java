package org.quorate.election;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A block of free loopback ports that stay free while their node is down. They lie below the range
 * from which systems number outgoing connections, and the block's first port is held, so that
 * another local election passes it over.
 */
public final class PortBlock implements AutoCloseable {
  /** Each address comes with this many consecutive ports: a public one and one for peers. */
  public static final int PORTS_PER_NODE = 2;

  private static final int FIRST_PORT = 20_000;
  private static final int BLOCKS = 96;
  private static final int BLOCK_PORTS = 128;
  private static final String HOST = "127.0.0.1";

  private final ServerSocket guard;
  private int used = 1;

  private PortBlock(ServerSocket guard) {
    this.guard = guard;
  }

  public static PortBlock reserve() throws IOException {
    int offset = ThreadLocalRandom.current().nextInt(BLOCKS);
    IOException last = null;
    for (int i = 0; i < BLOCKS; i++) {
      try {
        return reserve(FIRST_PORT + (offset + i) % BLOCKS * BLOCK_PORTS);
      } catch (IOException e) {
        last = e;
      }
    }
    throw new IOException("found no " + BLOCK_PORTS + " free ports in a row on " + HOST, last);
  }

  private static PortBlock reserve(int first) throws IOException {
    ServerSocket guard = bind(first);
    try {
      for (int port = first + 1; port < first + BLOCK_PORTS; port++) {
        bind(port).close();
      }
      return new PortBlock(guard);
    } catch (IOException e) {
      guard.close();
      throw e;
    }
  }

  private static ServerSocket bind(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.ofLiteral(HOST));
  }

  /** The next node's address; the ports that follow it, up to a node's allowance, are its too. */
  public String nextAddress() {
    if (used + PORTS_PER_NODE > BLOCK_PORTS) {
      throw new IllegalStateException("too many nodes for one block of ports");
    }
    String address = HOST + ":" + (guard.getLocalPort() + used);
    used += PORTS_PER_NODE;
    return address;
  }

  @Override
  public void close() throws IOException {
    guard.close();
  }
}
