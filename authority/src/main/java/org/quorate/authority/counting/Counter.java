package org.quorate.authority.counting;

import java.io.IOException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.closing.DeadlineSigner;
import org.quorate.authority.closing.LaterDeadlines;
import org.quorate.authority.identity.Authority;
import org.quorate.base.DiskWatch;
import org.quorate.base.Futures;
import org.quorate.boardclient.health.AuthorityStatus;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.boardclient.health.CountedDeadline;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.CountRoom;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.LastEntries;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Health;
import org.quorate.net.Metrics;
import org.quorate.net.Network;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.protocol.tally.CountFinder;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Hash;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the certified log on one thread: counts it, checkpoints the sums, lets the {@link Opener}
 * open them, and publishes the result. A crash at any point costs a replay from the last
 * checkpoint.
 */
public final class Counter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Counter.class);

  /** The time between looks at the board. It sets the size of a batch while voting is live. */
  private static final Duration POLL = Duration.ofMillis(500);

  /** The same, between the close and the result. */
  private static final Duration EAGER_POLL = Duration.ofMillis(100);

  /** The most counting that a crash can cost, unless a checkpoint takes over a second. */
  private static final Duration CHECKPOINT_EVERY = Duration.ofSeconds(5);

  private static final Duration SCRUB_EVERY = Duration.ofSeconds(2);
  private static final Duration COMPARE_EVERY = Duration.ofSeconds(10);
  private static final Duration COMPLAIN_EVERY = Duration.ofSeconds(30);

  /** How long a shutdown waits for a last checkpoint before it interrupts the thread. */
  private static final Duration SHUTDOWN_PATIENCE = Duration.ofSeconds(1);

  private static final String FORKED = "the board has forked";
  private static final String LOST_HEAD = "the head that it saved cannot be read";
  private static final String NO_HEAD = "no certified head seen yet";

  private final Authority self;
  private final Clock clock;
  private final HeadTracker heads;
  private final Dispatcher dispatcher;
  private final CountingBacklog arrears;
  private final Recheck recheck;
  private final CounterFiles counterFiles;
  private final HeadComparer headComparer;
  private final Opener opener;
  private final LaterDeadlines later;
  private final CounterWitnesses witnesses;
  private final DeadlineSigner deadline;
  private final LogMemory memory;
  private final LastEntriesKeeper lastEntries;
  private final GoneBackWatch goneBack;
  private final CountFinder finder;
  private final SearchPreparation preparation;
  private final Thread thread = Thread.ofPlatform().daemon().name("counter").unstarted(this::run);
  private final CountDownLatch stopping = new CountDownLatch(1);

  // The counter's thread alone uses these.
  private CountedPrefix ledger;
  private Optional<CounterFiles.Checkpoint> unchecked;

  /** The log at one look at the board, and how much of it is to be counted. */
  private record Look(CertifiedLog log, long limit) {}

  /** A look that was taken during the last round, with which the next begins at once. */
  private @Nullable Look ahead;

  private long lookedAt = System.nanoTime();
  private long limit;
  private long savedSize;
  private long leavesSize;
  private long outcomeSize;
  private boolean caughtUp;

  /** Operators go by its disk while the board is off, so a change of this is saved at once. */
  private @Nullable Instant savedCloseDue;

  /** The size of log that its disk and the board's first head show to exist; 0 before that head. */
  private long knownSize;

  private final Interval checkpoints = new Interval(CHECKPOINT_EVERY);
  private final Interval scrubs = new Interval(SCRUB_EVERY);
  private final Interval checkpointScrubs = new Interval(SCRUB_EVERY);
  private final Interval comparisons = new Interval(COMPARE_EVERY);
  private final Interval comparisonsWithNoBoard = new Interval(COMPARE_EVERY);
  private final Interval complaints = new Interval(COMPLAIN_EVERY);

  /** The heads that earlier runs saved, until the board's log is proven to extend them. */
  private volatile List<SignedHead> unproven;

  private volatile AuthorityStatus status;

  /** The end of the grace in the log that it has counted. Null after the close. */
  private volatile @Nullable Instant closeDue;

  /** Null while the count is short of the log that is known to exist. */
  private volatile @Nullable Outcome outcome;

  private volatile @Nullable String haltedBy;
  private volatile byte @Nullable [] evidence;

  /**
   * Reads the data folder. It refuses a heap that the count could outgrow.
   *
   * @param patience how long it waits for silent {@link CounterWitnesses}
   */
  public Counter(
      Authority self,
      Clock clock,
      Network network,
      HeadTracker heads,
      Dispatcher dispatcher,
      CountingBacklog arrears,
      Recheck recheck,
      CounterFiles counterFiles,
      Duration patience) {
    CountRoom.COUNTER.require(self.definition());
    this.self = self;
    this.clock = clock;
    this.heads = heads;
    this.dispatcher = dispatcher;
    this.arrears = arrears;
    this.recheck = recheck;
    this.counterFiles = counterFiles;
    headComparer = new HeadComparer(self.manifest().policy(), heads);
    later = new LaterDeadlines(self, counterFiles);
    witnesses =
        new CounterWitnesses(self, network, patience, System::nanoTime, headComparer, later);
    deadline = new DeadlineSigner(self, clock, network, later, witnesses);
    opener = new Opener(self, clock, network, witnesses, headComparer, counterFiles);
    finder = new CountFinder(self.parameters());
    preparation = new SearchPreparation(finder, () -> status().closed());
    ledger = CountedPrefix.empty(self);
    unchecked = counterFiles.loadCheckpoint();
    memory = counterFiles.openMemory();
    lastEntries = new LastEntriesKeeper(counterFiles);
    unproven =
        Stream.concat(memory.head().stream(), unchecked.map(CounterFiles.Checkpoint::head).stream())
            .sorted(Comparator.comparingLong(SignedHead::size))
            .toList();
    goneBack =
        new GoneBackWatch(
            new BoardQuery(self.manifest(), network),
            memory,
            this::highestHead,
            headComparer::unsettled,
            witnesses::noteGap);
    evidence = counterFiles.loadEvidence().orElse(null);
    haltedBy = evidence == null ? null : FORKED;
    Optional<CountedPrefix> saved = unchecked.map(CounterFiles.Checkpoint::ledger);
    saved.ifPresent(this::tellLaterDeadlines);
    if (opener.openedSize() > 0) {
      later.logIsClosed();
    }
    outcome = saved.map(prefix -> prefix.outcome(finder)).filter(Counter::isFinal).orElse(null);
    later.load();
    status =
        new AuthorityStatus(self.manifest().idHex(), self.number(), health(), 0, 0, false, false);
  }

  public void addTo(Routes routes, Metrics metrics, Supplier<Health> healthChecks) {
    later.addTo(routes);
    if (clock.instant().isBefore(self.definition().opens())) {
      counterFiles.orHalt(counterFiles.notYet()::votingIsYetToOpen);
    }
    memory.head().ifPresent(counterFiles::noteHead);
    routes.get("/status", _ -> Response.json(status().and(healthChecks.get())).now());
    routes.get("/result", _ -> result().now());
    routes.get("/checkpoint", _ -> headOr(Response.busy(POLL, NO_HEAD)).now());
    routes.get("/" + SavedRecord.CHECKPOINT, _ -> savedHead().now());
    routes.get(LastEntries.PATH, _ -> lastEntries.reply().now());
    routes.get(ClosingState.PATH, _ -> Response.json(closingState()).now());
    routes.post(ClosingState.CONFIRM, opener.consent()::give);
    routes.get("/evidence", _ -> savedEvidence().now());
    metrics.gauge("quorate.tally.entries", "Log entries verified", () -> status.size());
    metrics.gauge("quorate.tally.ballots", "Ballots verified", () -> status.ballots());
    metrics.gauge(
        "quorate.tally.lag",
        "Certified entries not verified yet",
        () -> heads.latest().map(CertifiedLog::size).orElse(0L) - status.size());
    metrics.gauge(
        "quorate.tally.unrechecked",
        "Counted entries that may rest on its own replica's word",
        () -> recheck.owed(status.size()));
    metrics.gauge(
        "quorate.close.overdue.seconds",
        "How long the grace period has been over with no close in the log",
        this::secondsOverdue);
    metrics.gauge(
        "quorate.tally.opened", "1 once the opening is logged", () -> status.opened() ? 1 : 0);
    metrics.gauge(
        "quorate.tally.halted", "1 after a fork or an invalid log", () -> haltedBy != null ? 1 : 0);
  }

  /** By its saved count, until the board has answered. */
  public CountedDeadline countedDeadline() {
    return later.counted();
  }

  private long secondsOverdue() {
    Instant due = closeDue;
    return due == null ? 0 : Math.max(0, Duration.between(due, clock.instant()).toSeconds());
  }

  public void start() {
    thread.start();
    goneBack.start();
    preparation.start();
  }

  /** Its own thread cannot report a disk on which it is stuck. */
  public AuthorityStatus status() {
    return counterFiles.disk().hangs() ? status.and(Health.damaged(DiskWatch.CAUSE)) : status;
  }

  private Health health() {
    String cause = haltedBy;
    if (cause != null) {
      return Health.halted(cause);
    }
    Health own = caughtUp ? Health.READY : Health.starting("it is catching up");
    return goneBack
        .shortfall()
        .or(opener::damage)
        .or(later::damage)
        .or(() -> Optional.of(LOST_HEAD).filter(_ -> memory.isDamaged()))
        .map(Health::damaged)
        .orElse(own);
  }

  private Response result() {
    String cause = haltedBy;
    Outcome known = outcome;
    if (cause != null) {
      return Health.halted(cause).response();
    }
    return known == null
        ? Response.busy(POLL, "this counter is catching up")
        : Response.json(known);
  }

  private static boolean isFinal(@Nullable Outcome outcome) {
    return outcome != null && outcome.state() == Outcome.State.FINAL;
  }

  @Override
  public void close() {
    stopping.countDown();
    goneBack.close();
    preparation.close();
    try {
      if (thread.isAlive() && !thread.join(SHUTDOWN_PATIENCE)) {
        thread.interrupt();
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Optional<SignedHead> highestHead() {
    List<SignedHead> saved = unproven;
    return saved.isEmpty() ? heads.latest().map(CertifiedLog::head) : Optional.of(saved.getLast());
  }

  private Response headOr(Response none) {
    return highestHead().map(head -> Response.ok(head.note())).orElse(none);
  }

  private Response savedHead() {
    return memory.isDamaged()
        ? Response.busy(POLL, LOST_HEAD)
        : headOr(Response.text(404, NO_HEAD));
  }

  private ClosingState closingState() {
    return new ClosingState(
        later.ownDeadline().orElse(null),
        goneBack.shortfall().orElse(null),
        opener.consent().awaited().orElse(null));
  }

  private Response savedEvidence() {
    byte[] file = evidence;
    return file == null ? Response.text(404, "no fork seen") : Response.ok(file);
  }

  private void run() {
    try {
      do {
        try {
          follow();
        } catch (IOException e) {
          publishStatus();
          if (comparisonsWithNoBoard.isDue()) {
            witnesses.askAll();
          }
          if (complaints.isDue() && stopping.getCount() > 0) {
            LOG.warn("cannot follow the board just now, and will keep trying: {}", e.getMessage());
          }
        }
        haltOnFork();
      } while (!stopping.await(pause().toMillis(), TimeUnit.MILLISECONDS));
      saveCheckpoint();
    } catch (InterruptedException | IOException e) {
      LOG.debug("stopped without a last checkpoint: {}", e.toString());
    } catch (RuntimeException e) {
      if (stopping.getCount() > 0) {
        haltedBy = evidence == null ? "its counter has stopped; see its log" : FORKED;
        publishStatus();
        LOG.error("the counter has stopped and will not open: {}", e.getMessage(), traceOf(e));
      }
    }
  }

  private static @Nullable Throwable traceOf(RuntimeException e) {
    return e instanceof Halt ? null : e;
  }

  private Duration pause() {
    Outcome known = outcome;
    Duration poll = known != null && known.state() == Outcome.State.WAITING ? EAGER_POLL : POLL;
    return ahead != null ? Duration.ZERO : poll.minusNanos(System.nanoTime() - lookedAt);
  }

  private void follow() throws IOException, InterruptedException {
    haltOnFork();
    try (var _ = counterFiles.disk().begin()) {
      later.load();
    }
    if (scrubs.isDue()) {
      counterFiles.orHalt(memory::scrub);
    }
    if (checkpointScrubs.isDue()) {
      scrubCheckpoint();
      checkpointScrubs.done();
    }
    CertifiedLog log = countRound();
    counterFiles.noteHead(log.head());
    addUncountedLeaves(log);
    counterFiles.orHalt(() -> memory.raise(log.head()));
    lastEntries.keep(ledger, log);
    caughtUp = true;
    publish();
    if (comparisons.isDue()) {
      witnesses.askAround();
    }
    if (recheck.advance(log, ledger.size())) {
      deadline.advance(ledger, log);
      opener.advance(ledger);
    }
    publishStatus();
    checkpointIfDue();
    if (isFinal(outcome) || !Objects.equals(closeDue, savedCloseDue)) {
      saveCheckpoint();
    }
    headComparer.settle();
    if (memory.takeDamage()) {
      mendLeaves(log, log.size());
    }
  }

  /**
   * Counts the log of one look, and returns it. If that takes long it goes on looking, so that the
   * shards always have work, and so that being behind is not taken for having missed the board.
   */
  private CertifiedLog countRound() throws IOException, InterruptedException {
    Look first = ahead != null ? ahead : look(heads::refresh);
    ahead = null;
    Look latest = first;
    CompletableFuture<CertifiedLog> looking = null;
    while (!dispatcher.count(
        latest.log, ledger.size(), first.limit, latest.limit, EAGER_POLL, this::append)) {
      if (looking != null && looking.isDone()) {
        CompletableFuture<CertifiedLog> done = looking;
        latest = look(() -> Futures.awaitIo(done, POLL));
        looking = null;
      } else if (looking == null && System.nanoTime() - lookedAt >= POLL.toNanos()) {
        // It takes several round trips, in which this thread goes on handing out ranges.
        looking = CompletableFuture.supplyAsync(this::latestLog, Thread::startVirtualThread);
      }
    }
    ahead = latest.limit > first.limit ? latest : null;
    return first.log;
  }

  private CertifiedLog latestLog() {
    try {
      return heads.refresh();
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  private interface Board {
    CertifiedLog latest() throws IOException;
  }

  private Look look(Board board) throws IOException {
    lookedAt = System.nanoTime();
    CertifiedLog log = refresh(board);
    haltOnFork();
    limit = arrears.countTo(Math.max(limit, ledger.size()), log.size());
    return new Look(log, limit);
  }

  /** The board's latest log. It notes each time in which this counter may have missed another. */
  private CertifiedLog refresh(Board board) throws IOException {
    try {
      restore();
      CertifiedLog log = board.latest();
      witnesses.noteBoard();
      if (knownSize == 0) {
        knownSize = Math.max(log.size(), opener.openedSize());
        if (knownSize > 1 || memory.head().isPresent() || memory.isDamaged()) {
          witnesses.noteGap();
        }
      }
      return log;
    } catch (IOException e) {
      if (knownSize > 0) {
        witnesses.noteGap();
      }
      throw e;
    }
  }

  /** Takes up what is on disk, once the board shows that it is of this log. */
  private void restore() throws IOException {
    if (!unproven.isEmpty()) {
      // The board's head goes first: a fork from a saved one then shows without that one's tiles.
      heads.refresh();
      for (SignedHead saved : unproven) {
        heads.offer(saved);
        haltOnFork();
      }
      unproven = List.of();
    }
    if (unchecked.isEmpty()) {
      return;
    }
    CounterFiles.Checkpoint checkpoint = unchecked.get();
    CertifiedLog log = heads.latest().orElseThrow();
    long size = checkpoint.ledger().size();
    if (log.root(size).equals(checkpoint.root())) {
      mendLeaves(log, size);
      ledger = checkpoint.ledger();
      lastEntries.note(ledger.count());
      savedSize = size;
      LOG.info("resuming from the checkpoint at {} entries", size);
    } else {
      LOG.warn("the checkpoint is not of this log; counting from the start");
    }
    unchecked = Optional.empty();
  }

  /** Counting will not pass these entries again, so any hashes that it lacks come from tiles. */
  private void mendLeaves(CertifiedLog log, long size) throws IOException {
    for (long index = 0; index < Tile.count(0, size); index++) {
      long from = index * Tile.WIDTH;
      if (from + Tile.WIDTH > size
          || !memory.holdsTile(
              index, log.hashTile(1, index / Tile.WIDTH).get((int) (index % Tile.WIDTH)))) {
        addTile(log, index);
      }
    }
  }

  /** It remembers the whole log even while it is in arrears, so that it stays a witness. */
  private void addUncountedLeaves(CertifiedLog log) throws IOException {
    leavesSize = Math.max(leavesSize, ledger.size());
    while (leavesSize < log.size()) {
      long index = leavesSize / Tile.WIDTH;
      addTile(log, index);
      leavesSize = Math.min(log.size(), (index + 1) * Tile.WIDTH);
    }
  }

  private void addTile(CertifiedLog log, long index) throws IOException {
    byte[] hashes = Hash.join(log.hashTile(0, index));
    counterFiles.orHalt(() -> memory.addLeaves(index * Tile.WIDTH, hashes));
  }

  private void append(Count.Segment segment) throws IOException {
    counterFiles.orHalt(() -> memory.addLeaves(segment.count().from(), segment.leaves()));
    ledger.append(segment);
    lastEntries.note(segment.count());
    publish();
    checkpointIfDue();
  }

  private void checkpointIfDue() throws IOException {
    if (checkpoints.isDue()) {
      saveCheckpoint();
      checkpoints.done();
    }
  }

  private void scrubCheckpoint() throws IOException {
    if (counterFiles.isCheckpointDamaged()) {
      LOG.warn("{} is damaged, and is written again", counterFiles.checkpointFile());
      savedSize = 0;
      unchecked.ifPresent(counterFiles::saveCheckpoint);
      saveCheckpoint();
    }
  }

  private void saveCheckpoint() throws IOException {
    if (ledger.size() > savedSize) {
      CertifiedLog log = heads.latest().orElseThrow();
      counterFiles.saveCheckpoint(
          new CounterFiles.Checkpoint(ledger, log.root(ledger.size()), log.head()));
      savedSize = ledger.size();
      savedCloseDue = closeDue;
    }
  }

  private void haltOnFork() {
    Optional<ForkEvidence> fork = headComparer.fork().or(goneBack::fork);
    if (fork.isPresent() && evidence == null) {
      byte[] file = fork.get().withContext(self.election().manifestBytes()).encode();
      counterFiles.saveEvidence(file);
      evidence = file;
    }
    if (evidence != null) {
      throw new Halt(FORKED + ". See: quorate evidence check " + counterFiles.evidenceFile());
    }
  }

  private void publish() {
    tellLaterDeadlines(ledger);
    if (ledger.size() >= knownSize && ledger.size() != outcomeSize) {
      outcomeSize = ledger.size();
      // The search can take a minute, in which nobody who has opened may be called awaited.
      outcome = isFinal(outcome) ? outcome : ledger.withoutSearch();
      outcome = ledger.outcome(finder);
    }
    publishStatus();
  }

  private void tellLaterDeadlines(CountedPrefix counted) {
    later.logHas(counted.rule().deadline());
    if (counted.count().closing().isPresent()) {
      later.logIsClosed();
    }
  }

  private void publishStatus() {
    Count count = ledger.count();
    CountedDeadline counted = countedDeadline();
    closeDue = counted.closed() ? null : counted.deadline().plus(self.definition().grace());
    Health health = health();
    if (health.state() == Health.State.DAMAGED && !health.equals(status.health())) {
      LOG.warn("this counter is not well: {}", health.cause());
    }
    status =
        new AuthorityStatus(
            self.manifest().idHex(),
            self.number(),
            health,
            count.to(),
            count.ballots(),
            count.closing().isPresent(),
            opener.logged());
  }
}
