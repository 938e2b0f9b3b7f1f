package org.quorate.desk;

import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.base.Futures;
import org.quorate.protocol.definition.Definition;
import org.quorate.registrar.store.Database;

/**
 * Applies a form once. Each page gives its forms a new random field, so a post that is the same as
 * another is a double click. It gets the first one's answer.
 */
final class RepeatedPosts {
  static final String FIELD = "once";
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /**
   * Back brings a page's old field back. So a later press, or one after another post, is meant
   * anew.
   */
  private static final Duration DOUBLE_CLICK = Duration.ofSeconds(15);

  private record Answered(String post, PageAnswer answer) {}

  private final Map<String, CompletableFuture<PageAnswer>> underWay = new ConcurrentHashMap<>();
  private final RecentValues<Answered> latest;

  RepeatedPosts(InstantSource clock) {
    latest = new RecentValues<>(DOUBLE_CLICK, clock);
  }

  WebFront.Pages around(WebFront.Pages pages) {
    return new WebFront.Pages() {
      @Override
      public void serve(PageCall call) throws IOException {
        once(call, call.field(FIELD), () -> pages.serve(call));
      }

      @Override
      public Optional<Definition> election() {
        return pages.election();
      }
    };
  }

  void once(PageCall call, String sender, Database.Work answering) throws IOException {
    if (!call.isPost() || call.field(FIELD).isEmpty()) {
      answering.run();
      return;
    }
    String post = call.fingerprint();
    var own = new CompletableFuture<PageAnswer>();
    var first = underWay.putIfAbsent(post, own);
    if (first != null) {
      call.answer(Futures.awaitIo(first.copy(), PATIENCE));
      return;
    }
    Optional<Answered> earlier = latest.get(sender).filter(last -> last.post.equals(post));
    call.beforeAnswering(
        answer -> {
          if (earlier.isEmpty()) {
            latest.put(
                sender, new Answered(post, answer), sender.length() + answer.text().length());
          }
          own.complete(answer);
          underWay.remove(post, own);
        });
    try {
      if (earlier.isPresent()) {
        call.answer(earlier.get().answer);
      } else {
        answering.run();
      }
    } finally {
      own.completeExceptionally(new IllegalStateException("the first post of this form failed"));
      underWay.remove(post, own);
    }
  }
}
