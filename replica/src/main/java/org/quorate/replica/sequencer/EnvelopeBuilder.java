package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quorate.consensus.History;
import org.quorate.consensus.Message;

/** Gathers a turn's messages, so that each peer gets one envelope after the disk is synced. */
final class EnvelopeBuilder {
  private final Map<Integer, Envelope> envelopes = new TreeMap<>();
  private final Map<Integer, History> histories = new TreeMap<>();

  void add(int peer, Message message) {
    if (message instanceof History history) {
      // Megabytes of history travel alone, and do not hold up votes.
      histories.put(peer, history);
    } else {
      addIfRoom(envelope(peer).consensus(), message);
    }
  }

  void add(int peer, Certificate certificate) {
    addIfRoom(envelope(peer).certificates(), certificate);
  }

  void add(int peer, HeadVote vote) {
    addIfRoom(envelope(peer).heads(), vote);
  }

  void add(int peer, BatchAck ack) {
    addIfRoom(envelope(peer).acks(), ack);
  }

  boolean hasMailFor(int peer) {
    return envelopes.containsKey(peer);
  }

  void sendAll(Outbox outbox) {
    envelopes.forEach((peer, envelope) -> outbox.send(peer, envelope.encode()));
    histories.forEach(
        (peer, history) ->
            outbox.send(peer, new Envelope(List.of(), List.of(history), List.of()).encode()));
  }

  /** As {@link #sendAll}, for a builder that has gathered only repeats. */
  void repeatAll(Outbox outbox) {
    envelopes.forEach(outbox::repeat);
  }

  private Envelope envelope(int peer) {
    return envelopes.computeIfAbsent(
        peer,
        _ ->
            new Envelope(
                new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
  }

  private static <T> void addIfRoom(List<T> part, T element) {
    if (part.size() < Envelope.MAX_PER_PART) {
      part.add(element);
    }
  }
}
