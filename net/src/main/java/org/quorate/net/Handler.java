package org.quorate.net;

import java.util.concurrent.CompletableFuture;
import org.quorate.base.AwaitingRepair;
import org.quorate.base.Overloaded;

/**
 * Answers requests. It is called on an event loop, so it must not block or compute at length.
 *
 * <p>Thrown or as the future's failure, {@link IllegalArgumentException} becomes 400 with its
 * message, {@link Overloaded} and {@link AwaitingRepair} become 503, and anything else 500 with no
 * detail.
 */
@FunctionalInterface
public interface Handler {
  CompletableFuture<Response> handle(Request request);
}
