package org.quorate.authority;

import java.time.Duration;
import org.quorate.protocol.Close;
import org.quorate.reader.Endpoints;
import org.quorate.reader.Proven;
import org.quorate.wire.Futures;
import org.quorate.wire.Network;
import org.quorate.wire.Request;
import org.quorate.wire.Response;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the replicas in turn for the close entry, and closes the booth once one proves it. */
final class CloseWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CloseWatch.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Authority self;
  private final Network network;
  private final Hours hours;
  private int turn;

  CloseWatch(Authority self, Network network, Hours hours) {
    this.self = self;
    this.network = network;
    this.hours = hours;
    this.turn = self.number();
  }

  /** Asks the next replica, without waiting. Call it from one timer. */
  void poll() {
    if (hours.phase() != Hours.Phase.OPEN) {
      return;
    }
    int replicas = self.definition().replicas().size();
    var worker = Endpoints.worker(self.definition(), 1 + turn % replicas, turn / replicas);
    turn++;
    Futures.then(
        network.send(worker, Request.get("/close"), TIMEOUT),
        (reply, _) -> {
          if (reply != null && reply.status() == 200) {
            Thread.startVirtualThread(() -> check(reply));
          }
        });
  }

  private void check(Response reply) {
    try {
      Proven proven = Proven.decode(reply.body());
      proven.verify(self.manifest().policy());
      Close.decode(self.manifest(), proven.entry());
      hours.boardClosed();
    } catch (IllegalArgumentException e) {
      LOG.warn("a replica claims a close that it cannot prove: {}", e.getMessage());
    }
  }
}
