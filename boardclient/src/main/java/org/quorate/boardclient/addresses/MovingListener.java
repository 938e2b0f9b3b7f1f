package org.quorate.boardclient.addresses;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.quorate.net.Listener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Listens where a process was published when it started, and also wherever a notice moves it to. A
 * process on a new data folder may hear of its own move only from others, once it runs.
 */
final class MovingListener implements Listener {
  private static final Logger LOG = LoggerFactory.getLogger(MovingListener.class);

  private final Supplier<String> place;
  private final Function<String, Listener> listen;
  private final Set<Runnable> onChange;
  private final Runnable follower;
  private final Map<String, Listener> open = new LinkedHashMap<>();
  private final int port;
  private String tried;
  private boolean closed;

  /** {@code onChange} holds what is run whenever the notices change. */
  MovingListener(
      Supplier<String> place, Function<String, Listener> listen, Set<Runnable> onChange) {
    this.place = place;
    this.listen = listen;
    this.onChange = onChange;
    tried = place.get();
    Listener first = listen.apply(tried);
    open.put(tried, first);
    port = first.port();
    follower = () -> Thread.startVirtualThread(this::follow);
    onChange.add(follower);
    follow();
  }

  private synchronized void follow() {
    String now = place.get();
    if (closed || now.equals(tried) || open.containsKey(now)) {
      return;
    }
    tried = now;
    try {
      open.put(now, listen.apply(now));
      LOG.info("a notice moves this process to {}, and it listens there too", now);
    } catch (IllegalStateException | IllegalArgumentException e) {
      LOG.warn(
          "a notice moves this process to {}, so start it again there: {}", now, e.getMessage());
    }
  }

  @Override
  public int port() {
    return port;
  }

  @Override
  public synchronized void close() {
    closed = true;
    onChange.remove(follower);
    open.values().forEach(Listener::close);
  }
}
