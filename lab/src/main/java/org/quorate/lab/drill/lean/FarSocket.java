package org.quorate.lab.drill.lean;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteWriter;

/**
 * A socket at a distance, on one loop. Connecting takes a round trip, and every byte and the other
 * end's close half of one. The writes of one task share a system call.
 */
final class FarSocket {
  /** What it tells its owner. Nothing follows {@code failed}, or {@link #close}. */
  interface Listener {
    void connected();

    void received(byte[] bytes, int count);

    void failed(IOException cause);
  }

  private final LeanNetwork network;
  private final Loop loop;
  private final long oneWayNanos;
  private final Listener listener;
  private final Queue<ByteBuffer> unwritten = new ArrayDeque<>(1);
  private @Nullable ByteWriter gathered;
  private @Nullable SocketChannel channel;
  private @Nullable SelectionKey key;
  private boolean closed;

  FarSocket(
      LeanNetwork network, Loop loop, long roundTripNanos, String address, Listener listener) {
    this.network = network;
    this.loop = loop;
    this.oneWayNanos = roundTripNanos / 2;
    this.listener = listener;
    loop.afterTravel(roundTripNanos, () -> attempt(() -> connect(network.resolve(address))));
  }

  private void connect(InetSocketAddress address) throws IOException {
    if (closed) {
      return;
    }
    SocketChannel made = network.openSocket(address, loop);
    channel = made;
    if (closed) {
      release(); // It was idle itself, and has given way.
      return;
    }
    made.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    // Between two processes of one machine the kernel has connected already.
    boolean done = made.connect(address) || made.finishConnect();
    Runnable ready = () -> attempt(() -> serve(made));
    key =
        made.register(loop.selector, done ? SelectionKey.OP_READ : SelectionKey.OP_CONNECT, ready);
    if (done) {
      listener.connected();
    }
  }

  private void serve(SocketChannel open) throws IOException {
    if (key == null || !key.isValid()) {
      return;
    }
    if (key.isConnectable() && open.finishConnect()) {
      key.interestOps(SelectionKey.OP_READ);
      listener.connected();
    } else if (key.isWritable()) {
      drain();
    } else if (key.isReadable()) {
      read(open);
    }
  }

  private void read(SocketChannel open) throws IOException {
    int count = open.read(loop.buffer.clear());
    if (count < 0) {
      throw new IOException("the connection was closed");
    }
    loop.buffer.get(0, loop.bytes, 0, count);
    byte[] bytes = oneWayNanos == 0 ? loop.bytes : Arrays.copyOf(loop.bytes, count);
    Runnable deliver =
        () -> {
          if (!closed) {
            listener.received(bytes, count);
          }
        };
    if (oneWayNanos == 0) {
      deliver.run();
    } else {
      // On average they have lain in the socket for half a turn, which was part of their way.
      loop.afterTravel(oneWayNanos - loop.turnNanos / 2, deliver);
    }
  }

  void write(byte[] bytes) {
    if (gathered == null) {
      gathered = new ByteWriter(bytes.length);
      loop.execute(this::flush);
    }
    gathered.raw(bytes);
  }

  private void flush() {
    if (gathered != null) {
      ByteBuffer bytes = ByteBuffer.wrap(gathered.bytes());
      gathered = null;
      afterOneWay(
          () -> {
            unwritten.add(bytes);
            attempt(this::drain);
          });
    }
  }

  private void drain() throws IOException {
    if (channel == null || key == null) {
      unwritten.clear();
      return;
    }
    for (ByteBuffer next; (next = unwritten.peek()) != null; unwritten.remove()) {
      channel.write(next);
      if (next.hasRemaining()) {
        break;
      }
    }
    key.interestOps(SelectionKey.OP_READ | (unwritten.isEmpty() ? 0 : SelectionKey.OP_WRITE));
  }

  /** What she has written still arrives, and then her close. */
  void close() {
    if (!closed) {
      closed = true;
      flush();
      afterOneWay(this::release);
    }
  }

  /** Gives its file back at once. */
  void release() {
    if (channel != null) {
      network.closeSocket(channel);
      channel = null;
      key = null;
    }
  }

  private void afterOneWay(Runnable task) {
    if (oneWayNanos == 0) {
      task.run();
    } else {
      loop.afterTravel(oneWayNanos, task);
    }
  }

  private interface Step {
    void run() throws IOException;
  }

  private void attempt(Step step) {
    try {
      step.run();
    } catch (IOException e) {
      release();
      afterOneWay(
          () -> {
            if (!closed) {
              closed = true;
              listener.failed(e);
            }
          });
    }
  }
}
