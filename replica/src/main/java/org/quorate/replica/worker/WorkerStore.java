package org.quorate.replica.worker;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DiskWatch;
import org.quorate.base.Overloaded;
import org.quorate.base.RepeatedTask;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.boardclient.reading.BundleRoom;
import org.quorate.boardclient.reading.HeadFile;
import org.quorate.consensus.Digest;
import org.quorate.net.Health;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Policy;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;

/**
 * All that a worker keeps on disk, and the threads that keep it whole. An entry first lies in a
 * batch ({@link BatchStore}), is then copied into its bundle ({@link Bundler}), and at last loses
 * the first copy ({@link SegmentRetirer}). A crash at any point leaves at least one of the two.
 */
final class WorkerStore implements Closeable {
  /** An answer to a peer stops growing at this size. */
  private static final int MAX_FETCH_BYTES = 8 << 20;

  private static final Duration STEP = Duration.ofMillis(100);
  private static final Duration UPKEEP = Duration.ofSeconds(1);

  /** What a search for a reader gives each replica, and what a voter waits for her entry. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private record Recent(long position, CompletableFuture<byte[]> entry) {}

  private final Replica replica;
  private final Path folder;
  private final LogIndex log;
  private final BatchStore batches;
  private final DiskWatch disk = new DiskWatch();
  private final BatchWriter writer;
  private final BundleFiles files;
  private final EntryFinder finder;
  private final Bundler bundler;
  private final OpenBundle open;
  private final UndecidedBatches undecided;
  private final BundleCover cover;
  private final SegmentRetirer retirer;

  /** Entries lately proven to voters: a hot credential, or the close entry, is asked for often. */
  private final AtomicReferenceArray<Recent> recent;

  private final ReadPool forVoters;
  private final ReadPool forReaders;
  private final PeerReads forPeers;
  private final List<RepeatedTask> chores = new ArrayList<>();

  /** The head that an earlier run saved, until the log has reached it again. */
  private volatile @Nullable SignedHead onceKnown;

  private final HeadFile heads;
  private final OrderFile order;
  private final SavedLog saved;
  private final CompletableFuture<Void> indexed = new CompletableFuture<>();

  /** {@code worker} counts from 0. */
  WorkerStore(Replica replica, int worker, Path folder, LogIndex log, Admission admission)
      throws IOException {
    this.replica = replica;
    this.folder = folder;
    this.log = log;
    BundleRoom room = BundleRoom.of(replica.manifest());
    recent = new AtomicReferenceArray<>(room.atMost(4) * Tile.WIDTH);
    forVoters = new ReadPool("read-entry", room.atMost(8), 2048);
    forReaders = new ReadPool("read-bundle", room.atMost(8), 256);
    forPeers = new PeerReads(room.atMost(2), replica.peers().count());
    batches = new BatchStore(folder, disk);
    files = new BundleFiles(folder);
    finder =
        new EntryFinder(replica.manifest(), replica.peers(), worker, log, batches, files, disk);
    writer = new BatchWriter(replica, worker, batches, disk);
    bundler = new Bundler(log, files, finder, disk, room, System::nanoTime);
    open = new OpenBundle(log, batches, writer, finder.fetcher());
    undecided = new UndecidedBatches(replica, worker, log, batches, writer, admission);
    cover = new BundleCover(replica, worker, log, batches, files, finder, bundler);
    retirer = new SegmentRetirer(log, batches, cover::coveredBelow);
    Policy policy = replica.manifest().policy();
    heads = new HeadFile(folder, "head", policy);
    try {
      heads.raise(policy.verify(files.readHead()));
    } catch (IllegalArgumentException absentOrDamaged) {
      // The record's copy of the head is only a spare, and the upkeep writes it again.
    }
    onceKnown = savedHead();
    order = new OrderFile(folder, log, heads.highest().map(SignedHead::size).orElse(0L));
    saved =
        new SavedLog(
            replica.manifest(),
            folder,
            order,
            index ->
                new EntryFinder(
                    replica.manifest(), replica.peers(), worker, index, batches, files, disk));
  }

  /** Syncs a head and only then serves it, so that this disk outlives every receipt's head. */
  void certify(SignedHead head) throws IOException {
    if (knowsAllItOnceDid() && log.extendsHead(head.head())) {
      if (order.size() < head.size()) {
        saveOrderIfSlow();
      }
      order.extendTo(head.size());
      DiskWatch.Sync saveHead = () -> heads.raise(head);
      if (disk.syncMs() > 0) {
        disk.together(this::saveOrder, saveHead);
      } else {
        saveHead.run();
      }
    }
    log.certify(head);
  }

  /** On a slow disk each sync takes along all that it can. */
  private void saveOrderIfSlow() throws IOException {
    if (disk.syncMs() > 0) {
      saveOrder();
    }
  }

  /** Syncs the order while its head is still being signed, so that a receipt waits for one sync. */
  void saveOrder() throws IOException {
    if (knowsAllItOnceDid() && order.size() < log.tree().size()) {
      order.extendTo(log.tree().size());
    }
  }

  /** {@code indexCurrent} tells whether the index has caught up with a quorum. */
  void start(BooleanSupplier indexCurrent) {
    replica
        .metrics()
        .gauge(
            "quorate.batches.missing",
            "Bundles and batches still to be fetched",
            () -> bundler.behind() + open.missing());
    Consumer<Throwable> onFatal = replica.onFatal();
    BooleanSupplier current = () -> isReadable() && indexCurrent.getAsBoolean();
    chores.add(new RepeatedTask("bundle", STEP, this::bundle, onFatal));
    repeat(
        "open-bundle",
        STEP,
        this::isReadable,
        () -> open.step(current.getAsBoolean() && undecided.areCopied()));
    repeat("copy-others", STEP, current, undecided::copyFromOthers);
    repeat("copy-siblings", UPKEEP, current, undecided::copyFromSiblings);
    repeat("cover", UPKEEP, current, cover::step);
    repeat("retire", UPKEEP, current, this::upkeep);
    chores.add(new RepeatedTask("check-files", STEP, this::checkFiles, onFatal));
    chores.add(RepeatedTask.scrub("scrub-bundles", bundler::scrub, onFatal));
    chores.add(new RepeatedTask("saved-log", UPKEEP, this::loadSavedLog, onFatal));
    chores.add(
        RepeatedTask.scrub("scrub-order", part -> isReadable() && order.scrub(part), onFatal));
    chores.add(new RepeatedTask("scrub-head", UPKEEP, heads::scrub, onFatal));
    chores.add(RepeatedTask.scrub("scrub-batches", batches::scrub, onFatal));
  }

  private void repeat(String name, Duration pause, BooleanSupplier when, RepeatedTask.Task task) {
    RepeatedTask.Task guarded =
        () -> {
          if (when.getAsBoolean()) {
            task.run();
          }
        };
    chores.add(new RepeatedTask(name, pause, guarded, replica.onFatal()));
  }

  /** Whether earlier runs' batches can be found, and the index covers what those runs saved. */
  private boolean isReadable() {
    return indexed.isDone() && knowsAllItOnceDid();
  }

  private void loadSavedLog() {
    SignedHead head = knowsAllItOnceDid() ? null : onceKnown;
    if (head != null) {
      saved.loadIfStuck(log.tree().size(), head);
    }
  }

  private void checkFiles() {
    batches.checkFiles();
    bundler.checkFiles();
  }

  private void bundle() throws IOException, InterruptedException {
    if (!indexed.isDone()) {
      files.sweep();
      batches.indexEarlierRuns();
      indexed.complete(null);
    }
    if (knowsAllItOnceDid()) {
      bundler.step();
    } else if (hasAnotherHistory()) {
      throw new IOException(
          "the board's log does not extend the one in this data folder. Keep the folder: its"
              + " record/checkpoint shows a fork, or a restore from an older copy.");
    }
  }

  private void upkeep() throws IOException {
    SignedHead head = savedHead();
    if (head != null && !Arrays.equals(files.readHead(), head.note())) {
      try (var _ = disk.begin()) {
        files.writeHead(head);
      }
    }
    batches.rotateIfLarge();
    retirer.step();
    DiskReserve.growTowards(folder, batches.bytes());
  }

  /** False while the log is shorter than the head that an earlier run saved, or lacks it. */
  boolean knowsAllItOnceDid() {
    SignedHead head = onceKnown;
    if (head != null && log.tree().size() >= head.size() && !hasAnotherHistory()) {
      onceKnown = null;
    }
    return onceKnown == null;
  }

  boolean hasLostItsHead() {
    return heads.isDamaged();
  }

  /** The highest certified head of any run, however old. */
  @Nullable SignedHead savedHead() {
    return heads.highest().orElse(null);
  }

  private boolean hasAnotherHistory() {
    SignedHead head = onceKnown;
    return head != null
        && log.tree().size() >= head.size()
        && !log.tree().root(head.size()).equals(head.root());
  }

  /**
   * Call it once the index has caught up with a quorum. It is not ready from a start until all that
   * was missing is stored, nor with a large gap later, nor while any ballot is nowhere to be found.
   */
  Health health() {
    SignedHead head = knowsAllItOnceDid() ? null : onceKnown;
    if (head != null) {
      return Health.damaged(
          "it once held %d entries, and the board shows fewer".formatted(head.size()));
    }
    if (bundler.isDamaged() || open.missing() > 0) {
      return Health.damaged("stored ballots are damaged or missing, and no peer has sent them yet");
    }
    if (!undecided.areCopied()) {
      return ReplicaStatus.AWAITS_UNORDERED;
    }
    return open.wholeFrom().stream().anyMatch(bundler::hasCaughtUp)
        ? Health.READY
        : ReplicaStatus.CHECKS_BALLOTS;
  }

  DiskWatch disk() {
    return disk;
  }

  BatchWriter writer() {
    return writer;
  }

  BatchStore batches() {
    return batches;
  }

  CompletableFuture<byte[]> entry(long position) {
    int slot = (int) (position % recent.length());
    Recent known = recent.get(slot);
    if (known == null || known.position() != position || known.entry().isCompletedExceptionally()) {
      known =
          new Recent(
              position, forVoters.run(() -> find(position, position + 1).entries().getFirst()));
      recent.set(slot, known);
    }
    // The search goes on, and serves her when she asks again.
    return known
        .entry()
        .thenApply(Optional::of)
        .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(entry -> entry.orElseThrow(() -> new Overloaded("the search for her entry")));
  }

  /** Logged entries within one bundle, encoded as a bundle. */
  CompletableFuture<byte[]> bundle(long from, long to) {
    return forReaders.run(() -> find(from, to).encode());
  }

  /** A tile under the saved head, if this worker can show that log yet. */
  Optional<CompletableFuture<byte[]>> savedTile(Tile tile) {
    return tile.isEntries()
        ? savedEntries(tile.start(), tile.end())
        : savedView(tile.end())
            .map(view -> CompletableFuture.completedFuture(view.tree().tile(tile)));
  }

  /** The same for entries within one bundle. */
  Optional<CompletableFuture<byte[]>> savedEntries(long from, long to) {
    return savedView(to).map(view -> forReaders.run(() -> find(view.finder(), from, to).encode()));
  }

  private Optional<SavedLog.View> savedView(long size) {
    SignedHead head = savedHead();
    SavedLog.View view = knowsAllItOnceDid() ? new SavedLog.View(log.tree(), finder) : saved.view();
    return head == null || size > head.size() ? Optional.empty() : Optional.ofNullable(view);
  }

  private BundleAssembly find(long from, long to) {
    return find(finder, from, to);
  }

  private BundleAssembly find(EntryFinder finder, long from, long to) {
    // Read first, since the indexing may end while this looks.
    boolean wasIndexed = indexed.isDone();
    BundleAssembly found = finder.nearby(from, to);
    if (!found.isComplete() && !wasIndexed) {
      // Just after a start they are likelier in an earlier run's batches than anywhere else.
      indexed.copy().completeOnTimeout(null, UPKEEP.toMillis(), TimeUnit.MILLISECONDS).join();
      found = finder.nearby(from, to);
    }
    if (!found.isComplete() && !finder.elsewhere(found, PATIENCE).isComplete()) {
      throw new Overloaded("no holder of these entries answered; the search");
    }
    return found;
  }

  /** Peers are answered from this worker's disk alone, ready or not, and check what they get. */
  void routePeers(Routes routes) {
    routes
        .post(PeerProtocol.FETCH, this::heldBatches)
        .post(PeerProtocol.REMAINS, this::remainsOfBatches)
        .get(PeerProtocol.ENTRIES, this::heldEntries)
        .get(PeerProtocol.BUNDLES, this::heldBundles);
  }

  private CompletableFuture<Response> heldBundles(Request request) {
    long from = PathNumbers.after(PeerProtocol.BUNDLES, request, 1)[0];
    return forPeers.run(
        replica.peers().sender(request),
        () ->
            Response.ok(
                BundleHolders.encode(from, log.tree().size() / Tile.WIDTH, bundler::holds)));
  }

  /** Call it once the index has caught up, or it lists much that the log has long decided. */
  CompletableFuture<Response> listUndecided(Request request) {
    Digest after = Digest.of(request.body());
    return indexed.isDone()
        ? forPeers.run(
            replica.peers().sender(request),
            () ->
                Response.ok(
                    PeerProtocol.encodeDigests(
                        batches.undecided(after, PeerProtocol.MAX_FETCH, log::neededBelow))))
        : Response.busy(STEP, "this worker is reading its batches").now();
  }

  /** Reads the batch whose digest a peer has sent. */
  CompletableFuture<Optional<byte[]>> batch(Request request) {
    Digest digest = Digest.of(request.body());
    return forPeers.run(
        replica.peers().sender(request), () -> Optional.ofNullable(batches.get(digest)));
  }

  private CompletableFuture<Response> heldBatches(Request request) {
    List<Digest> digests = PeerProtocol.decodeDigests(request.body());
    return forPeers.run(
        replica.peers().sender(request),
        () -> {
          List<byte[]> held = new ArrayList<>();
          int bytes = 0;
          for (int i = 0; i < digests.size() && bytes < MAX_FETCH_BYTES; i++) {
            byte[] batch = batches.get(digests.get(i));
            if (batch != null) {
              held.add(batch);
              bytes += batch.length;
            }
          }
          return Response.ok(PeerProtocol.join(held));
        });
  }

  private CompletableFuture<Response> remainsOfBatches(Request request) {
    List<Digest> digests = PeerProtocol.decodeDigests(request.body());
    return forPeers.run(
        replica.peers().sender(request),
        () -> Response.ok(PeerProtocol.join(batches.remains(digests))));
  }

  /** Reads {@code from/to} at the end of a path. */
  static long[] rangeInBundle(String route, Request request) {
    long[] range = PathNumbers.after(route, request, 2);
    if (range[1] <= range[0] || range[0] / Tile.WIDTH != (range[1] - 1) / Tile.WIDTH) {
      throw new IllegalArgumentException("name entries within one bundle");
    }
    return range;
  }

  private CompletableFuture<Response> heldEntries(Request request) {
    long[] range = rangeInBundle(PeerProtocol.ENTRIES, request);
    long first = range[0] % Tile.WIDTH;
    long count = range[1] - range[0];
    return forPeers.run(
        replica.peers().sender(request),
        () -> {
          byte[] file = files.read(range[0] / Tile.WIDTH);
          return Response.ok(
              count == Tile.WIDTH
                  ? file
                  : EntryBundle.encode(
                      EntryBundle.decodeAsFarAsPossible(file).stream()
                          .skip(first)
                          .limit(count)
                          .toList()));
        });
  }

  @Override
  public void close() throws IOException {
    chores.forEach(RepeatedTask::stop);
    writer.close();
    batches.close();
    chores.forEach(RepeatedTask::close);
    List.of(forVoters, forReaders).forEach(ReadPool::close);
    forPeers.close();
    saved.close();
  }
}
