package org.quorate.replica.sequencer;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.quorate.base.Disk;
import org.quorate.base.DiskWatch;
import org.quorate.base.FolderDisk;
import org.quorate.base.FolderStamp;
import org.quorate.base.RepeatedTask;
import org.quorate.base.Require;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Simplex;
import org.quorate.consensus.Timing;
import org.quorate.group.SigningKey;
import org.quorate.protocol.entries.LogRule;
import org.quorate.tlog.Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's sequencer: it agrees with the others on the order of certificates, applies the
 * ledger's rule and certifies tree heads. It knows nothing of ballots or sockets. Every method is
 * thread-safe, and none but {@link #start} and {@link #close} blocks.
 */
public final class Sequencer implements AutoCloseable {
  /** No message between sequencers is larger, in bytes. */
  public static final int MAX_MESSAGE_BYTES = 4 << 20;

  /** The log takes no more openings than this from one authority. */
  public static final int MAX_OPENINGS_PER_AUTHORITY = LogRule.MAX_OPENINGS_PER_AUTHORITY;

  /** The journal and the chain are compacted after this many bytes, so a restart reads little. */
  private static final long JOURNAL_BYTES = 16 << 20;

  /** Before a slow sync, it receives for this part of the time that the sync takes. */
  private static final int GATHERING_PART = 10;

  /** Far longer than the gap between an idle peer's messages, or than a slow sync. */
  private static final long UNDERSTOOD_FOR_MS = 30_000;

  private static final Duration MARK_EVERY = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);

  /** Who this replica is, in which election. {@code key} signs its votes. */
  public record Config(
      int self,
      Committee committee,
      SigningKey key,
      byte[] manifestLeafHash,
      LogRule.Limits limits,
      InstantSource clock,
      StartPermit permit,
      Witnesses witnesses,
      Heads heads,
      Timing timing) {
    public Config {
      Require.that(committee.key(self).equals(key.verifyingKey()), "the key is not this replica's");
    }

    /** For one run, which gets an incarnation of its own. */
    SequencerCore.Setup setup(VouchedBatches vouched) {
      long incarnation = new SecureRandom().nextLong(1, Long.MAX_VALUE / 2);
      return new SequencerCore.Setup(
          new Simplex.Config(self, committee.members(), committee.votes(key), timing, incarnation),
          Hash.of(manifestLeafHash),
          limits,
          clock,
          permit,
          witnesses,
          vouched::verifiesAll,
          committee::checkAcks,
          committee::restoredTo,
          heads,
          JOURNAL_BYTES,
          Stretch.Length.USUAL);
    }
  }

  /**
   * The round that this replica is in, its leader, the size of the durable log, and whether it
   * waits to be shown the log.
   */
  public record Status(long round, int leader, long size, boolean ready, boolean joining) {}

  /** As {@link Outbox}, with the round of the latest restore that this replica has been through. */
  public interface StretchOutbox {
    void send(int to, byte[] message, long restoredRound);
  }

  private interface Loop {
    void run() throws InterruptedException;
  }

  private final int self;
  private final Membership members;
  private final SequencerCore core;
  private final Outbox outbox;
  private final Consumer<Throwable> onFatal;
  private final Inbox inbox;
  private final Inbox stretchInbox;
  private final FeedServer feeds;
  private final DiskWatch disk;
  private final WorkerDisks workerDisks = new WorkerDisks();
  private final AtomicLongArray understoodUntil;
  private final List<Thread> threads;
  private final List<RepeatedTask> chores = new CopyOnWriteArrayList<>();
  private final long startedAt = System.nanoTime();

  private Sequencer(
      Config config,
      SequencerCore core,
      VouchedBatches vouched,
      DiskWatch disk,
      Outbox outbox,
      StretchOutbox stretchOutbox,
      Consumer<Throwable> onFatal) {
    this.disk = disk;
    this.self = config.self();
    this.members = config.committee().members();
    this.core = core;
    this.outbox = outbox;
    this.onFatal = onFatal;
    inbox = new Inbox(members.size());
    stretchInbox = new Inbox(members.size());
    understoodUntil = new AtomicLongArray(members.size() + 1);
    feeds = new FeedServer(core, vouched);
    chores.add(new RepeatedTask("sequencer-mark-" + self, MARK_EVERY, core::raiseMark, this::fail));
    chores.add(RepeatedTask.scrub("sequencer-scrub-" + self, core::scrub, this::fail));
    threads =
        List.of(
            thread("sequencer-", this::order),
            thread("sequencer-feed-", feeds::serve),
            thread("sequencer-stretches-", () -> exchangeStretches(stretchOutbox)));
  }

  /**
   * Replays the data folder, which may be old, torn or empty, and starts.
   *
   * @param stretchOutbox for settled history, whose large messages should not hold up votes
   * @param onFatal told if a write, sync or read fails. The sequencer has then stopped, and has
   *     confirmed nothing that was not durable
   * @throws IOException if the folder cannot be used, or is another election's or replica's
   */
  public static Sequencer start(
      Config config,
      Path dataDir,
      Outbox outbox,
      StretchOutbox stretchOutbox,
      Consumer<Throwable> onFatal)
      throws IOException {
    DiskWatch watch = new DiskWatch();
    Disk disk = new FolderDisk(dataDir, watch);
    FolderStamp stamp = new FolderStamp(dataDir);
    if (stamp.showsCopy()) {
      LOG.warn(
          "{} is a copy, and may be old. It counts once a quorum has shown it the log.", dataDir);
      Joining.begin(disk);
    }
    stamp.renew(0);
    Sequencer sequencer = start(config, disk, watch, outbox, stretchOutbox, onFatal);
    sequencer.chores.add(
        new RepeatedTask(
            "sequencer-stamp-" + config.self(),
            MARK_EVERY,
            () -> stamp.renew(sequencer.committedSize()),
            sequencer::fail));
    return sequencer;
  }

  static Sequencer start(
      Config config,
      Disk disk,
      DiskWatch watch,
      Outbox outbox,
      StretchOutbox stretchOutbox,
      Consumer<Throwable> onFatal)
      throws IOException {
    try {
      VouchedBatches vouched = new VouchedBatches(config.committee());
      SequencerCore core = new SequencerCore(config.setup(vouched), disk);
      Sequencer sequencer =
          new Sequencer(config, core, vouched, watch, outbox, stretchOutbox, onFatal);
      sequencer.threads.forEach(Thread::start);
      return sequencer;
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Takes a message from a replica whose identity the link has proved. It may be dropped. */
  public void receive(int fromReplica, byte[] message) {
    if (members.contains(fromReplica)
        && fromReplica != self
        && message.length <= MAX_MESSAGE_BYTES) {
      inbox.offer(fromReplica, message.length, new Inbox.FromPeer(fromReplica, message));
    }
  }

  /** Asks for a certificate to be ordered. It may be dropped; asking again does no harm. */
  public void submit(Certificate certificate) {
    inbox.offer(self, certificate.encodedBytes(), new Inbox.FromWorker(certificate));
  }

  /** Takes an ack that a worker of this replica has given, for the leaders. It may be dropped. */
  public void acked(BatchHeader header, Ack ack) {
    if (wantsAcks()) {
      inbox.offer(self, header.encodedBytes(), new Inbox.Acked(header, ack));
    }
  }

  /** Tells whether the replicas are so far apart that {@link #acked} saves time. */
  public boolean wantsAcks() {
    return core.isFar();
  }

  /**
   * Returns the entries from a position on, as soon as there are any, or there is a certified head
   * larger than the known one, or readiness changes, or a second has passed.
   */
  public CompletableFuture<Feed> feed(long fromPosition, long knownHeadSize) {
    Require.that(fromPosition >= 1, "the feed starts at position 1, after the manifest");
    return feeds.poll(fromPosition, knownHeadSize);
  }

  /** The size of the durable log. Unlike the status, it grows before a head is signed. */
  public long committedSize() {
    return core.committed().size();
  }

  public SequencerStanding standing() {
    SequencerCore.View view = feeds.view();
    return new SequencerStanding(
        core.committed(), core.witnessed(), view.round(), core.restoredRound(), view.ready());
  }

  /** The round of the latest restore that its log has been through, or 0. */
  public long restoredRound() {
    return core.restoredRound();
  }

  /** As of its last turn. */
  public ReplicaState.Facts facts() {
    return feeds.view().facts();
  }

  /**
   * Stops this folder's log for good: it serves its workers' feeds, and nothing else. The order may
   * be dropped, and the future then never completes.
   */
  public CompletableFuture<Void> retire() {
    CompletableFuture<Void> retired = new CompletableFuture<>();
    inbox.offer(self, 0, new Inbox.FromOperator(retired));
    return retired;
  }

  /** Whether it would vote for a block now. */
  public boolean orders() {
    return feeds.view().orders() && !hangs();
  }

  /** Whether that peer has lately sent consensus a message that it could read. */
  public boolean understands(int peer) {
    return now() < understoodUntil.get(peer);
  }

  public Status status() {
    SequencerCore.View view = feeds.view();
    return new Status(
        view.round(), members.leader(view.round()), view.size(), view.ready(), view.joining());
  }

  /** As {@link #receive}, for what another replica sent through its {@code stretchOutbox}. */
  public void receiveStretches(int fromReplica, byte[] message) {
    if (members.contains(fromReplica) && fromReplica != self && !core.isRetired()) {
      stretchInbox.offer(fromReplica, message.length, new Inbox.FromPeer(fromReplica, message));
    }
  }

  /** The witness's head that its folder keeps, which it does even before a quorum is up. */
  public Optional<Witnesses.Saved> witnessed() {
    return core.witnessedNote();
  }

  /** Tells whether the log has grown since this run first voted for new entries. */
  public boolean isUnderWay() {
    return core.isUnderWay();
  }

  /** Tells whether a turn is stuck, so that its status and its feed are stale. */
  public boolean hangs() {
    return disk.hangs();
  }

  /** Takes how long a sync takes at one of this replica's workers, whose disk is slow. */
  public void workerSyncs(long ms) {
    workerDisks.report(ms, now());
  }

  /** What to tell the operator, if its disk is slow. */
  public Optional<String> diskSlowness() {
    return disk.slowness();
  }

  /** Stops after the current turn. Feeds that wait then fail. */
  @Override
  public void close() {
    inbox.close();
    stretchInbox.close();
    feeds.close();
    try {
      for (Thread thread : threads) {
        if (!thread.equals(Thread.currentThread())) {
          thread.join();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    chores.forEach(RepeatedTask::close);
    try (core) {
      core.raiseMark();
    } catch (UncheckedIOException e) {
      LOG.debug("stopped without a last mark: {}", e.toString());
    }
  }

  private void order() throws InterruptedException {
    long wakeAt = 0;
    while (!inbox.isClosed()) {
      List<CompletableFuture<Void>> retirements = new ArrayList<>();
      receive(inbox.takeAll(wakeAt - now()), retirements);
      try (var _ = disk.begin()) {
        long syncMs = disk.syncMs();
        core.setSyncMs(syncMs, workerDisks.syncMs(now()));
        if (syncMs > 0 && core.stepAhead(now(), outbox)) {
          Thread.sleep(syncMs / GATHERING_PART);
          receive(inbox.takeAll(0), retirements);
        }
        wakeAt = core.turn(now(), outbox);
      }
      if (!retirements.isEmpty()) {
        core.retire();
      }
      SequencerCore.View view = core.view();
      if (view.ready() && !feeds.view().ready()) {
        LOG.info("Sequencer {} is ready at round {}, size {}", self, view.round(), view.size());
      }
      int awaited = view.facts().authoritiesAwaited();
      if (awaited > 0 && awaited != facts().authoritiesAwaited()) {
        LOG.info("Sequencer {} is not ready: {}", self, Witnesses.awaiting(awaited));
      }
      feeds.publish(view);
      retirements.forEach(retired -> retired.complete(null));
    }
  }

  private void receive(List<Inbox.Letter> letters, List<CompletableFuture<Void>> retirements) {
    long now = now();
    for (Inbox.Letter letter : letters) {
      switch (letter) {
        case Inbox.FromWorker(Certificate certificate) -> core.submit(certificate, now);
        case Inbox.Acked(BatchHeader header, Ack ack) -> core.acked(header, ack, now);
        case Inbox.FromPeer(int replica, byte[] message) -> open(replica, message, now);
        case Inbox.FromOperator(CompletableFuture<Void> retired) -> retirements.add(retired);
      }
    }
  }

  private void exchangeStretches(StretchOutbox peers) throws InterruptedException {
    Outbox to = (peer, message) -> peers.send(peer, message, core.restoredRound());
    StretchExchange exchange =
        new StretchExchange(
            self, members, core.stretches(), core.mender(), core.sealer(), core::hears);
    long wakeAt = 0;
    while (!stretchInbox.isClosed() && !core.isRetired()) {
      for (Inbox.Letter letter : stretchInbox.takeAll(wakeAt - now())) {
        if (letter instanceof Inbox.FromPeer(int replica, byte[] message)) {
          try {
            exchange.receive(replica, StretchMessage.decode(message), now());
          } catch (IllegalArgumentException e) {
            LOG.debug("Dropped a malformed message from replica {}: {}", replica, e.getMessage());
          }
        }
      }
      wakeAt = exchange.step(now(), core.isBehind(feeds.view()), to);
    }
  }

  private void open(int replica, byte[] message, long now) {
    Envelope envelope;
    try {
      envelope = Envelope.decode(message);
    } catch (IllegalArgumentException e) {
      LOG.debug("Dropped a malformed message from replica {}: {}", replica, e.getMessage());
      return;
    }
    understoodUntil.set(replica, now + UNDERSTOOD_FOR_MS);
    core.receive(replica, envelope, now);
  }

  private void fail(Throwable cause) {
    inbox.close();
    stretchInbox.close();
    feeds.close();
    onFatal.accept(cause);
  }

  private long now() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedAt);
  }

  private Thread thread(String name, Loop loop) {
    Runnable guarded =
        () -> {
          try {
            loop.run();
          } catch (InterruptedException | RuntimeException | Error e) {
            fail(e);
          }
        };
    return Thread.ofPlatform().name(name + self).daemon().unstarted(guarded);
  }
}
