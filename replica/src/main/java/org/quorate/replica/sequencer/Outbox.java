package org.quorate.replica.sequencer;

/** The way to the other sequencers. It may lose, repeat or reorder messages. */
@FunctionalInterface
public interface Outbox {
  /** Sends without blocking, over a link that proves to the receiver who sent it. */
  void send(int replica, byte[] message);

  /** Sends what only makes up for a possible loss, and so can wait while the link is busy. */
  default void repeat(int replica, Envelope repeats) {
    send(replica, repeats.encode());
  }
}
