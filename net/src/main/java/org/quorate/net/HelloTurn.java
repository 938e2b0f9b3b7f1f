package org.quorate.net;

import org.jspecify.annotations.Nullable;
import org.quorate.net.PortLoop.Stage;

/** A connection that waits at a {@link Door} for its handshake. Its state is its loop's. */
final class HelloTurn implements Door.Turn {
  private final PortLoop port;
  private final ServerConnection connection;
  private final ClientHello hello;
  private Door.@Nullable Pass pass;

  HelloTurn(PortLoop port, ServerConnection connection, ClientHello hello) {
    this.port = port;
    this.connection = connection;
    this.hello = hello;
  }

  /** One that asks as a node does needs no room among strangers, unless it turns out to be one. */
  void join(Door door, @Nullable String name) {
    if (Tls.PEER_NAME.equals(name)) {
      port.move(connection, Stage.NEW_NODE);
    } else if (!port.admit(connection, Stage.WAITING)) {
      hello.shed();
      return;
    }
    Entrance entrance = port.keys.entrance(name);
    pass = door.joinForHandshake(entrance, connection.source, this);
    connection.cameBy(entrance, pass);
  }

  /** Its connection has closed. */
  void leave() {
    if (pass != null) {
      var _ = pass.leave();
    }
  }

  @Override
  public void take(Door.Pass seat) {
    EventLoops.run(port.loop, () -> shakeHands(seat));
  }

  private void shakeHands(Door.Pass seat) {
    try {
      if (connection.channel.isActive() && connection.stage != Stage.GONE) {
        connection.endWait();
        hello.start();
      }
    } finally {
      seat.begun();
    }
  }

  @Override
  public void refuse() {
    EventLoops.run(port.loop, hello::shed);
  }
}
