package org.quorate.boardclient.health;

import java.time.Duration;
import java.util.Collection;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.quorate.protocol.definition.Manifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What both watches of the board make of the elections that replicas name, and what they log. */
final class BoardHealth {
  private static final Logger LOG = LoggerFactory.getLogger(BoardHealth.class);

  /** An answer counts for this long. */
  private static final Duration FRESH = Duration.ofSeconds(3);

  /** The election that a replica named, and when, by {@link System#nanoTime}. */
  record Answer(long at, String election) {
    boolean isFresh() {
      return System.nanoTime() - at < FRESH.toNanos();
    }
  }

  private final String election;
  private final int faults;
  private Health.State logged = Health.State.READY;

  BoardHealth(Manifest manifest) {
    election = manifest.idHex();
    faults = manifest.definition().faults();
  }

  /** How many replicas have just named this election. */
  long reached(Collection<Answer> answers) {
    return answers.stream().filter(one -> one.isFresh() && one.election.equals(election)).count();
  }

  /** A fault if more replicas than may lie have just named another election. */
  Health election(Collection<Answer> answers) {
    long astray =
        answers.stream().filter(one -> one.isFresh() && !one.election.equals(election)).count();
    return astray > faults
        ? Health.of(
            NodeFault.Kind.WRONG_ELECTION,
            "%d replicas serve another election than %s. Check its --election folder."
                .formatted(astray, election))
        : Health.READY;
  }

  synchronized void logChange(Health health) {
    if (health.state() != logged) {
      logged = health.state();
      if (health.ready()) {
        LOG.info("this node reaches its election's board again");
      } else {
        LOG.warn("this node is not ready: {}", health.cause());
      }
    }
  }
}
