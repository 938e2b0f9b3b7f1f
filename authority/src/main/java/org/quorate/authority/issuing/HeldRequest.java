package org.quorate.authority.issuing;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.quorate.authority.line.LineProof;
import org.quorate.base.Futures;
import org.quorate.boardclient.posting.HeartbeatSchedule;
import org.quorate.net.Heartbeats;
import org.quorate.net.Response;
import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.Waiting;

/** A member's request, from its arrival to its answer. Thread-safe. */
final class HeldRequest implements HeartbeatSchedule.Waiter, LineProof.Doubter<Waiting> {
  final Heartbeats hold;

  /** She has not pressed Cast, so its work may gather with others'. */
  final boolean ahead;

  final CompletableFuture<Response> reply = new CompletableFuture<>();

  private volatile Supplier<Beat> news = () -> Beat.WORKING;

  HeldRequest(Heartbeats hold, boolean ahead) {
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

  /** Runs a short task when it is answered, and when its member leaves. */
  void whenOver(Runnable task) {
    hold.onLeave(task);
    Futures.then(reply, (_, _) -> task.run());
  }

  @Override
  public boolean isOver() {
    return reply.isDone() || hold.hasLeft();
  }

  @Override
  public void show(List<Waiting> statements) {
    Waiting.beats(statements).forEach(hold::beat);
  }

  @Override
  public boolean beat() {
    if (isOver()) {
      return false;
    }
    hold.beat(news.get().encode());
    return true;
  }
}
