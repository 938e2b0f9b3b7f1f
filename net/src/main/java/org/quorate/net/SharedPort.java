package org.quorate.net;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;

/**
 * One port for many nodes, each under a label. A node's address is then {@code host:port/v1/LABEL}.
 * Thread-safe.
 *
 * <p>A client that pins keys puts the label in its TLS server name, so its whole connection belongs
 * to that node, with that node's key and peers. A browser puts it in the path, and so reaches only
 * public ports, as nobody's peer. All else goes to the port's own handler.
 */
public final class SharedPort implements Handler {
  private static final Response NO_SUCH_NODE = Response.text(404, "no such vote is hosted here");

  private final Map<String, Guest> guests = new ConcurrentHashMap<>();
  private final Handler own;
  private final Door door;

  /** Every caller waits at this door for a handshake, whichever guest she wants. */
  public SharedPort(Handler own, Door door) {
    this.own = own;
    this.door = door;
  }

  public Listener listenOn(HttpNetwork network, ListenOptions options) {
    return network.listen(options.behind(door), this);
  }

  /** One node's place at the port. */
  public final class Guest implements AutoCloseable {
    private final String label;
    private final Handler handler;
    private volatile ListenOptions options;

    /** Made for the first handshake, since most guests get none. */
    private @Nullable ServerKeys keys;

    private boolean closed;

    private Guest(String label, ListenOptions options, Handler handler) {
      this.label = label;
      this.options = options;
      this.handler = handler;
    }

    /** Takes these limits and known peers from now on. Its key and its kind must be the same. */
    public void update(ListenOptions now) {
      Require.that(
          now.identity().pin().equals(options.identity().pin())
              && Objects.equals(now.peers(), options.peers()),
          "the keys of " + now.address() + " are not those of its vote");
      if (now.door() != null) {
        now.door().standBehind(door);
      }
      // The door would keep its whole node in memory, after that has stopped.
      options = now.behind(null);
    }

    ListenOptions options() {
      return options;
    }

    /** Having waited for a handshake here gives no turn in a guest's own line. */
    CompletableFuture<Response> handle(Request request, String path, @Nullable Pin pin) {
      Caller from = request.caller();
      return handler.handle(
          new Request(
                  request.method(),
                  path,
                  request.body(),
                  request.headers(),
                  new Caller(from.connection(), pin, from.source(), false))
              .withHold(request.hold()));
    }

    /** Null once it is closed. */
    synchronized @Nullable SslHandler accept(
        @Nullable String name, Function<SslContext, SslHandler> accepting) {
      if (closed) {
        return null;
      }
      if (keys == null) {
        keys =
            new ServerKeys(
                new ListenOptions(options.address(), options.identity(), 0, options.peers(), null));
      }
      return accepting.apply(keys.forName(name));
    }

    @Override
    public synchronized void close() {
      closed = true;
      guests.remove(label, this);
      if (keys != null) {
        keys.release();
      }
    }
  }

  /** The options' address gives the label. Their certificate is not used. */
  public Guest add(ListenOptions options, Handler handler) {
    String label = Addresses.parse(options.address()).label();
    Guest guest = new Guest(label, options, handler);
    if (label.isEmpty() || guests.putIfAbsent(label, guest) != null) {
      throw new IllegalStateException("cannot listen on " + options.address());
    }
    return guest;
  }

  @Nullable Guest guest(String label) {
    return guests.get(label);
  }

  @Override
  public CompletableFuture<Response> handle(Request request) {
    String path = request.path();
    if (!path.startsWith(Addresses.HOSTED)) {
      return own.handle(request);
    }
    int end = path.indexOf('/', Addresses.HOSTED.length());
    Guest guest = end < 0 ? null : guests.get(path.substring(Addresses.HOSTED.length(), end));
    return guest == null || guest.options.peers() != null
        ? NO_SUCH_NODE.now()
        : guest.handle(request, path.substring(end), null);
  }
}
