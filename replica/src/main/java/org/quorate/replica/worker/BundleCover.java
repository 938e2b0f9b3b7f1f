package org.quorate.replica.worker;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.quorate.tlog.Tile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds how far bundles cover this worker's batches, which may then be deleted. A bundle's owners
 * usually write it within a second. If they are down or behind, nobody waits for them: the bundle
 * counts once a quorum of other replicas hold it, and failing that a sibling writes it as a
 * <em>stand-in</em>, unless it is behind itself. A stand-in's file is deleted once an owner or such
 * a quorum holds the bundle.
 *
 * <p>So an entry never leaves this replica's disks unless f + 1 honest others have it. One thread
 * calls {@link #step}, and any may ask.
 */
final class BundleCover {
  private static final Logger LOG = LoggerFactory.getLogger(BundleCover.class);

  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** A process that has just started is slow to connect, and on a full disk it has one try. */
  private static final Duration PATIENCE_WHEN_FULL = Duration.ofSeconds(15);

  /** The owners of a bundle get this many steps to write it. */
  private static final int STEPS_FOR_OWNERS = 5;

  /** After this many, a worker stands in although it is a sibling's turn. */
  private static final int STEPS_FOR_SIBLINGS = 15;

  private final Replica replica;
  private final int worker;
  private final LogIndex log;
  private final BatchStore batches;
  private final BundleFiles files;
  private final EntryFinder finder;
  private final Bundler bundler;

  /** How many full bundles the log had at each of the last steps, the latest first. */
  private final List<Long> fullAtStep = new ArrayList<>();

  private volatile long covered;

  BundleCover(
      Replica replica,
      int worker,
      LogIndex log,
      BatchStore batches,
      BundleFiles files,
      EntryFinder finder,
      Bundler bundler) {
    this.replica = replica;
    this.worker = worker;
    this.log = log;
    this.batches = batches;
    this.files = files;
    this.finder = finder;
    this.bundler = bundler;
  }

  /** No batch of this worker's is needed for the entries below this position. */
  long coveredBelow() {
    return Math.min(covered * Tile.WIDTH, bundler.settledBelow());
  }

  /** Call it once a second, while the index has caught up with a quorum. */
  void step() throws IOException {
    if (fullAtStep.isEmpty()) {
      standIns(replica, worker, files).forEach(bundler::standIn);
    }
    long full = log.tree().size() / Tile.WIDTH;
    fullAtStep.addFirst(full);
    if (fullAtStep.size() > STEPS_FOR_SIBLINGS + 1) {
      fullAtStep.removeLast();
    }
    if (covered < full) {
      cover(Math.min(full, covered + BundleHolders.SPAN));
    }
    for (long bundle : unneeded(replica, worker, bundler.standIns(), PATIENCE)) {
      bundler.handBack(bundle);
    }
  }

  private void cover(long end) throws IOException {
    BundleHolders holders = new BundleHolders(replica, worker, covered, bundler::holds, PATIENCE);
    for (long bundle = covered; bundle < end; bundle++) {
      if (holders.everyOwnerHolds(bundle)
          || (isOlderThan(STEPS_FOR_OWNERS, bundle) && canDoWithoutOwners(bundle, holders))) {
        covered = covered == bundle ? bundle + 1 : covered;
      }
    }
  }

  private boolean canDoWithoutOwners(long bundle, BundleHolders holders) throws IOException {
    if (holders.thisReplicaHolds(bundle) || !hasBatchesOf(bundle) || holders.aQuorumHolds(bundle)) {
      return true;
    }
    if (!finder.owns(bundle)
        && bundler.keepsUp()
        && (holders.isFirstStandIn(bundle) || isOlderThan(STEPS_FOR_SIBLINGS, bundle))) {
      if (bundler.standIns().isEmpty()) {
        LOG.warn("a worker of this replica is down or behind, so this one stores its bundles");
      }
      bundler.standIn(bundle);
    }
    return false;
  }

  private boolean isOlderThan(int steps, long bundle) {
    return steps < fullAtStep.size() && bundle < fullAtStep.get(steps);
  }

  private boolean hasBatchesOf(long bundle) {
    return log.sources().between(bundle * Tile.WIDTH, (bundle + 1) * Tile.WIDTH).stream()
        .anyMatch(source -> batches.has(source.digest()));
  }

  /** Needs no index and writes nothing, so a worker can do it on a disk that is full. */
  static void handBackAtStart(Replica replica, int worker, BundleFiles files) throws IOException {
    Duration patience =
        files.freeBytes() < 2 * BatchStore.SEGMENT_BYTES ? PATIENCE_WHEN_FULL : PATIENCE;
    for (long bundle : unneeded(replica, worker, standIns(replica, worker, files), patience)) {
      files.delete(bundle);
    }
  }

  private static List<Long> standIns(Replica replica, int worker, BundleFiles files) {
    int self = replica.peers().self();
    if (worker == 0 && replica.peers().keeperCount(self) == 1) {
      return List.of();
    }
    BundleOwners owners = new BundleOwners(replica.manifest().definition());
    return files.list().stream().filter(one -> !owners.in(self, one).contains(worker)).toList();
  }

  /** Takes the stand-ins in order. */
  private static List<Long> unneeded(
      Replica replica, int worker, List<Long> standIns, Duration patience) throws IOException {
    List<Long> unneeded = new ArrayList<>();
    if (!standIns.isEmpty()) {
      BundleHolders holders =
          new BundleHolders(replica, worker, standIns.getFirst(), _ -> false, patience);
      for (long bundle : standIns) {
        if (holders.anOwnerHolds(bundle) || holders.aQuorumHolds(bundle)) {
          unneeded.add(bundle);
        }
      }
    }
    return unneeded;
  }
}
