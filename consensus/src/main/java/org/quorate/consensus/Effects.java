package org.quorate.consensus;

import java.util.ArrayList;
import java.util.List;

/**
 * What one {@link Simplex#step} asks of its host, in this order: append {@link #journal} to the
 * journal, sync the journal if {@link #mustSync}, send {@link #sends}, and step again by {@link
 * #wakeAt} or when a message has come.
 */
public final class Effects {
  /**
   * A message for one other replica. It may be lost.
   *
   * @param repeat whether it only makes up for one that may have been lost
   */
  public record Send(int to, Message message, boolean repeat) {}

  private final int[] others;
  private final List<Message> journal = new ArrayList<>();
  private final List<Send> sends = new ArrayList<>();
  private boolean mustSync;
  private long wakeAt = Timing.NEVER;

  Effects(int[] others) {
    this.others = others;
  }

  public List<Message> journal() {
    return journal;
  }

  public boolean mustSync() {
    return mustSync;
  }

  public List<Send> sends() {
    return sends;
  }

  public long wakeAt() {
    return wakeAt;
  }

  /** Journals a message, which becomes durable no later than the next vote. */
  void record(Message message) {
    journal.add(message);
  }

  void recordDurably(Message message) {
    journal.add(message);
    mustSync = true;
  }

  void send(int to, Message message) {
    sends.add(new Send(to, message, false));
  }

  void repeat(int to, Message message) {
    sends.add(new Send(to, message, true));
  }

  void repeatToAll(Message message) {
    for (int to : others) {
      repeat(to, message);
    }
  }

  void broadcast(Message message) {
    for (int to : others) {
      send(to, message);
    }
  }

  /** Tells whether the time has come, and if not asks to be woken then. */
  boolean due(long time, long now) {
    if (time > now) {
      wakeAt = Math.min(wakeAt, time);
    }
    return time <= now;
  }
}
