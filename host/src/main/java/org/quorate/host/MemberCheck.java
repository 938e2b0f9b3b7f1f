package org.quorate.host;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.quorate.election.ElectionFolder;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.Authenticator;
import org.quorate.protocol.masking.CastingRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a member's signed request from a stranger's, with the roll alone, so while her vote sleeps.
 * It only decides who is woken for first: the authority checks each request again. Thread-safe.
 */
final class MemberCheck {
  private static final Logger LOG = LoggerFactory.getLogger(MemberCheck.class);

  private final Path election;
  private final Manifest manifest;
  private final int authority;
  private @Nullable Authenticator authenticator;

  MemberCheck(Path election, Manifest manifest, int authority) {
    this.election = election;
    this.manifest = manifest;
    this.authority = authority;
  }

  /** It never blocks or fails. */
  CompletableFuture<Boolean> isMembers(Request request) {
    if (request.body().length == 0) {
      return CompletableFuture.completedFuture(false);
    }
    CastingRequest signed;
    try {
      signed = CastingRequest.decode(manifest.parameters(), request.body());
    } catch (IllegalArgumentException ofAnotherKind) {
      return CompletableFuture.completedFuture(false);
    }
    return CompletableFuture.supplyAsync(() -> verifies(signed), Thread::startVirtualThread);
  }

  /** One at a time, so that a flood of forgeries takes one core at most. */
  private synchronized boolean verifies(CastingRequest signed) {
    try {
      if (authenticator == null) {
        authenticator = new Authenticator(manifest, authority, ElectionFolder.open(election));
      }
      return authenticator.authenticate(List.of(signed)).getFirst().ok();
    } catch (IOException | RuntimeException | InternalError damage) {
      LOG.debug("the roll cannot be read, which the running authority will mend", damage);
      authenticator = null;
      return false;
    }
  }
}
