package org.quorate.authority.issuing;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.quorate.client.member.Held;
import org.quorate.net.Hold;
import org.quorate.net.Response;
import org.quorate.protocol.line.Beat;

/** A member's request, from its arrival to its answer. Thread-safe. */
final class Waiting implements Held.Waiter {
  final Hold hold;

  /** She has not pressed Cast, so its work may gather with others'. */
  final boolean ahead;

  final CompletableFuture<Response> reply = new CompletableFuture<>();

  private volatile Supplier<Beat> news = () -> Beat.WORKING;

  Waiting(Hold hold, boolean ahead) {
    this.hold = hold;
    this.ahead = ahead;
  }

  /** What her beats say from now on. */
  void tell(Supplier<Beat> latest) {
    news = latest;
  }

  void answer(Response response) {
    reply.complete(response);
  }

  @Override
  public boolean beat() {
    if (reply.isDone() || hold.hasLeft()) {
      return false;
    }
    hold.beat(news.get().encode());
    return true;
  }
}
