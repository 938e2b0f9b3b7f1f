package org.quorate.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sends TLS hellos from 100 loopback addresses to ports of 127.0.0.1, as beside a drill. Arguments:
 * hellos a second, seconds, and the ports. It keeps each socket until the server answers or hangs
 * up, and 15,000 at most.
 */
final class FloodBench {
  private static final int SOURCES = 100;
  private static final int MOST_SOCKETS = 15_000;

  private FloodBench() {}

  public static void main(String[] args) throws Exception {
    double perNano = Integer.parseInt(args[0]) / 1e9;
    long start = System.nanoTime();
    long until = start + Long.parseLong(args[1]) * 1_000_000_000;
    byte[] hello = RawHello.bytes(Tls.MEMBER_NAME);
    Queue<SocketChannel> sockets = new ArrayDeque<>();
    long sent = 0;
    long answered = 0;
    try (Selector selector = Selector.open()) {
      while (System.nanoTime() < until) {
        for (int i = 0; i < 200 && sent < (System.nanoTime() - start) * perNano; i++, sent++) {
          int port = Integer.parseInt(args[2 + (int) (sent / SOURCES % (args.length - 2))]);
          sockets.add(dial(selector, "127.0.3." + (1 + sent % SOURCES), port));
          if (sockets.size() > MOST_SOCKETS) {
            sockets.remove().close();
          }
        }
        selector.select(2);
        for (SelectionKey key : selector.selectedKeys()) {
          answered += advance(key, hello) ? 1 : 0;
        }
        selector.selectedKeys().clear();
      }
    }
    System.out.printf("%d dialled, %d handshakes begun%n", sent, answered);
  }

  private static SocketChannel dial(Selector selector, String from, int port) throws IOException {
    SocketChannel socket = SocketChannel.open();
    socket.setOption(StandardSocketOptions.SO_LINGER, 0);
    socket.bind(new InetSocketAddress(InetAddress.ofLiteral(from), 0));
    socket.configureBlocking(false);
    socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.register(selector, SelectionKey.OP_CONNECT);
    return socket;
  }

  /** True if the server has paid for a handshake. */
  private static boolean advance(SelectionKey key, byte[] hello) throws IOException {
    SocketChannel socket = (SocketChannel) key.channel();
    boolean answered = false;
    try {
      if (socket.isConnectionPending() && socket.finishConnect()) {
        socket.write(ByteBuffer.wrap(hello));
        key.interestOps(SelectionKey.OP_READ);
        return false;
      }
      answered = socket.read(ByteBuffer.allocate(1)) > 0;
    } catch (IOException refused) {
      // It counts as dialled, and no more.
    }
    socket.close();
    return answered;
  }
}
