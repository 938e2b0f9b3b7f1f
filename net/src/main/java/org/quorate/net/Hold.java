package org.quorate.net;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What passes between the two ends of a request while its answer is awaited. The server sends beats
 * to show that it is still at work, and the client can leave. Thread-safe.
 */
public final class Hold {
  public static final int MAX_BEAT_BYTES = 255;

  private final Consumer<byte[]> beats;
  private final List<Runnable> onLeave = new ArrayList<>(0);
  private volatile boolean left;

  /** The listener gets each beat, on any thread. It must not block. */
  public Hold(Consumer<byte[]> beats) {
    this.beats = beats;
  }

  /** For a client that ignores beats. */
  public Hold() {
    this(_ -> {});
  }

  /**
   * Sends a message of 1 to 255 bytes ahead of the answer. It restarts the client's time-out. It is
   * dropped if the client is not reading, or the answer has gone.
   */
  public void beat(byte[] message) {
    if (message.length == 0 || message.length > MAX_BEAT_BYTES) {
      throw new IllegalArgumentException("a beat has 1 to 255 bytes, not " + message.length);
    }
    beats.accept(message);
  }

  /** The client no longer wants the answer. Its request fails, and the server is told. */
  public void leave() {
    List<Runnable> tasks;
    synchronized (this) {
      left = true;
      tasks = List.copyOf(onLeave);
      onLeave.clear();
    }
    tasks.forEach(Runnable::run);
  }

  public boolean hasLeft() {
    return left;
  }

  /** Runs a short task once the client has left, or now if it has. */
  public void onLeave(Runnable task) {
    synchronized (this) {
      if (!left) {
        onLeave.add(task);
        return;
      }
    }
    task.run();
  }

  /** So that a request which is sent again and again does not gather tasks. */
  synchronized void forget(Runnable task) {
    onLeave.remove(task);
  }
}
