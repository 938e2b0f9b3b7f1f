package org.quorate.net;

import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real network: HTTP/2 over pinned TLS, with one connection per event loop and server. */
public final class HttpNetwork implements Network {
  /** Cores for each thread that talks to peers: it must keep up when every core is busy. */
  private static final int CORES_PER_PEER_LOOP = 2;

  private final EventLoops loops;
  private final @Nullable EventLoops publicLoops;

  /** So that a busy loop does not leave the kernel's queue to fill. It starts when first used. */
  private final EventLoops accepting = new EventLoops("net-accept", 1);

  private final Callers callers = new Callers();
  final Dialer dialer;
  private final ClientScope shared;
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private final AtomicInteger scopes = new AtomicInteger();
  final LongAdder crowdHandshakes = new LongAdder();
  private volatile boolean closed;

  HttpNetwork(Dialer dialer, int threads, int publicThreads) {
    this(dialer, Wire.DIRECT, threads, publicThreads);
  }

  private HttpNetwork(Dialer dialer, Wire wire, int threads, int publicThreads) {
    this.dialer = dialer;
    loops = new EventLoops("net", threads);
    publicLoops = publicThreads == 0 ? null : new EventLoops("net-public", publicThreads);
    shared = new ClientScope(this, dialer, wire, loops.all(), false);
  }

  /** For a client, which presents no key. */
  public static HttpNetwork client(int threads) {
    return new HttpNetwork(new Dialer(null, InetAddress::getAllByName), threads, 0);
  }

  /**
   * For an operator's brief look at nodes that may be overloaded. While a connection gets no
   * answer, it tries 40 more each second. Members must never use it.
   */
  public static HttpNetwork knocking() {
    Dialer dialer =
        new Dialer(
            null, InetAddress::getAllByName, ConnectionLimit.forCrowd(), Dialer.Manner.OPERATOR);
    return new HttpNetwork(dialer, 1, 0);
  }

  /**
   * For a node, which proves its key to every server. Its public ports get a thread for each core.
   * Its peers, at any port, and its own requests have other threads, so that a crowd cannot hold
   * them up.
   */
  public static HttpNetwork node(TlsIdentity identity, int cores) {
    return node(identity, cores, Wire.DIRECT);
  }

  /** The same, with this under the connections that it makes. */
  public static HttpNetwork node(TlsIdentity identity, int cores, Wire wire) {
    Dialer dialer = new Dialer(identity, InetAddress::getAllByName);
    return new HttpNetwork(dialer, wire, Math.ceilDiv(cores, CORES_PER_PEER_LOOP), cores);
  }

  /** A client that shares one of these threads, and no connection. */
  public ClientScope withOwnConnections() {
    return withOwnConnections(Wire.DIRECT);
  }

  /** The same, with this under its connections. */
  public ClientScope withOwnConnections(Wire wire) {
    int turn = Math.floorMod(scopes.getAndIncrement(), loops.all().size());
    return new ClientScope(this, dialer, wire, List.of(loops.all().get(turn)), true);
  }

  /**
   * For one of many nodes in a process: a client on these threads, which proves that node's key.
   */
  public ClientScope withOwnKey(TlsIdentity identity, int threads) {
    int first = scopes.getAndIncrement();
    List<EventLoop> some =
        IntStream.range(0, Math.min(Math.ceilDiv(threads, CORES_PER_PEER_LOOP), loops.all().size()))
            .mapToObj(i -> loops.all().get(Math.floorMod(first + i, loops.all().size())))
            .toList();
    return new ClientScope(
        this, new Dialer(identity, InetAddress::getAllByName), Wire.DIRECT, some, false);
  }

  /** How many connections were not made because this machine ran out of files or ports. */
  public long shortages() {
    return dialer.shortages.get();
  }

  /** How many handshakes the clients of {@link #withOwnConnections} have finished. */
  public long crowdHandshakes() {
    return crowdHandshakes.sum();
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    return listen(
        options,
        handler,
        options.peers() == null ? ConnectionLimit.PUBLIC : ConnectionLimit.forPeers());
  }

  Listener listen(ListenOptions options, Handler handler, ConnectionLimit limit) {
    EventLoops serving = options.peers() == null && publicLoops != null ? publicLoops : loops;
    Listener listener =
        HttpListener.bind(
            accepting.all().getFirst(),
            serving.all(),
            loops.all(),
            options,
            handler,
            limit,
            callers);
    listeners.add(listener);
    return listener;
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    return shared.send(to, request, timeout);
  }

  @Override
  public void tell(Endpoint to, Request request) {
    shared.tell(to, request);
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    return shared.after(delay, task);
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public void close() {
    closed = true;
    listeners.forEach(Listener::close);
    shared.close();
    EventLoops.await(accepting.shutDown());
    if (publicLoops != null) {
      EventLoops.await(publicLoops.shutDown());
    }
    EventLoops.await(loops.shutDown().addListener(_ -> dialer.release()));
  }
}
