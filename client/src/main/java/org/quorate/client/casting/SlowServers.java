package org.quorate.client.casting;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.base.Futures;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;

/**
 * The servers that have kept a booth's voters waiting. Later voters go round them, and probes find
 * out when they are quick again. It steers requests only: no slot goes on standby because of it.
 */
final class SlowServers {
  private static final long PROBE_EVERY = Duration.ofMillis(250).toNanos();
  private static final long LONGEST_REST = Duration.ofSeconds(16).toNanos();

  /** A server that has behaved for this long starts afresh. */
  private static final long MEMORY = Duration.ofSeconds(10).toNanos();

  private static final class History {
    volatile boolean avoided;
    volatile boolean reported;
    long rest;
    long nextProbe;
    long forgivenAt;
  }

  private final Map<Endpoint, History> histories = new ConcurrentHashMap<>();

  /** {@code reported} if the other authorities find it silent too, so that no relay can help. */
  void keptWaiting(Endpoint server, boolean reported) {
    History history = histories.computeIfAbsent(server, _ -> new History());
    history.reported = reported;
    synchronized (history) {
      if (!history.avoided) {
        // One that answers probes and stalls voters gets to stall ever fewer.
        long now = System.nanoTime();
        boolean again = history.rest > 0 && now - history.forgivenAt < MEMORY && !reported;
        history.rest = again ? Math.min(LONGEST_REST, 2 * history.rest) : PROBE_EVERY;
        history.nextProbe = now + history.rest;
        history.avoided = true;
      }
    }
  }

  boolean isReported(Endpoint server) {
    History history = histories.get(server);
    return history != null && history.reported;
  }

  /** Whether to go round a server. It is probed if that is due, and must answer in {@code time}. */
  boolean avoids(Endpoint server, Network network, long time) {
    History history = histories.get(server);
    if (history == null || !history.avoided) {
      return false;
    }
    long now = System.nanoTime();
    synchronized (history) {
      if (now - history.nextProbe < 0) {
        return true;
      }
      history.nextProbe = now + PROBE_EVERY;
    }
    Futures.then(
        network.send(server, Request.get("/ready"), Duration.ofNanos(SessionTiming.REQUEST)),
        (reply, _) -> {
          if (reply != null && reply.status() == 200 && System.nanoTime() - now < time) {
            synchronized (history) {
              history.avoided = false;
              history.forgivenAt = System.nanoTime();
            }
          }
        });
    return true;
  }
}
