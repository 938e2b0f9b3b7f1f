package org.quorate.lab.drill.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/**
 * A network whose every connection, in or out, passes through proxies on loopback that share one
 * link's speed in each direction, and add a delay.
 */
final class SlowLink implements Network {
  private static final int PIECE_BYTES = 8 << 10;

  /** What one connection may have on its way, as Linux's default limit on a TCP window. */
  private static final int WINDOW_BYTES = 4 << 20;

  private record Piece(byte[] bytes, long dueAt) {}

  /** One direction of the link. */
  private final class Wire {
    private final AtomicLong carried = new AtomicLong();
    private long freeAt = System.nanoTime();

    synchronized long sentAt(int bytes) {
      carried.addAndGet(bytes);
      // A millisecond's credit makes up for late wake-ups.
      freeAt =
          Math.max(freeAt, System.nanoTime() - 1_000_000) + (long) (bytes * 8e9 / bitsPerSecond);
      return freeAt;
    }
  }

  private final Network inner;
  private final double bitsPerSecond;
  private final long delayNanos;
  private final Wire down = new Wire();
  private final Wire up = new Wire();
  private final Map<Endpoint, Endpoint> proxies = new ConcurrentHashMap<>();
  private final Queue<Closeable> sockets = new ConcurrentLinkedQueue<>();

  SlowLink(Network inner, double megabits, Duration roundTrip) {
    this.inner = inner;
    bitsPerSecond = megabits * 1e6;
    delayNanos = roundTrip.toNanos() / 2;
  }

  /** Bytes that have come to this side. */
  long received() {
    return down.carried.get();
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    Listener listener = inner.listen(options.boundTo("127.0.0.1:0"), handler);
    proxy(port(options.address()), listener.port(), down, up);
    return listener;
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    return inner.send(through(to), request, timeout);
  }

  @Override
  public void tell(Endpoint to, Request request) {
    inner.tell(through(to), request);
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    return inner.after(delay, task);
  }

  private Endpoint through(Endpoint to) {
    return proxies.computeIfAbsent(
        to, _ -> new Endpoint("127.0.0.1:" + proxy(0, port(to.address()), up, down), to.pin()));
  }

  private static int port(String address) {
    return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
  }

  private int proxy(int port, int target, Wire forth, Wire back) {
    try {
      ServerSocket server = new ServerSocket(port, 64, InetAddress.getLoopbackAddress());
      sockets.add(server);
      Thread.startVirtualThread(
          () -> {
            while (!server.isClosed()) {
              accept(server, target, forth, back);
            }
          });
      return server.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void accept(ServerSocket server, int target, Wire forth, Wire back) {
    Socket near = null;
    try {
      near = server.accept();
      sockets.add(near);
      Socket far = new Socket(InetAddress.getLoopbackAddress(), target);
      sockets.add(far);
      pump(near, far, forth);
      pump(far, near, back);
    } catch (IOException refused) {
      quietlyClose(near);
    }
  }

  private void pump(Socket from, Socket to, Wire wire) throws IOException {
    to.setTcpNoDelay(true);
    // A piece takes about a millisecond on a fast link.
    int pieceBytes = Math.clamp((long) (bitsPerSecond / 8000), PIECE_BYTES, 256 << 10);
    BlockingQueue<Piece> flying = new LinkedBlockingQueue<>();
    Semaphore window = new Semaphore(WINDOW_BYTES);
    Thread.startVirtualThread(
        () -> {
          byte[] buffer = new byte[pieceBytes];
          try {
            for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
              window.acquireUninterruptibly(count);
              long sentAt = wire.sentAt(count);
              flying.add(new Piece(Arrays.copyOf(buffer, count), sentAt + delayNanos));
              LockSupport.parkNanos(sentAt - System.nanoTime());
            }
          } catch (IOException closed) {
            // The same as the end of the stream.
          }
          flying.add(new Piece(new byte[0], 0));
        });
    Thread.startVirtualThread(
        () -> {
          try {
            for (Piece piece = flying.take(); piece.bytes().length > 0; piece = flying.take()) {
              LockSupport.parkNanos(piece.dueAt() - System.nanoTime());
              to.getOutputStream().write(piece.bytes());
              // It is acknowledged half a round trip later.
              int count = piece.bytes().length;
              CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
                  .execute(() -> window.release(count));
            }
          } catch (IOException | InterruptedException closed) {
            window.release(WINDOW_BYTES);
          }
          quietlyClose(from);
          quietlyClose(to);
        });
  }

  private static void quietlyClose(Closeable socket) {
    try (socket) {
      // Only to close it.
    } catch (IOException alreadyBroken) {
      // Nothing more is wanted of it.
    }
  }

  @Override
  public void close() {
    inner.close();
    sockets.forEach(SlowLink::quietlyClose);
  }
}
