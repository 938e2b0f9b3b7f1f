package org.quorate.boardclient.reading;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Policy;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tree;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a reader to one history. It moves only to a certified head that extends the last one, and
 * compares every other signed head that it meets with that history. A conflict becomes evidence.
 * Thread-safe; calls block.
 */
public final class HeadTracker {
  private static final Logger LOG = LoggerFactory.getLogger(HeadTracker.class);

  /**
   * How often {@link #refresh} also asks the next source in strict rotation, even a resting one.
   */
  private static final Duration PROBE_EVERY = Duration.ofMillis(500);

  /** How long {@link #compareAll()} waits for sources that do not answer. */
  private static final Duration WAIT_FOR_ALL = Duration.ofSeconds(1);

  /** How much longer it waits while more sources are silent than may be faulty. */
  private static final Duration WAIT_FOR_MOST = Duration.ofSeconds(10);

  /** Reports of forks, and as many of lone heads: liars can sign conflicting heads without end. */
  private static final int MAX_REPORTS = 32;

  /** Heads kept for another try. Past this the smallest goes, which leaves the most to explain. */
  private static final int MAX_UNSETTLED = 32;

  /** What a piece of evidence shows. A second piece that shows the same is not reported. */
  private record Finding(boolean fork, boolean oneSize, Set<Integer> both, Set<Integer> lone) {}

  private final PublicRecord record;
  private final Policy policy;
  private final byte[] context;
  private final BundleRoom room;
  private final Consumer<ForkEvidence> onEvidence;
  private final AtomicReference<CertifiedLog> latest = new AtomicReference<>();
  private final AtomicReference<ForkEvidence> fork = new AtomicReference<>();
  private final Map<Integer, SignedHead> lastSignedBy = new ConcurrentHashMap<>();
  private final NavigableSet<SignedHead> unsettled =
      new ConcurrentSkipListSet<>(
          Comparator.comparingLong(SignedHead::size).thenComparing(head -> head.root().hex()));
  private final Set<Finding> reported = new HashSet<>();
  private final AtomicLong nextProbeNanos = new AtomicLong(System.nanoTime());
  private final AtomicInteger probes = new AtomicInteger();

  /** A tracker whose evidence carries the manifest. {@code onEvidence} runs on any thread. */
  public HeadTracker(PublicRecord record, Manifest manifest, Consumer<ForkEvidence> onEvidence) {
    this(record, manifest.policy(), manifest.encode(), BundleRoom.of(manifest), onEvidence);
  }

  HeadTracker(
      PublicRecord record,
      Policy policy,
      byte[] context,
      BundleRoom room,
      Consumer<ForkEvidence> onEvidence) {
    this.record = record;
    this.policy = policy;
    this.context = context;
    this.room = room;
    this.onEvidence = onEvidence;
  }

  /** The largest certified head so far. After a fork it stays on the branch that it met first. */
  public Optional<CertifiedLog> latest() {
    return Optional.ofNullable(latest.get());
  }

  /** The first conflict between two certified heads. Once present, it stays. */
  public Optional<ForkEvidence> fork() {
    return Optional.ofNullable(fork.get());
  }

  /** Takes the head of the next source that has a certified one, and returns the latest. */
  public CertifiedLog refresh() throws IOException {
    probeIfDue();
    record.ask(
        source -> {
          SignedHead head = compareWith(source);
          return head.certified() ? head : policy.verify(head.note()); // Throws, with the cause.
        });
    return latest().orElseThrow();
  }

  /**
   * Takes the head of every source, and returns the latest. It waits a second for them all, and
   * beyond that for two thirds, so that on a slow day one quick and stale liar cannot set the head.
   */
  public CertifiedLog compareAll() throws IOException {
    List<RecordSource> sources = record.sources();
    if (sources.size() == 1) {
      return refresh();
    }
    CountDownLatch all = new CountDownLatch(sources.size());
    long owners = sources.stream().map(RecordSource::owner).distinct().count();
    CountDownLatch most = new CountDownLatch((int) (owners - owners / 3));
    Map<Object, AtomicInteger> open = new HashMap<>();
    for (RecordSource source : sources) {
      open.computeIfAbsent(source.owner(), _ -> new AtomicInteger()).incrementAndGet();
    }
    for (RecordSource source : sources) {
      AtomicInteger left = Objects.requireNonNull(open.get(source.owner()));
      compareInBackground(
          source,
          answered -> {
            all.countDown();
            // An organisation counts once: at its first head, or at its last failure.
            if (answered ? left.getAndSet(0) > 0 : left.decrementAndGet() == 0) {
              most.countDown();
            }
          });
    }
    await(all, WAIT_FOR_ALL);
    await(most, WAIT_FOR_MOST);
    CertifiedLog log = latest.get();
    return log == null ? refresh() : log;
  }

  /**
   * Takes the heads of {@code sources}, which need serve nothing but {@code checkpoint}, and any
   * evidence of a fork that {@code counters} hold.
   */
  public void compareAll(List<RecordSource> sources, List<RecordSource> counters, Duration wait)
      throws IOException {
    CountDownLatch all = new CountDownLatch(sources.size() + counters.size());
    sources.forEach(source -> compareInBackground(source, _ -> all.countDown()));
    for (RecordSource counter : counters) {
      Thread.startVirtualThread(
          () -> {
            takeEvidence(counter);
            all.countDown();
          });
    }
    await(all, wait);
  }

  private void takeEvidence(RecordSource counter) {
    try {
      byte[] file = counter.read("evidence", ForkEvidence.MAX_BYTES);
      report(ForkEvidence.verify(file, policy).withContext(context));
    } catch (IOException | RuntimeException e) {
      LOG.debug("no evidence from {}: {}", counter, e.toString());
    }
  }

  /**
   * The certified heads that sources have shown and that still cannot be compared, for want of
   * tiles, from the smallest. Each may be a fork, or a log that the board has lost.
   */
  public List<SignedHead> unexplained() {
    List<SignedHead> left = new ArrayList<>();
    for (SignedHead head : List.copyOf(unsettled)) {
      try {
        compare(head, null);
        unsettled.remove(head);
      } catch (IOException e) {
        left.add(head);
      }
    }
    return left;
  }

  private static void await(CountDownLatch sources, Duration wait) throws IOException {
    try {
      if (!sources.await(wait.toNanos(), TimeUnit.NANOSECONDS)) {
        LOG.debug("{} sources have not shown a head in time", sources.getCount());
      }
    } catch (InterruptedException e) {
      throw Futures.interrupted();
    }
  }

  /**
   * Takes a head from elsewhere, such as another reader. This election's policy has verified it.
   *
   * @throws IOException if no source has the tiles to compare it by
   */
  public void offer(SignedHead head) throws IOException {
    compare(head, null);
  }

  /** Compares those of these heads that have one size, which takes no tiles. */
  public void compareLevel(List<SignedHead> heads) {
    for (int at = 0; at < heads.size(); at++) {
      SignedHead one = heads.get(at);
      for (SignedHead other : heads.subList(0, at)) {
        if (one.size() == other.size()
            && !one.root().equals(other.root())
            && (one.certified() || other.certified())) {
          report(ForkEvidence.atOneSize(one, other).withContext(context));
        }
      }
    }
  }

  /**
   * Compares a copy's certified head with the smaller of these, by the copy's own tiles. Those
   * prove a fork that this tracker's record has lost, or never had.
   */
  public void compareUnder(SignedHead head, PublicRecord copy, List<SignedHead> heads)
      throws IOException {
    Tree tree = null;
    for (SignedHead other : heads.stream().filter(one -> one.size() < head.size()).toList()) {
      if (tree == null) {
        tree = copy.ask(source -> TiledTree.load(copy, head.head(), source));
      }
      ForkEvidence evidence = conflict(other, null, head, tree);
      if (evidence != null) {
        report(evidence.withContext(context));
      }
    }
  }

  private void probeIfDue() {
    long due = nextProbeNanos.get();
    long now = System.nanoTime();
    if (now - due >= 0 && nextProbeNanos.compareAndSet(due, now + PROBE_EVERY.toNanos())) {
      List<RecordSource> sources = record.sources();
      if (sources.size() > 1) {
        compareInBackground(
            sources.get(Math.floorMod(probes.getAndIncrement(), sources.size())), _ -> {});
      }
    }
  }

  private void compareInBackground(RecordSource source, Consumer<Boolean> done) {
    Thread.startVirtualThread(
        () -> {
          boolean answered = false;
          try {
            compareWith(source);
            answered = true;
          } catch (IOException | RuntimeException e) {
            LOG.debug("no head to compare from {}: {}", source, e.toString());
          } finally {
            done.accept(answered);
          }
        });
  }

  /** Takes the head of one source, which need not be the record's, and returns it. */
  public SignedHead compareWith(RecordSource source) throws IOException {
    SignedHead head;
    try {
      head = policy.open(source.read("checkpoint", SignedHead.MAX_BYTES));
    } catch (IllegalArgumentException e) {
      throw new BadRecordException("checkpoint: " + e.getMessage());
    } catch (NoSuchFileException e) {
      String advice =
          source.servesEntries() ? "" : "; for an election's own folder, add --replicas";
      throw source.lacking(new BadRecordException("there is no checkpoint in " + source + advice));
    }
    // Kept from the start, so that a comparison that hangs is not taken for one that passed.
    if (head.certified() && unsettled.add(head) && unsettled.size() > MAX_UNSETTLED) {
      unsettled.pollFirst();
    }
    compare(head, source);
    unsettled.remove(head);
    return head;
  }

  private void compare(SignedHead head, @Nullable RecordSource from) throws IOException {
    TiledTree tree = null;
    while (true) {
      CertifiedLog known = latest.get();
      boolean larger = known == null || head.size() > known.size();
      if (larger && tree == null) {
        tree = load(head, from);
      }
      if (known != null && conflicts(head, tree, from, known)) {
        return;
      }
      if (!larger
          || !head.certified()
          || (tree != null
              && latest.compareAndSet(known, new CertifiedLog(record, head, tree, room)))) {
        break;
      }
    }
    if (head.certified()) {
      head.signers()
          .forEach(r -> lastSignedBy.merge(r, head, (a, b) -> a.size() > b.size() ? a : b));
    }
  }

  /** Prefers the source that showed the head, since the others may not have reached it yet. */
  private TiledTree load(SignedHead head, @Nullable RecordSource from) throws IOException {
    if (from != null) {
      try {
        return TiledTree.load(record, head.head(), from);
      } catch (IOException e) {
        LOG.debug("{} shows a head without its tiles: {}", from, e.toString());
      }
    }
    return record.ask(source -> TiledTree.load(record, head.head(), source));
  }

  /** Whether the head, whose tree is given if it is the larger, is off the known history. */
  private boolean conflicts(
      SignedHead head, @Nullable Tree tree, @Nullable RecordSource from, CertifiedLog known)
      throws IOException {
    ForkEvidence evidence = conflict(head, tree, known.head(), known.tree());
    if (evidence == null) {
      return false;
    }
    if (evidence.doubleSigners().isEmpty()) {
      evidence = withOwnEarlierHead(head, from, known).orElse(evidence);
    }
    report(evidence.withContext(context));
    return true;
  }

  /** A lone signer may be absent from the latest head, and yet have signed an earlier one. */
  private Optional<ForkEvidence> withOwnEarlierHead(
      SignedHead head, @Nullable RecordSource from, CertifiedLog known) {
    for (int signer : head.signers()) {
      SignedHead own = lastSignedBy.get(signer);
      if (own == null || own.size() > known.size()) {
        continue;
      }
      try {
        Tree tree = own.size() < head.size() ? load(head, from) : null;
        ForkEvidence evidence = conflict(head, tree, own, known.tree());
        if (evidence != null) {
          return Optional.of(evidence);
        }
      } catch (IOException e) {
        LOG.debug("cannot compare two heads of replica {}: {}", signer, e.toString());
      }
    }
    return Optional.empty();
  }

  private static @Nullable ForkEvidence conflict(
      SignedHead theirs, @Nullable Tree theirTree, SignedHead ours, Tree ourTree)
      throws IOException {
    if (theirs.size() == ours.size()) {
      return theirs.root().equals(ours.root()) ? null : ForkEvidence.atOneSize(theirs, ours);
    }
    boolean theirsIsSmaller = theirs.size() < ours.size();
    SignedHead smaller = theirsIsSmaller ? theirs : ours;
    Tree largerTree = theirsIsSmaller ? ourTree : theirTree;
    try {
      return largerTree == null || largerTree.root(smaller.size()).equals(smaller.root())
          ? null
          : ForkEvidence.between(smaller, theirsIsSmaller ? ours : theirs, largerTree);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void report(ForkEvidence evidence) {
    List<Integer> lone = new ArrayList<>();
    for (SignedHead head : List.of(evidence.smaller(), evidence.larger())) {
      if (!head.certified()) {
        lone.addAll(head.signers());
      }
    }
    Finding finding =
        new Finding(
            evidence.isFork(),
            evidence.smaller().size() == evidence.larger().size(),
            evidence.doubleSigners(),
            Set.copyOf(lone));
    synchronized (reported) {
      if (reported.stream().filter(f -> f.fork == finding.fork).count() < MAX_REPORTS
          && !reported.contains(finding)) {
        try {
          onEvidence.accept(evidence);
          reported.add(finding);
        } catch (RuntimeException e) {
          LOG.error("cannot keep evidence of conflicting heads; will try when they recur", e);
        }
      }
    }
    // Last, so that whoever stops at a fork finds its evidence written.
    if (evidence.isFork()) {
      fork.compareAndSet(null, evidence);
    }
  }
}
