package org.quorate.authority.counting;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.LogRule;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whoever holds the registrar's file could take away most members' codes, so that the tally gives
 * away the ballots of the rest. A counter opens such a log only on its operator's word. That word
 * lives in memory, since the signed opening follows it to disk at once. Thread-safe.
 */
final class OpeningConsent {
  private static final Logger LOG = LoggerFactory.getLogger(OpeningConsent.class);

  private final Authority self;
  private @Nullable String awaited;
  private boolean given;

  OpeningConsent(Authority self) {
    this.self = self;
  }

  /** Whether the closed log with this rule may be opened now. */
  synchronized boolean allows(LogRule rule) {
    int members = self.definition().members();
    int withdrawn = rule.revoked().get(0, members).cardinality();
    if (given || withdrawn <= members / 2) {
      return true;
    }
    if (awaited == null) {
      awaited =
          "the codes of %d of %d members were revoked or replaced, and the log has %d ballots"
              .formatted(withdrawn, members, rule.ballots());
      LOG.warn("not opening: {}. If that is right, run: quorate authority confirm", awaited);
    }
    return false;
  }

  /** Why the operator's word is needed, while it is. */
  synchronized Optional<String> awaited() {
    return Optional.ofNullable(awaited);
  }

  /** Takes the word only while it is awaited, so that nobody gives it before seeing the log. */
  synchronized Response give(Request request) {
    if (!self.keys().tls().pin().equals(request.caller().pin())) {
      return Response.text(403, "only this authority's own key may confirm");
    }
    if (awaited == null && !given) {
      return Response.text(409, "this counter is not waiting for a confirmation");
    }
    given = true;
    awaited = null;
    return Response.text(200, "confirmed");
  }
}
