package org.quorate.replica.worker;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.base.Futures;
import org.quorate.consensus.Membership;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Pin;
import org.quorate.net.Response;

/** The replicas whose answers to a worker's searches have lately been slow to come. Thread-safe. */
final class SlowHolders {
  /** What a brief search gives each replica. */
  static final Duration BRIEF = Duration.ofSeconds(5);

  /** A little less, so that an answer is found slow before a brief search gives it up. */
  private static final Duration SLOW = BRIEF.minusSeconds(1);

  /** A shorter answer says nothing of a link. */
  private static final int TELLING_BYTES = 64;

  private final PeerPorts peers;
  private final int faults;
  private final Set<Pin> slow = ConcurrentHashMap.newKeySet();

  SlowHolders(PeerPorts peers) {
    this.peers = peers;
    faults = new Membership(peers.count()).faults();
  }

  void watch(Endpoint holder, CompletableFuture<Response> answer) {
    long began = System.nanoTime();
    Cancel timer = peers.after(SLOW, () -> slow.add(holder.pin()));
    Futures.then(
        answer,
        (response, _) -> {
          timer.cancel();
          if (response != null
              && response.status() == 200
              && response.body().length >= TELLING_BYTES
              && System.nanoTime() - began < SLOW.toNanos()) {
            slow.remove(holder.pin());
          }
        });
  }

  /**
   * Whether a brief search should ask it. If more than f are slow, an honest one is. The link is
   * then too thin to share with a search that would not end in time.
   */
  boolean mayBeQuick(Endpoint holder) {
    return slow.size() <= faults && !slow.contains(holder.pin());
  }
}
