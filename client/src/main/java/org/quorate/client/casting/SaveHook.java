package org.quorate.client.casting;

import java.util.concurrent.CompletableFuture;

/** Keeps a finished ballot, so that after a crash the member posts it again and makes no other. */
@FunctionalInterface
public interface SaveHook {

  /** For voters whose memory lasts as long as they do. */
  SaveHook NONE = ballot -> CompletableFuture.completedFuture(null);

  /** Nothing is posted until the returned future completes, and nothing at all if it fails. */
  CompletableFuture<Void> save(byte[] ballot);
}
