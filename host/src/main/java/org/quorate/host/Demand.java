package org.quorate.host;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.quorate.base.Futures;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** Tells a vote's place of the requests at one of its ports. Thread-safe. */
record Demand(Places.Place place, Function<Request, CompletableFuture<Boolean>> isMembers) {
  /** One proof in this time is enough, so a busy vote pays for next to none. */
  private static final Duration PROVE_EVERY = Duration.ofMinutes(1);

  /** For a port that members sign nothing for. */
  Demand(Places.Place place) {
    this(place, _ -> CompletableFuture.completedFuture(false));
  }

  /** Completes with false if the vote must wait in line for this request. */
  CompletableFuture<Boolean> take(Request request, boolean isFromOperator) {
    if (isFromOperator) {
      place.prove();
    }
    if (place.isProvenWithin(PROVE_EVERY)) {
      return CompletableFuture.completedFuture(place.ask());
    }
    return isMembers
        .apply(request)
        .thenApply(
            isProven -> {
              if (isProven) {
                place.prove();
              }
              return place.ask();
            });
  }

  CompletableFuture<Response> whileAnswering(Supplier<CompletableFuture<Response>> work) {
    CompletableFuture<Response> answer = work.get();
    place.addUnanswered(1);
    Futures.then(answer, (_, _) -> place.addUnanswered(-1));
    return answer;
  }
}
