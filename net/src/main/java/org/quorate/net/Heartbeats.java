package org.quorate.net;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Require;
import org.quorate.base.Tasks;

/**
 * What passes between the two ends of a request while its answer is awaited. The server sends beats
 * to show that it is still at work, and the client can leave. Thread-safe.
 */
public final class Heartbeats {
  public static final int MAX_BEAT_BYTES = 255;

  private final @Nullable Consumer<byte[]> beats;
  private final List<Runnable> onLeave = new ArrayList<>(0);
  private volatile boolean left;

  /**
   * The listener gets each beat, on any thread. It must not block. Each beat restarts the request's
   * time-out, so this client must judge them itself, and leave.
   */
  public Heartbeats(Consumer<byte[]> beats) {
    this.beats = beats;
  }

  /** For a client that ignores beats. They do not prolong its request. */
  public Heartbeats() {
    beats = null;
  }

  /** For a client that listens to so many beats. One more fails its request. */
  public static Heartbeats upTo(int most) {
    AtomicInteger heard = new AtomicInteger();
    return new Heartbeats(_ -> Require.that(heard.incrementAndGet() <= most, "it only beats"));
  }

  public boolean hearsBeats() {
    return beats != null;
  }

  /**
   * Sends a message of 1 to 255 bytes ahead of the answer. It is dropped if the client is not
   * reading, or the answer has gone.
   */
  public void beat(byte[] message) {
    if (message.length == 0 || message.length > MAX_BEAT_BYTES) {
      throw new IllegalArgumentException("a beat has 1 to 255 bytes, not " + message.length);
    }
    if (beats != null) {
      beats.accept(message);
    }
  }

  /** The client no longer wants the answer. Its request fails, and the server is told. */
  public void leave() {
    List<Runnable> tasks;
    synchronized (this) {
      left = true;
      tasks = List.copyOf(onLeave);
      onLeave.clear();
    }
    Tasks.runEach(tasks);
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
