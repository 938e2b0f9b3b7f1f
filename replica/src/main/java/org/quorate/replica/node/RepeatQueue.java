package org.quorate.replica.node;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.quorate.base.Futures;
import org.quorate.consensus.Block;
import org.quorate.consensus.Message;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Envelope;
import org.quorate.replica.sequencer.HeadVote;

/**
 * Carries what a sequencer says again to one peer, in case it was lost. A sequencer repeats itself
 * several times a second while a round drags, which could fill a slow link and so make every round
 * drag. So one envelope is under way at a time, and the next has each message once. Thread-safe.
 */
final class RepeatQueue {
  /** Batches' certificates are the bulk, so they rest this many times as long as they took. */
  private static final int REST_FACTOR = 8;

  private static final long LONGEST_REST_MS = 10_000;

  /** Of each kind. The oldest give way, and come again if they are still wanted. */
  private static final int MOST_WAITING = 256;

  private final Function<Envelope, CompletableFuture<?>> send;
  private final LongSupplier millis;
  private final SequencedSet<Message> consensus = new LinkedHashSet<>();
  private final SequencedSet<HeadVote> heads = new LinkedHashSet<>();
  private List<Certificate> certificates = List.of();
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
      if (underWay || (certificates.isEmpty() && consensus.isEmpty() && heads.isEmpty())) {
        return;
      }
      underWay = true;
      next = new Envelope(certificates, List.copyOf(consensus), List.copyOf(heads));
      certificates = List.of();
      consensus.clear();
      heads.clear();
    }
    boolean bulky = !next.certificates().isEmpty();
    Futures.then(send.apply(next), (_, failure) -> ended(now, bulky && failure == null));
  }

  private void ended(long sentAt, boolean rests) {
    synchronized (this) {
      underWay = false;
      if (rests) {
        long now = millis.getAsLong();
        restUntil = now + Math.min(LONGEST_REST_MS, REST_FACTOR * (now - sentAt));
      }
    }
    sendNext();
  }
}
