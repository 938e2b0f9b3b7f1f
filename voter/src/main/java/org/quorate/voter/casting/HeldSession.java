package org.quorate.voter.casting;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.Malformed;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.escrow.MarkedSession;
import org.quorate.protocol.line.CastingLimits;

/** A session that has stopped at its mark, until she tests it or presses Cast. */
public record HeldSession(MarkedSession session, Network network, Endpoint sealer) {
  /** What opens its mark. Empty if the sealer does not give its part. */
  public CompletableFuture<Optional<byte[]>> test() {
    return network
        .send(
            sealer,
            Request.post("/test", session.testRequest()),
            Duration.ofMillis(CastingLimits.GIVE_UP))
        .handle(
            (reply, _) -> {
              try {
                return Optional.ofNullable(reply).map(given -> session.disclosure(given.body()));
              } catch (Malformed refusal) {
                return Optional.empty();
              }
            });
  }
}
