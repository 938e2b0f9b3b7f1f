package org.quorate.replica.node;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.quorate.base.Futures;
import org.quorate.consensus.Block;
import org.quorate.consensus.Message;
import org.quorate.consensus.Status;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Envelope;
import org.quorate.replica.sequencer.HeadVote;

/**
 * Carries what a sequencer says again to one peer, in case it was lost. A sequencer repeats itself
 * several times a second while a round drags, which could fill a slow link and so make every round
 * drag. So one envelope is under way at a time, and the next has each message once. What has
 * arrived then rests for a time that grows with the link's delay. Thread-safe.
 */
final class RepeatQueue {
  /** What has arrived rests this many times as long as it took. */
  private static final int REST_FACTOR = 8;

  private static final long LONGEST_REST_MS = 10_000;

  /** Of each kind. The oldest give way, and come again if they are still wanted. */
  private static final int MOST_WAITING = 256;

  /** Batches' certificates are the bulk. Their number doubles while they arrive within this. */
  private static final long PROMPT_MS = 300;

  private static final int FEWEST_CERTIFICATES = 4;

  private final Function<Envelope, CompletableFuture<?>> send;
  private final LongSupplier millis;
  private final SequencedSet<Message> consensus = new LinkedHashSet<>();
  private final SequencedSet<HeadVote> heads = new LinkedHashSet<>();
  private List<Certificate> certificates = List.of();
  private final Map<Message, Long> restingUntil = new HashMap<>();
  private int mostCertificates = FEWEST_CERTIFICATES;
  private long restUntil = Long.MIN_VALUE;
  private boolean underWay;

  /** {@code send} ends once the peer has the envelope, or it is lost. */
  RepeatQueue(Function<Envelope, CompletableFuture<?>> send, LongSupplier millis) {
    this.send = send;
    this.millis = millis;
  }

  void add(Envelope more) {
    synchronized (this) {
      if (!more.certificates().isEmpty()) {
        certificates = more.certificates();
      }
      if (more.consensus().stream().anyMatch(Block.class::isInstance)) {
        consensus.removeIf(Block.class::isInstance);
      }
      if (more.consensus().stream().anyMatch(Status.class::isInstance)) {
        consensus.removeIf(Status.class::isInstance);
      }
      keep(more.consensus(), consensus);
      keep(more.heads(), heads);
    }
    sendNext();
  }

  private static <T> void keep(List<T> more, SequencedSet<T> waiting) {
    more.forEach(waiting::addLast);
    while (waiting.size() > MOST_WAITING) {
      waiting.removeFirst();
    }
  }

  private void sendNext() {
    long now = millis.getAsLong();
    Envelope next;
    synchronized (this) {
      certificates = now < restUntil ? List.of() : certificates;
      restingUntil.values().removeIf(until -> now >= until);
      consensus.removeIf(restingUntil::containsKey);
      if (underWay || (certificates.isEmpty() && consensus.isEmpty() && heads.isEmpty())) {
        return;
      }
      underWay = true;
      next =
          new Envelope(
              certificates.stream().limit(mostCertificates).toList(),
              List.copyOf(consensus),
              List.copyOf(heads));
      certificates = List.of();
      consensus.clear();
      heads.clear();
    }
    Futures.then(send.apply(next), (_, failure) -> ended(next, now, failure == null));
  }

  private void ended(Envelope sent, long sentAt, boolean arrived) {
    synchronized (this) {
      underWay = false;
      long now = millis.getAsLong();
      long restEnds = now + Math.min(LONGEST_REST_MS, REST_FACTOR * (now - sentAt));
      if (arrived) {
        // A status is news even if it is the same: it says that this replica is alive.
        sent.consensus().stream()
            .filter(message -> !(message instanceof Status))
            .forEach(message -> restingUntil.put(message, restEnds));
      }
      if (arrived && !sent.certificates().isEmpty()) {
        restUntil = restEnds;
        int count = sent.certificates().size();
        mostCertificates =
            Math.max(FEWEST_CERTIFICATES, now - sentAt <= PROMPT_MS ? 2 * count : count / 2);
      }
    }
    sendNext();
  }
}
