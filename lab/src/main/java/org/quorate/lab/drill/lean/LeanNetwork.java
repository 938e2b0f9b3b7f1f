package org.quorate.lab.drill.lean;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.UnknownHostException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** The threads and the files that a generator's lean voters share. They share no connection. */
public final class LeanNetwork implements AutoCloseable {
  private static final int LOOPBACK_SOURCES = 250;
  private static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  final LongAdder handshakes = new LongAdder();
  private final LongAdder shortages = new LongAdder();
  private final List<Loop> loops;
  private final int sockets;
  private final Semaphore files;
  private final AtomicInteger mostOpen = new AtomicInteger();
  private final Map<String, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final AtomicInteger scopes = new AtomicInteger();
  private final AtomicInteger sources = new AtomicInteger();

  /** A connection beyond so many sockets replaces an idle one, or else fails. Both are counted. */
  public LeanNetwork(int threads, Duration turn, int sockets) {
    loops = IntStream.range(0, threads).mapToObj(i -> new Loop("lean-" + i, turn)).toList();
    this.sockets = sockets;
    files = new Semaphore(sockets);
  }

  /** For one voter, who is this far from every server. */
  public LeanScope withOwnConnections(Duration roundTrip) {
    return new LeanScope(
        this, loops.get(Math.floorMod(scopes.getAndIncrement(), loops.size())), roundTrip);
  }

  public long handshakes() {
    return handshakes.sum();
  }

  /** The most sockets that it has had at once. */
  public long mostOpen() {
    return mostOpen.get();
  }

  /** How many connections found no free file. */
  public long shortages() {
    return shortages.sum();
  }

  /** Looks a name up beforehand, since the first look would block a loop. */
  public void lookUp(String address) {
    try {
      var _ = resolve(address);
    } catch (UnknownHostException notYet) {
      // Each connection to it looks again.
    }
  }

  InetSocketAddress resolve(String address) throws UnknownHostException {
    InetSocketAddress known = addresses.get(address);
    if (known == null) {
      int colon = address.lastIndexOf(':');
      known =
          new InetSocketAddress(
              InetAddress.getByName(address.substring(0, colon)),
              Integer.parseInt(address.substring(colon + 1)));
      addresses.put(address, known);
    }
    return known;
  }

  /** Or voters who hold one connection and need another could keep all files from each other. */
  private void takeFile(Loop loop) throws IOException {
    if (files.tryAcquire()) {
      return;
    }
    shortages.increment();
    do {
      if (loop.idle.isEmpty()) {
        throw new IOException("Too many open files");
      }
      loop.idle.getFirst().giveWay();
    } while (!files.tryAcquire());
  }

  SocketChannel openSocket(InetSocketAddress to, Loop loop) throws IOException {
    takeFile(loop);
    mostOpen.accumulateAndGet(sockets - files.availablePermits(), Math::max);
    boolean four = to.getAddress() instanceof Inet4Address;
    SocketChannel socket;
    try {
      socket = four ? SocketChannel.open(StandardProtocolFamily.INET) : SocketChannel.open();
    } catch (IOException e) {
      files.release();
      shortages.increment();
      throw e;
    }
    try {
      // One loopback address has too few ports for a crowd, so its members take turns at many.
      if (LINUX && four && to.getAddress().isLoopbackAddress()) {
        int last = 1 + Math.floorMod(sources.getAndIncrement(), LOOPBACK_SOURCES);
        byte[] source = {127, 0, 1, (byte) last};
        socket.bind(new InetSocketAddress(InetAddress.getByAddress(source), 0));
      }
      return socket;
    } catch (IOException e) {
      closeSocket(socket);
      shortages.increment();
      throw e;
    }
  }

  void closeSocket(SocketChannel socket) {
    files.release();
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    loops.forEach(Loop::close);
  }
}
