package org.quorate.authority.issuing;

import java.util.concurrent.CompletableFuture;
import org.quorate.base.Futures;
import org.quorate.net.Heartbeats;
import org.quorate.net.Response;

/** A member's request, from its arrival to its answer. Thread-safe. */
final class HeldRequest {
  final Heartbeats hold;

  /** She has not pressed Cast, so its work may gather with others'. */
  final boolean ahead;

  /** It is an open that gets its ack with its seat, and not at once. */
  volatile boolean isAckedInTurn;

  final CompletableFuture<Response> reply = new CompletableFuture<>();

  HeldRequest(Heartbeats hold, boolean ahead) {
    this.hold = hold;
    this.ahead = ahead;
  }

  void answer(Response response) {
    reply.complete(response);
  }

  boolean isOver() {
    return reply.isDone() || hold.hasLeft();
  }

  /** Runs a short task when it is answered, and when its member leaves. */
  void whenOver(Runnable task) {
    hold.onLeave(task);
    Futures.then(reply, (_, _) -> task.run());
  }
}
