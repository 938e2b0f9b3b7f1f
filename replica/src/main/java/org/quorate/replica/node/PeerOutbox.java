package org.quorate.replica.node;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.quorate.net.Endpoint;
import org.quorate.net.Heartbeats;
import org.quorate.net.Request;
import org.quorate.replica.sequencer.Envelope;
import org.quorate.replica.sequencer.Outbox;
import org.quorate.replica.worker.PeerPorts;

/** A sequencer's way to the others. News leaves at once, and repeats by a {@link RepeatQueue}. */
final class PeerOutbox implements Outbox {
  /** It counts from the envelope's arrival, as for any request that listens for beats. */
  private static final Duration TIMEOUT = Duration.ofMillis(300);

  private final PeerPorts peers;
  private final String path;
  private final List<Endpoint> sequencers;
  private final List<RepeatQueue> repeats;

  PeerOutbox(PeerPorts peers, String path) {
    this.peers = peers;
    this.path = path;
    sequencers = IntStream.rangeClosed(1, peers.count()).mapToObj(peers::sequencer).toList();
    repeats =
        sequencers.stream()
            .map(to -> new RepeatQueue(envelope -> deliver(to, envelope), PeerOutbox::millis))
            .toList();
  }

  @Override
  public void send(int replica, byte[] message) {
    peers.tell(sequencers.get(replica - 1), Request.post(path, message));
  }

  @Override
  public void repeat(int replica, Envelope envelope) {
    repeats.get(replica - 1).add(envelope);
  }

  /** A sequencer answers at once, so one that beats lies, and gains no time by it. */
  private CompletableFuture<?> deliver(Endpoint to, Envelope envelope) {
    return peers.ask(
        to, Request.post(path, envelope.encode()).withHold(Heartbeats.upTo(0)), TIMEOUT);
  }

  private static long millis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
