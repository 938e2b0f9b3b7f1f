package org.quorate.organiser.desk;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.quorate.organiser.Database;
import org.quorate.protocol.definition.Definition;

/**
 * Applies a form once. Each page gives its forms a new random field, so a post that is the same as
 * another is a double click or a reload. It gets the first one's answer.
 */
final class RepeatedPosts {
  static final String FIELD = "once";
  private static final int PATIENCE_MINUTES = 10;

  private final Map<String, CompletableFuture<PageAnswer>> underWay = new ConcurrentHashMap<>();
  private final RecentValues<PageAnswer> answers;

  /** {@code life} is how long an answer is kept. */
  RepeatedPosts(Duration life, InstantSource clock) {
    answers = new RecentValues<>(life, clock);
  }

  WebFront.Pages around(WebFront.Pages pages) {
    return new WebFront.Pages() {
      @Override
      public void serve(PageCall call) throws IOException {
        once(call, () -> pages.serve(call));
      }

      @Override
      public Optional<Definition> election() {
        return pages.election();
      }
    };
  }

  void once(PageCall call, Database.Work answering) throws IOException {
    if (!call.isPost() || call.field(FIELD).isEmpty()) {
      answering.run();
      return;
    }
    String post = call.fingerprint();
    var own = new CompletableFuture<PageAnswer>();
    var first = underWay.putIfAbsent(post, own);
    if (first != null) {
      call.answer(first.copy().orTimeout(PATIENCE_MINUTES, TimeUnit.MINUTES).join());
      return;
    }
    try {
      answers.get(post).ifPresent(call::answer);
      if (call.answer().isEmpty()) {
        answering.run();
      }
      call.answer()
          .ifPresent(
              answer -> {
                answers.put(post, answer, answer.text().length());
                own.complete(answer);
              });
    } finally {
      own.completeExceptionally(new IllegalStateException("the first post of this form failed"));
      underWay.remove(post, own);
    }
  }
}
