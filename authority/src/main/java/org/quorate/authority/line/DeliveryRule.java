package org.quorate.authority.line;

import java.util.List;

/**
 * When a sealer stops waiting for an order's notes. Each version of the ballot has its own rule. It
 * keeps no state.
 */
public interface DeliveryRule {
  /**
   * What the rule asks of the detector, the gate and the links.
   *
   * @param linger how many ms an authority is behind when notes name it, outside a crowd
   * @param silentAfter how many ms an authority is behind when it is named, and gets only probes
   * @param stalledAfter how many ms a member waits for her masks before she is told that they are
   *     not coming
   * @param maxFrames how many frames one server may owe. Further orders wait for an answer
   * @param backlog how many ms of work the line holds before handshakes yield CPU to it
   */
  record Limits(int linger, int silentAfter, int stalledAfter, int maxFrames, int backlog) {}

  /** What is to become of an order just now. */
  sealed interface Decision {
    Decision WAIT = new Wait();

    record Wait() implements Decision {}

    /** Its notes are dropped, and all are ordered anew. */
    record Repeat() implements Decision {}

    /** The notes of those in {@code leftOut} are kept back, if they have come. */
    record Deliver(List<Integer> leftOut) implements Decision {}
  }

  Limits limits();

  /** A session's order is put to it only once the gate has been freed of that order. */
  Decision decide(Order<?> order, Detector<?> detector, long now);
}
