package org.quorate.net;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.quorate.base.Futures;

/**
 * What passes between the two ends of a request while its answer is awaited. The server sends beats
 * to show that it is still at work, and the client can leave. Thread-safe.
 */
public final class Hold {
  private final Consumer<byte[]> beats;
  private final CompletableFuture<Boolean> left = new CompletableFuture<>();

  /** The listener gets each beat, on any thread. It must not block. */
  public Hold(Consumer<byte[]> beats) {
    this.beats = beats;
  }

  /** For a client that ignores beats. */
  public Hold() {
    this(_ -> {});
  }

  /** Sends a short message ahead of the answer. It restarts the client's time-out. */
  public void beat(byte[] message) {
    beats.accept(message);
  }

  /** The client no longer wants the answer. Its request fails, and the server is told. */
  public void leave() {
    left.complete(true);
  }

  public boolean hasLeft() {
    return left.isDone();
  }

  /** Runs a short task once the client has left, or now if it has. */
  public void onLeave(Runnable task) {
    Futures.then(left, (_, _) -> task.run());
  }
}
