package org.quorate.authority;

import java.time.Duration;
import java.util.function.Supplier;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.Response;

/**
 * Stops a server from helping voters once its authority's counter has halted, since that authority
 * will never count their ballots.
 */
record HaltGate(Supplier<Health> counter) {
  private static final Duration RETRY = Duration.ofSeconds(30);

  /** Only a halt counts: voters need no counter, so one that is down or behind stops nothing. */
  Health health() {
    Health counting = counter.get();
    return counting.state() == Health.State.HALTED ? counting : Health.READY;
  }

  /** Every step of a session is a POST. What an operator or an auditor reads stays readable. */
  Handler around(Handler routes) {
    return request ->
        request.method().equals("POST") && !health().ready()
            ? Response.busy(RETRY, "this authority has halted, and takes no more ballots").now()
            : routes.handle(request);
  }
}
