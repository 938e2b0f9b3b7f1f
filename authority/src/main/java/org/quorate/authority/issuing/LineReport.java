package org.quorate.authority.issuing;

import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.function.LongSupplier;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.net.Metrics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows a server's line to its operator. */
final class LineReport {
  private static final Logger LOG = LoggerFactory.getLogger(LineReport.class);
  private static final long LOG_EVERY = 10_000;

  private final FrontDoor door;
  private final AuthorityLinks peers;
  private final VotingHours hours;
  private final LongSupplier uptime;
  private volatile LineStatus latest = LineStatus.NONE;
  private final WaitGrowth growth = new WaitGrowth();

  private long loggedAt = -LOG_EVERY;
  private boolean logged;

  LineReport(
      FrontDoor door,
      AuthorityLinks peers,
      VotingHours hours,
      LongSupplier uptime,
      Metrics metrics) {
    this.door = door;
    this.peers = peers;
    this.hours = hours;
    this.uptime = uptime;
    metrics.gauge("quorate.line.waiting", "Members held in the line", () -> latest.waiting());
    metrics.gauge(
        "quorate.line.longest.wait.seconds",
        "The longest wait so far, at home and in the line",
        () -> latest.longestWaitMs() / 1e3);
    metrics.gauge(
        "quorate.line.quoted.wait.seconds",
        "What a member who joins now is quoted",
        () -> latest.quotedWaitMs() < 0 ? Double.NaN : latest.quotedWaitMs() / 1e3);
    for (String what : List.of("cpu", "authorities", "board", "sockets")) {
      Gauge.builder("quorate.line.short", () -> isShortOf(what) ? 1 : 0)
          .description("Whether members are waiting for this")
          .tag("of", what)
          .strongReference(true)
          .register(metrics.registry());
    }
  }

  LineStatus status() {
    return latest;
  }

  boolean hasLine() {
    return !latest.shortOf().isEmpty();
  }

  /** The line in words, or nothing if there is none. */
  String describe() {
    LineStatus line = latest;
    if (line.shortOf().isEmpty()) {
      return "";
    }
    return "%d members are waiting, the longest for %d s. %s %s%s"
        .formatted(
            line.waiting(),
            line.longestWaitMs() / 1000,
            line.quotedWaitMs() < 0
                ? "The line is not moving."
                : "A newcomer waits about " + line.quotedWaitMs() / 1000 + " s.",
            switch (line.shortOf()) {
              case "authorities" -> "Too few authorities give masks.";
              case "board" -> "The board is slow to give receipts.";
              default -> "The authorities are short of CPU.";
            },
            line.shortOfSockets() ? " This server is short of sockets." : "");
  }

  /** Call it from one timer. {@code busy} is the share of its cores that the server uses. */
  void refresh(double busy) {
    long now = uptime.getAsLong();
    LineStatus line = door.status(peers.silent(), hours.hasEnded() ? List.of() : peers.unreached());
    int percent = Math.clamp(Math.round(100 * busy), 0, 100);
    latest =
        line.with(
            new LineStatus.Load(percent, door.boardMs(), growth.with(line.quotedWaitMs(), now)));

    if (now - loggedAt >= LOG_EVERY && (hasLine() || logged)) {
      loggedAt = now;
      logged = hasLine();
      if (logged) {
        LOG.warn(describe());
      } else {
        LOG.info("No members are waiting now.");
      }
    }
  }

  private boolean isShortOf(String what) {
    return what.equals("sockets") ? latest.shortOfSockets() : latest.shortOf().equals(what);
  }
}
