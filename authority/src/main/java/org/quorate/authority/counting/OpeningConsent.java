package org.quorate.authority.counting;

import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.closing.Withdrawals;
import org.quorate.authority.identity.Authority;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.LogRule;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whoever holds the registrar's file could take away most members' codes, in the election or in one
 * section, so that the tally gives away the ballots of the rest. A counter opens such a log only on
 * its operator's word, which is stored with the root of that log. Thread-safe.
 */
final class OpeningConsent {
  private static final Logger LOG = LoggerFactory.getLogger(OpeningConsent.class);

  private final Authority self;
  private final CounterFiles files;
  private volatile @Nullable String awaited;
  private byte[] awaitedRoot = {};
  private byte[] confirmedRoot;

  OpeningConsent(Authority self, CounterFiles files) {
    this.self = self;
    this.files = files;
    this.confirmedRoot = files.loadConfirmation().orElse(new byte[0]);
  }

  /** Whether the closed log with this rule and root may be opened now. */
  synchronized boolean allows(LogRule rule, byte[] root) {
    if (Arrays.equals(confirmedRoot, root)) {
      return true;
    }
    Optional<String> withdrawn = Withdrawals.ofMost(self.definition().sections(), rule.revoked());
    if (withdrawn.isEmpty()) {
      return true;
    }
    if (awaited == null) {
      awaitedRoot = root;
      awaited =
          "the codes of %s were revoked or replaced, and the log has %d ballots"
              .formatted(withdrawn.get(), rule.ballots());
      LOG.warn("not opening: {}. If that is right, run: quorate authority confirm", awaited);
    }
    return false;
  }

  /** Why the operator's word is needed, while it is. */
  Optional<String> awaited() {
    return Optional.ofNullable(awaited);
  }

  /** Takes the word only while it is awaited, so that nobody gives it before seeing the log. */
  CompletableFuture<Response> give(Request request) {
    return self.keys().tls().pin().equals(request.caller().pin())
        ? CompletableFuture.supplyAsync(this::store, Thread::startVirtualThread)
        : Response.text(403, "only this authority's own key may confirm").now();
  }

  private synchronized Response store() {
    if (awaited != null) {
      files.saveConfirmation(awaitedRoot);
      confirmedRoot = awaitedRoot;
      awaited = null;
    }
    return confirmedRoot.length > 0
        ? Response.text(200, "confirmed")
        : Response.text(409, "this counter is not waiting for a confirmation");
  }
}
