package org.quorate.operations;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/**
 * Answers each request at once with the last answer to it, and asks again behind that. So one
 * silent node holds up no news of the others. Each request is open at most once.
 */
final class RecentAnswers extends ForwardingNetwork {
  /** A node that has left a request open for so long counts as silent, until it answers. */
  static final Duration SILENT_AFTER = Duration.ofSeconds(3);

  /** An answer that nobody has wanted for so long is forgotten. */
  private static final Duration KEPT = Duration.ofSeconds(10);

  private record Question(Endpoint to, String path) {}

  private static final class Answers {
    @Nullable CompletableFuture<Response> last;
    CompletableFuture<Response> open;
    long askedAt;
    long wantedAt;

    Answers(CompletableFuture<Response> open, long now) {
      this.open = open;
      askedAt = now;
    }
  }

  private final Map<Question, Answers> all = new HashMap<>();
  private final LongSupplier millis;

  RecentAnswers(Network inner, LongSupplier millis) {
    super(inner);
    this.millis = millis;
  }

  /** Only a first request waits, and for no longer than {@link #SILENT_AFTER}. */
  @Override
  public synchronized CompletableFuture<Response> send(
      Endpoint to, Request request, Duration timeout) {
    long now = millis.getAsLong();
    Question question = new Question(to, request.path());
    Answers known = all.get(question);
    if (known == null || now - known.wantedAt > KEPT.toMillis()) {
      known = new Answers(super.send(to, request, timeout), now);
      all.put(question, known);
    } else if (known.open.isDone()) {
      known.last = known.open;
      known.open = super.send(to, request, timeout);
      known.askedAt = now;
    }
    known.wantedAt = now;
    long patience = SILENT_AFTER.toMillis() - (now - known.askedAt);
    if (patience <= 0) {
      return CompletableFuture.failedFuture(silence());
    }
    if (known.last != null) {
      return known.last.copy();
    }
    CompletableFuture<Response> first = known.open.copy();
    after(Duration.ofMillis(patience), () -> first.completeExceptionally(silence()));
    return first;
  }

  private static Unreachable silence() {
    return new Unreachable("no answer", true);
  }
}
