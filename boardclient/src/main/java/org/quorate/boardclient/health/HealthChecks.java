package org.quorate.boardclient.health;

import java.time.Instant;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.net.Health;
import org.quorate.net.Metrics;
import org.quorate.net.PublicCertificate;
import org.slf4j.LoggerFactory;

/** What can keep a sound process from its job: the board, its folder and its certificate. */
public final class HealthChecks {
  private HealthChecks() {}

  /** The health of a public address, which may move. It also exports the certificate's expiry. */
  public static Supplier<Health> of(
      Supplier<String> address,
      @Nullable PublicCertificate certificate,
      Supplier<Health> board,
      Metrics metrics) {
    metrics.gauge(
        "quorate.certificate.expiry.seconds",
        "When the public certificate expires, in Unix time; +Inf if there is none",
        () ->
            certificate == null
                ? Double.POSITIVE_INFINITY
                : (double) certificate.expires().getEpochSecond());
    if (certificate == null) {
      return board;
    }
    Health atStart = certificate.health(address.get(), Instant.now());
    if (!atStart.ready()) {
      LoggerFactory.getLogger(HealthChecks.class)
          .error("{} is not ready: {}", address.get(), atStart.cause());
    }
    return () -> board.get().and(certificate.health(address.get(), Instant.now()));
  }
}
