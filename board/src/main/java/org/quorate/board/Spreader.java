package org.quorate.board;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.quorate.board.Admission.Candidate;
import org.quorate.group.Schnorr;
import org.quorate.sequencer.Ack;
import org.quorate.sequencer.Certificate;
import org.quorate.sequencer.Item;
import org.quorate.tlog.Hash;
import org.quorate.wire.Batcher;
import org.quorate.wire.Futures;
import org.quorate.wire.Request;

/**
 * Carries this worker's own batches to a certificate, and that to the sequencer, repeating each
 * step until the log has decided every entry. A crash forgets them: nobody holds a receipt for them
 * yet, and the voters post again.
 */
final class Spreader implements AutoCloseable {
  /**
   * Ballots that may be on their way: about a second of a worker's share at full load. With more,
   * queues outlast the time-outs, and repeats crowd out new work.
   */
  private static final int MAX_UNDECIDED = 1024;

  /** If a ballot has been on its way this long, the board is stalled and more would not help. */
  private static final Duration STALLED = Duration.ofSeconds(2);

  private static final Duration ACK_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RESUBMIT = Duration.ofSeconds(1);

  /** Lanes per worker, so that a peer with more workers than this replica can use them all. */
  private static final int LANES_PER_WORKER = 60;

  /** Ballots of one member compete; other entries are told apart by their bytes. */
  private record Key(Item.Kind kind, int key, @Nullable Hash leaf) {
    static Key of(Item item) {
      boolean ballot = item.kind() == Item.Kind.BALLOT;
      return new Key(item.kind(), item.key(), ballot ? null : Hash.of(item.leafHash()));
    }
  }

  private final Replica replica;
  private final Peers peers;
  private final int worker;
  private final LogIndex log;
  private final Vault vault;
  private final Ordering ordering;
  private final Map<Key, Boolean> undecided = new ConcurrentHashMap<>();
  private final Queue<Flight> flights = new ConcurrentLinkedQueue<>();
  private final AtomicInteger batches = new AtomicInteger();
  private final Batcher<Schnorr.Claim[], boolean[]> ackChecker;
  private final Timer certified;
  private volatile boolean stalled;

  /** {@code worker} counts from 0. */
  Spreader(Replica replica, int worker, LogIndex log, Vault vault, Ordering ordering) {
    this.replica = replica;
    this.peers = replica.peers();
    this.worker = worker;
    this.log = log;
    this.vault = vault;
    this.ordering = ordering;
    this.certified =
        replica
            .metrics()
            .timer("quorate.batch.certify", "From spreading a batch to its certificate");
    this.ackChecker =
        new Batcher<>("check-acks", 1, 64, Integer.MAX_VALUE, Duration.ZERO, Spreader::check);
  }

  /** Whether this item, or another ballot of the same member, is on its way. */
  boolean carries(Item item) {
    return undecided.containsKey(Key.of(item));
  }

  /** Whether one more fits, behind this many that are waiting to be verified. */
  boolean hasRoom(int queued) {
    return !stalled && undecided.size() + queued < MAX_UNDECIDED;
  }

  int undecided() {
    return undecided.size();
  }

  /** Sends admitted entries off as one batch, leaving out those decided or on their way. */
  void spread(List<Candidate> admitted) {
    List<byte[]> entries = new ArrayList<>();
    for (Candidate candidate : admitted) {
      if (!log.decided(candidate.item())
          && undecided.putIfAbsent(Key.of(candidate.item()), true) == null) {
        entries.add(candidate.entry());
      }
    }
    if (!entries.isEmpty()) {
      int turn = Math.floorMod(batches.getAndIncrement(), LANES_PER_WORKER);
      Flight flight =
          new Flight(
              Batch.of(peers.self(), worker + turn * peers.workerCount(peers.self()), entries));
      flights.add(flight);
      flight.push();
    }
  }

  /** Makes room. Call it from one thread, whenever the log may have grown. */
  void dropDecided() {
    flights.removeIf(Flight::landed);
  }

  /** Repeats what has failed. Call it a few times a second. */
  void tick() {
    stalled = flights.stream().anyMatch(Flight::overdue);
    flights.forEach(Flight::push);
  }

  private static List<boolean[]> check(List<Schnorr.Claim[]> groups) {
    boolean[] all = Schnorr.verifyAll(groups.stream().flatMap(Arrays::stream).toList());
    List<boolean[]> results = new ArrayList<>();
    int at = 0;
    for (Schnorr.Claim[] group : groups) {
      results.add(Arrays.copyOfRange(all, at, at + group.length));
      at += group.length;
    }
    return results;
  }

  @Override
  public void close() {
    ackChecker.close();
  }

  private final class Flight {
    private final Batch batch;
    private final long startedAt = System.nanoTime();

    /** Replicas that have been asked and have not failed. */
    private final BitSet asked = new BitSet();

    private final List<Ack> unchecked = new ArrayList<>();
    private final List<Ack> good = new ArrayList<>();
    private int beingChecked;
    private @Nullable Certificate certificate;
    private long submittedAt;

    Flight(Batch batch) {
      this.batch = batch;
    }

    boolean landed() {
      List<Item> items = batch.header().items();
      boolean landed = items.stream().allMatch(log::decided);
      if (landed) {
        items.forEach(item -> undecided.remove(Key.of(item)));
      }
      return landed;
    }

    /** A close entry may wait long for other clocks, and that must not turn voters away. */
    boolean overdue() {
      return System.nanoTime() - startedAt > STALLED.toNanos()
          && batch.header().items().stream()
              .anyMatch(item -> item.kind() == Item.Kind.BALLOT && !log.decided(item));
    }

    synchronized void push() {
      if (certificate == null) {
        for (int to = 1; to <= peers.count(); to++) {
          if (!asked.get(to)) {
            ask(to);
          }
        }
      } else if (System.nanoTime() - submittedAt > RESUBMIT.toNanos()) {
        submit(certificate);
      }
    }

    private void ask(int to) {
      asked.set(to);
      CompletableFuture<byte @Nullable []> ack =
          to == peers.self()
              ? vault.keep(batch)
              : peers
                  .send(
                      peers.liveWorker(to, batch.header().lane()),
                      Request.post(PeerProtocol.SPREAD, batch.encode()),
                      ACK_TIMEOUT)
                  .thenApply(response -> response.status() == 200 ? response.body() : null);
      Futures.then(ack, (signature, _) -> answered(to, signature));
    }

    private synchronized void answered(int from, byte @Nullable [] signature) {
      if (signature == null || signature.length != Schnorr.SIGNATURE_BYTES) {
        asked.clear(from);
      } else {
        unchecked.add(new Ack(from, signature));
        checkIfEnough();
      }
    }

    /** Checks signatures only once they would make a quorum, so that one batch check does. */
    private void checkIfEnough() {
      int quorum = replica.committee().quorum();
      if (certificate != null || beingChecked > 0 || good.size() + unchecked.size() < quorum) {
        return;
      }
      List<Ack> needed = unchecked.subList(0, quorum - good.size());
      List<Ack> acks = List.copyOf(needed);
      needed.clear();
      beingChecked = acks.size();
      Schnorr.Claim[] claims =
          acks.stream()
              .map(ack -> replica.committee().ackClaim(batch.digest(), ack))
              .toArray(Schnorr.Claim[]::new);
      Futures.then(ackChecker.submit(claims), (verdicts, _) -> checked(acks, verdicts));
    }

    private synchronized void checked(List<Ack> acks, boolean @Nullable [] verdicts) {
      beingChecked = 0;
      for (int i = 0; i < acks.size(); i++) {
        if (verdicts != null && verdicts[i]) {
          good.add(acks.get(i));
        } else {
          asked.clear(acks.get(i).replica());
        }
      }
      if (good.size() == replica.committee().quorum()) {
        certificate = new Certificate(batch.header(), good);
        certified.record(Duration.ofNanos(System.nanoTime() - startedAt));
        submit(certificate);
      } else {
        checkIfEnough();
      }
    }

    private void submit(Certificate complete) {
      submittedAt = System.nanoTime();
      ordering.submit(complete);
    }
  }
}
