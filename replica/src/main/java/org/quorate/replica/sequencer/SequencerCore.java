package org.quorate.replica.sequencer;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Disk;
import org.quorate.consensus.Application;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Effects;
import org.quorate.consensus.History;
import org.quorate.consensus.Message;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.Simplex;
import org.quorate.consensus.Timing;
import org.quorate.consensus.Vote;
import org.quorate.protocol.entries.LogRule;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * The whole sequencer but its threads and clock. It is deterministic, so the simulator runs this
 * very code. Once any method has thrown, it must not be used again.
 */
final class SequencerCore implements AutoCloseable {
  /**
   * Who this replica is, and its cryptography.
   *
   * @param clock tells whether an officer's order has lapsed, and nothing else
   * @param checker tells whether certificates are all valid
   * @param ackChecker tells for each ack on a batch whether it is valid
   * @param onRestore told the round of each restore that the log has been through
   * @param journalBytes how far the journal or the chain grows before it is compacted
   */
  record Setup(
      Simplex.Config consensus,
      Hash manifestLeaf,
      LogRule.Limits limits,
      InstantSource clock,
      StartPermit permit,
      Witnesses witnesses,
      Predicate<List<Certificate>> checker,
      BiFunction<Digest, List<Ack>, boolean[]> ackChecker,
      LongConsumer onRestore,
      Heads heads,
      long journalBytes,
      Stretch.Length stretches) {}

  /** What readers may be told between turns: all of it is durable. */
  record View(
      long round,
      long size,
      long headSize,
      byte[] head,
      boolean started,
      ReplicaState.Facts facts,
      int quorumSyncMs) {
    boolean ready() {
      return facts.serves();
    }

    /** A ready replica that still lacks a first block, and a permit, votes for none. */
    boolean orders() {
      return ready() && !joining();
    }

    boolean joining() {
      return facts.joining() && !facts.retired();
    }
  }

  /** A replica that keeps up is fewer rounds than this past its last committed block. */
  private static final int ROUNDS_BEHIND = 3;

  private static final long RETIRED_TURN_MS = 1000;

  private final int self;
  private final Ledger ledger;
  private final StartPermit permit;
  private final Witnesses witnesses;
  private final WitnessedHead witnessed;
  private final Joining joining;
  private final Retirement retirement;
  private final LongConsumer onRestore;
  private final Disk disk;
  private final ChainStore chain;
  private final StretchSealer sealer;
  private final Journal journal;
  private final HighWaterMark mark;
  private final Pool pool;
  private final CertificateChecker gossip;
  private final RecentPayloads payloads = new RecentPayloads();
  private final AckTable acks;
  private final AckMail ackMail;
  private final HeadCertifier heads;
  private final Simplex simplex;
  private final long onceCommitted;
  private final boolean onceVotedForABlock;

  /** The steps whose messages wait for the sync of this turn. */
  private final List<Effects> unsent = new ArrayList<>();

  private Witnesses.@Nullable Saved lacking;
  private int authoritiesAwaited;
  private boolean diskIsSlow;
  private boolean poolIsStale;
  private long now;

  // Other threads read these between turns.
  private volatile TreeHead committed;
  private volatile long restoredRound;

  private volatile boolean peerIsAhead;
  private volatile boolean far;
  private volatile long heardPeers;

  /** The log's size when this run first voted for new entries. */
  private volatile long sizeAtFirstVote = Long.MAX_VALUE;

  /** Replays the disk. */
  SequencerCore(Setup setup, Disk disk) {
    Simplex.Config config = setup.consensus();
    self = config.self();
    String owner = owner(setup.manifestLeaf(), self);
    ledger = new Ledger(setup.manifestLeaf(), setup.limits());
    permit = setup.permit();
    witnesses = setup.witnesses();
    witnessed = new WitnessedHead(disk, owner, witnesses);
    joining = new Joining(disk, permit);
    retirement = new Retirement(disk);
    onRestore = setup.onRestore();
    this.disk = disk;
    mark = new HighWaterMark(disk, owner);
    chain = new ChainStore(disk, owner, setup.journalBytes(), setup.stretches(), ledger);
    List<Message> journalled = new ArrayList<>();
    try {
      sealer = new StretchSealer(config, chain.stretches(), disk, owner);
      journal = new Journal(disk, owner, setup.journalBytes(), journalled::add);
    } catch (RuntimeException e) {
      chain.close();
      throw e;
    }
    pool = new Pool(config.members().size());
    gossip = new CertificateChecker(setup, ledger, pool);
    acks = new AckTable(config.members(), setup.checker(), setup.ackChecker());
    ackMail = new AckMail(config.members().others(self));
    heads = new HeadCertifier(self, config.members(), setup.heads(), config.timing());
    committed = ledger.head();
    heads.committed(committed);
    noteRestore();
    // Consensus is not ready while it holds a finalization whose block it has not committed.
    List<QuorumCertificate> onceReached =
        Stream.concat(
                Stream.of(mark.mark(), chain.highestStored()).filter(Objects::nonNull),
                chain.mender().finalizations().stream()
                    .filter(found -> found.verifies(config.members(), config.signatures())))
            .toList();
    onceReached.forEach(chain::vouch);
    chain.mender().addRemains(journal.remains());
    journalled.addAll(onceReached);
    simplex = new Simplex(config, new Ordering(), chain.lastCommit(), journalled);
    simplex.skipTo(chain.committed(), chain.lastCommit());
    onceCommitted = onceReached.stream().mapToLong(QuorumCertificate::round).max().orElse(0);
    onceVotedForABlock =
        journalled.stream()
            .anyMatch(one -> one instanceof Vote vote && vote.kind() != Vote.Kind.NULLIFY);
    updateJoining();
  }

  /** Takes how long a sync takes here and at the slowest worker. Each is 0 unless it is slow. */
  void setSyncMs(long ms, long workersMs) {
    diskIsSlow = ms > 0;
    simplex.setSyncMs(Math.max(ms, workersMs));
  }

  void submit(Certificate certificate, long time) {
    if (!isRetired()) {
      gossip.receive(self, certificate, time);
    }
  }

  /** Entries other than ballots are rare, and an order needs its origin's certificate. */
  void acked(BatchHeader header, Ack ack, long time) {
    if (far
        && !isRetired()
        && header.items().stream().allMatch(item -> item.kind() == Item.Kind.BALLOT)) {
      BatchAck own = new BatchAck(header.digest(), ack);
      acks.add(self, own, header, time);
      ackMail.add(own, header.origin() == self ? simplex.delayMs() : 0, time);
    }
  }

  /** As {@link Simplex#isFar}, at the last turn. Any thread may ask. */
  boolean isFar() {
    return far;
  }

  void receive(int from, Envelope envelope, long time) {
    if (isRetired()) {
      return;
    }
    envelope.certificates().forEach(certificate -> gossip.receive(from, certificate, time));
    envelope.consensus().forEach(message -> simplex.receive(from, message, time));
    envelope.heads().forEach(vote -> heads.receive(from, vote));
    envelope.acks().forEach(ack -> acks.add(from, ack, null, time));
  }

  /**
   * Acts on all that has come since the last turn. Nothing that this replica signs leaves before
   * the syncs, so a crash at any point loses only what nobody can hold against it.
   *
   * @return when to turn again at the latest
   */
  long turn(long time, Outbox outbox) {
    if (isRetired()) {
      return time + RETIRED_TURN_MS;
    }
    long wakeAt = step(time, outbox);
    sync();
    if (committed.size() < ledger.size()) {
      committed = ledger.head();
    }

    far = simplex.isFar();
    heardPeers = simplex.heardPeers(now);
    peerIsAhead = simplex.hearsOfLaterCommit();
    updateJoining();
    witnessed.dropIfHeld(chain::holds);
    if (lacking != null || !isUnderWay()) {
      // A witness may come up after the board. Once that has forked, it must serve the proof.
      Witnesses.Saved beyond = beyondTheLog();
      if (simplex.votes()) {
        lacking = beyond;
      }
    }

    EnvelopeBuilder mail = new EnvelopeBuilder();
    EnvelopeBuilder repeats = new EnvelopeBuilder();
    unsent.stream()
        .flatMap(effects -> effects.sends().stream())
        .filter(send -> !leavesEarly(send))
        .forEach(send -> (send.repeat() ? repeats : mail).add(send.to(), send.message()));
    unsent.clear();

    dropCommitted();
    long gossipAt = Math.min(gossip.spread(now, mail), gossip.spreadAgain(now, repeats));
    long headsAt = simplex.isReady() ? heads.run(now, mail, repeats) : Timing.NEVER;
    long acksAt = ackMail.run(simplex::proposesSoon, now, mail);
    mail.sendAll(outbox);

    repeats.repeatAll(outbox);
    journal.compactIfLarge(simplex::snapshot);
    chain.compactIfDue(sealer.sealed());
    return Math.min(Math.min(wakeAt, acksAt), Math.min(headsAt, gossipAt));
  }

  /** Where rounds overlap, each turn has both votes and a commit. */
  private void sync() {
    if (unsent.stream().noneMatch(Effects::mustSync)) {
      chain.sync();
    } else if (chain.isSynced()) {
      journal.sync();
    } else {
      disk.together(journal::sync, chain::sync);
    }
  }

  /**
   * Acts on what has come so far, and tells whether the next {@link #turn} must sync. On a slow
   * disk it then pays to receive for a moment first: the next round's proposal is on its way, and
   * one sync can serve both rounds. Until that turn, call neither {@link #view} nor {@link
   * #retire}.
   */
  boolean stepAhead(long time, Outbox outbox) {
    if (!isRetired()) {
      step(time, outbox);
    }
    return unsent.stream().anyMatch(Effects::mustSync) || committed.size() < ledger.size();
  }

  /** Runs consensus and writes, with no sync. Returns when to step again at the latest. */
  private long step(long time, Outbox outbox) {
    now = time;
    long sizeBefore = ledger.size();
    if (chain.advance()) {
      simplex.skipTo(chain.committed(), chain.lastCommit());
      grewFrom(sizeBefore);
      noteRestore();
    }
    gossip.checkIfDue(now);
    Effects effects = simplex.step(now);
    sendEarly(effects, outbox);
    journal.append(effects.journal());
    unsent.add(effects);
    return effects.wakeAt();
  }

  /**
   * A proposal need not wait for the disk: after a crash this replica abstains from its round. Nor
   * need certificates, which are worth mail of their own if the disk is slow.
   */
  private void sendEarly(Effects effects, Outbox outbox) {
    EnvelopeBuilder mail = new EnvelopeBuilder();
    effects.sends().stream()
        .filter(SequencerCore::leavesEarly)
        .forEach(send -> mail.add(send.to(), send.message()));
    if (diskIsSlow) {
      var _ = gossip.spread(now, mail);
    }
    mail.sendAll(outbox);
  }

  private static boolean leavesEarly(Effects.Send send) {
    return send.message() instanceof Block && !send.repeat();
  }

  private Witnesses.@Nullable Saved beyondTheLog() {
    Witnesses.Saved beyond = witnesses.beyond(chain::holds);
    if (beyond != null) {
      witnessed.keep(beyond);
    }
    return beyond;
  }

  private void noteRestore() {
    if (restoredRound < chain.restoredRound()) {
      restoredRound = chain.restoredRound();
      onRestore.accept(restoredRound);
      gossip.forget();
    }
  }

  /** Call it between turns. From its return on, this folder never votes, commits or signs. */
  void retire() {
    retirement.retire();
  }

  /** Any thread may ask. */
  boolean isRetired() {
    return retirement.isRetired();
  }

  /** The head of the durable log. Any thread may ask. */
  TreeHead committed() {
    return committed;
  }

  /** Catching up is not enough, since that may be with a later snapshot. Any thread may ask. */
  boolean isUnderWay() {
    return committed.size() > sizeAtFirstVote;
  }

  /** The round of the latest restore, or 0. Any thread may ask. */
  long restoredRound() {
    return restoredRound;
  }

  /** The witness's head that this folder lacks, or else its own. Any thread may ask. */
  TreeHead witnessed() {
    return witnessed.head().orElse(committed);
  }

  /** The same with its proof, if there is such a head. Any thread may ask. */
  Optional<Witnesses.Saved> witnessedNote() {
    return witnessed.saved();
  }

  View view() {
    return new View(
        simplex.round(),
        ledger.size(),
        heads.certifiedSize(),
        heads.certifiedNote(),
        simplex.hasCommitted(),
        new ReplicaState.Facts(
            isRetired(),
            simplex.isRestoredAlone(),
            isDamaged(),
            joining.isWaiting(simplex.hasCommitted()),
            simplex.isReady(),
            simplex.abstains(),
            lacking,
            authoritiesAwaited),
        simplex.quorumSyncMs());
  }

  /** Reads entries below the size of a {@link #view}. Any thread may call this. */
  List<Feed.Batch> batches(long from, long to) {
    return chain.batches(from, to);
  }

  StretchFile stretches() {
    return chain.stretches();
  }

  StretchSealer sealer() {
    return sealer;
  }

  ChainMender mender() {
    return chain.mender();
  }

  /** Tells whether peers may hold settled history that this replica lacks. Any thread may ask. */
  boolean isBehind(View view) {
    return !view.ready()
        || peerIsAhead
        || view.round() - chain.committed().round() >= ROUNDS_BEHIND;
  }

  /** Tells whether a peer had been heard lately at the last turn. Any thread may ask. */
  boolean hears(int peer) {
    return (heardPeers >> peer & 1) != 0;
  }

  /** Tells whether the disk shows that it has lost history. */
  private boolean isDamaged() {
    return chain.committed().round() < onceCommitted || chain.stretches().hasLost();
  }

  /** Notes on disk how far the chain has come. Any thread may call this. */
  void raiseMark() {
    mark.raise(chain.lastCommit());
  }

  /** Reads one piece of the files again, from any thread, and tells whether there was one. */
  boolean scrub(int piece) {
    if (piece > 0) {
      return chain.stretches().read(piece - 1) != null
          || chain.stretches().digest(piece - 1) != null;
    }
    disk.restoreNames();
    chain.scrub();
    journal.scrub();
    mark.scrub();
    sealer.scrub();
    return true;
  }

  @Override
  public void close() {
    try (chain) {
      journal.close();
    }
  }

  /** What the title of each file names. */
  static String owner(Hash manifestLeaf, int replica) {
    return manifestLeaf.hex() + " " + replica;
  }

  private void updateJoining() {
    boolean whole = !isDamaged() && !chain.awaitsOwnStretches();
    joining.update(
        simplex.hasCommitted() || onceVotedForABlock || !whole,
        ledger.size() == 1 && whole,
        simplex.votes());
  }

  private void grewFrom(long size) {
    if (ledger.size() > size) {
      heads.committed(ledger.head());
      poolIsStale = true;
    }
  }

  private void dropCommitted() {
    if (poolIsStale) {
      pool.retain(ledger::wants);
      poolIsStale = false;
    }
  }

  /** The sequencer as consensus sees it. */
  private final class Ordering implements Application {
    @Override
    public boolean hasWork() {
      dropCommitted();
      return !pool.isEmpty()
          || (acks.hasCertificates() && simplex.leader(simplex.round()) == self)
          || (!simplex.hasCommitted() && permit.isDue() && lacking == null);
    }

    @Override
    public boolean isJoining() {
      // A restored folder has no finalization to show how far it came, only its stretches.
      return joining.isJoining() || chain.awaitsOwnStretches();
    }

    @Override
    public long restoredRound() {
      return restoredRound;
    }

    @Override
    public boolean mayGoOn(boolean vouched) {
      // Read first, since a witness is shown before the wait for it ends.
      authoritiesAwaited = vouched ? 0 : witnesses.authoritiesAwaited(ledger.authoritiesOpened());
      boolean awaited = witnesses.areAwaited() || authoritiesAwaited > 0;
      lacking = beyondTheLog();
      return !awaited && lacking == null;
    }

    @Override
    public byte[] propose(List<Block> uncommitted) {
      dropCommitted();
      if (far) {
        // The next block is a whole delay away, so nothing is left for it that is here now.
        gossip.checkNow(now);
      }
      acks.take(one -> pool.wants(one) && ledger.wants(one.header()), now)
          .forEach(one -> pool.add(one, now));
      Set<Digest> ordered = new HashSet<>();
      for (Block block : uncommitted) {
        payloads.of(block).forEach(certificate -> ordered.add(certificate.digest()));
      }
      return Payload.encode(pool.select(ordered));
    }

    @Override
    public boolean accepts(Block block) {
      if (lacking != null || (block.parent().equals(BlockId.GENESIS) && !permit.isGranted())) {
        return false;
      }
      if (!Payload.isCurrent(block.payload())) {
        return false;
      }
      boolean valid = hasValidCertificates(block);
      if (valid && !payloads.of(block).isEmpty()) {
        sizeAtFirstVote = Math.min(sizeAtFirstVote, ledger.size());
      }
      return valid;
    }

    @Override
    public void foresee(Block block) {
      if (far) {
        var _ = hasValidCertificates(block);
      }
    }

    private boolean hasValidCertificates(Block block) {
      List<Certificate> certificates;
      try {
        certificates = payloads.of(block);
      } catch (IllegalArgumentException e) {
        return false;
      }
      boolean valid = gossip.checkProposed(certificates, now);
      if (far && valid) {
        gossip.expectBlock(now);
      }
      return valid;
    }

    @Override
    public @Nullable Block mended(BlockId absent) {
      return chain.mender().uncommitted(absent);
    }

    @Override
    public void commit(History history) {
      long before = ledger.size();
      chain.append(history);
      // Catching up, it would only decode blocks that nobody waits for any more.
      if (simplex.isReady()) {
        for (Block block : history.blocks()) {
          payloads.of(block).forEach(one -> heads.awaitedBy(one.header().origin()));
        }
      }
      grewFrom(before);
    }

    @Override
    public Iterator<History> committedAfter(long round) {
      return chain.after(round);
    }
  }
}
