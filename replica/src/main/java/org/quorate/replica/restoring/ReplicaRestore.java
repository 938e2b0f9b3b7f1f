package org.quorate.replica.restoring;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.DataFolder;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.Entries;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.Tail;
import org.quorate.election.ElectionFolder;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.LogRule;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.replica.sequencer.RestoredLog;
import org.quorate.replica.worker.Batch;
import org.quorate.replica.worker.BatchStore;
import org.quorate.replica.worker.BundleFiles;
import org.quorate.replica.worker.BundleOwners;
import org.quorate.replica.worker.HeadSurvey;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/**
 * Fills an empty data folder from a copy of the public record, for a board that has lost more disks
 * than its peers can make up for. Every replica must be restored from the same head.
 */
public final class ReplicaRestore {
  private static final String STAGING = "restoring";
  private static final int THREADS = 4;

  /**
   * What a replica is restored from. All replicas need the same copy and era.
   *
   * @param election the election's folder
   * @param copy null for a board that has taken no ballot
   * @param era raises the round that the board goes on from, above an earlier restore's
   * @param say is told what the restored log gains and lacks
   */
  public record Order(
      Path election, int replica, @Nullable PublicRecord copy, int era, Consumer<String> say) {
    public Order {
      Require.that(
          era >= 0 && era <= RestoredLog.MAX_ERA, "the era is from 0 to " + RestoredLog.MAX_ERA);
    }
  }

  private final Manifest manifest;
  private final int self;
  private final BundleOwners owners;
  private final Map<Integer, BundleFiles> bundles = new TreeMap<>();
  private final List<Batch> lastBundle = new ArrayList<>();

  private ReplicaRestore(Manifest manifest, int self) {
    this.manifest = manifest;
    this.self = self;
    this.owners = new BundleOwners(manifest.definition());
  }

  /**
   * Restores one process's folder, and returns the head that it holds. A run that is cut short
   * leaves nothing that a node would use.
   *
   * @param survey asks the nodes whether they know of more than the copy holds. Its network must
   *     present this replica's TLS key
   * @param announce is told before the old folder is retired, and may throw to prevent that
   */
  public static TreeHead run(
      Order order,
      ReplicaPart part,
      Path data,
      HeadSurvey survey,
      Progress progress,
      Consumer<String> announce)
      throws IOException {
    Manifest manifest = ElectionFolder.readManifest(order.election());
    int self = order.replica();
    boolean withSequencer = ReplicaPart.hasSequencerOf(part, manifest.definition().replica(self));
    try (DataFolder folder = DataFolder.open(data)) {
      folder.claim("replica", manifest.idHex(), self);
      // The sequencer's folder is moved in last, so no node has run on what is here without it.
      boolean cutShort =
          withSequencer
              && Files.exists(folder.path().resolve(STAGING).resolve(ReplicaNode.SEQUENCER_FOLDER))
              && !Files.exists(folder.path().resolve(ReplicaNode.SEQUENCER_FOLDER));
      if (!cutShort) {
        requireEmpty(folder.path());
      }
      Optional<CertifiedLog> certified = Optional.empty();
      List<byte[]> tail = List.of();
      if (order.copy() != null) {
        certified = Optional.of(new HeadTracker(order.copy(), manifest, _ -> {}).refresh());
        tail = Tail.in(order.copy(), certified.get().size());
      }
      TailRules rules = new TailRules(manifest, order.election(), certified);
      RestorePlan plan = RestorePlan.make(rules, tail, self, order.era(), survey);
      plan.notes().forEach(order.say());
      ExtendedLog log = plan.log();
      long round = RestoredLog.round(log.size(), order.era());
      RestoreNote note = new RestoreNote(order.election(), manifest, self, survey);
      if (withSequencer) {
        note.requireLater(log.size(), order.era());
      }
      // The survey has brought the notices that any node knows.
      AddressBook book = Directory.books(survey.network(), manifest.definition()).get();
      List<Integer> workers =
          ReplicaPart.workersOf(
              part, manifest.definition().replica(self), book.workers(self).size());
      announce.accept(
          "Retiring your old folder, if its sequencer runs. That stays so even if this stops or fails: then run it again.");
      plan.old().retireOwn(plan.standings(), withSequencer);
      if (book.hasNotices()) {
        PendingFile.replace(folder.resolve(Directory.FILE), book.encode());
      }
      List<String> staged =
          new ReplicaRestore(manifest, self)
              .stage(log, order.era(), workers, withSequencer, folder.path(), progress);
      if (withSequencer) {
        note.write(round);
      }
      moveIn(staged, folder.path());
      return log.head();
    }
  }

  private static void requireEmpty(Path data) throws IOException {
    try (DirectoryStream<Path> parts = Files.newDirectoryStream(data, "{sequencer,worker-*}")) {
      if (parts.iterator().hasNext()) {
        throw new IllegalArgumentException(
            data + " holds a replica's data. Move it aside, keep it, and restore to a new folder.");
      }
    }
  }

  /** Returns the names of the folders that it has made, the sequencer's last. */
  private List<String> stage(
      ExtendedLog log,
      int era,
      List<Integer> workers,
      boolean withSequencer,
      Path data,
      Progress progress)
      throws IOException {
    Path staging = data.resolve(STAGING);
    for (int index : workers) {
      delete(data.resolve(ReplicaNode.workerFolder(index)));
    }
    delete(staging);
    List<String> names = new ArrayList<>();
    for (int index : workers) {
      names.add(ReplicaNode.workerFolder(index));
      bundles.put(index, new BundleFiles(staging.resolve(names.getLast())));
    }
    Path chain = staging.resolve(ReplicaNode.SEQUENCER_FOLDER);
    var limits = LogRule.Limits.of(manifest.definition());
    try (RestoredLog restored =
            new RestoredLog(chain, Merkle.leaf(manifest.encode()), limits, self, era);
        Progress.Task task = progress.start("Restoring the log's entries", log.size())) {
      Consumer<List<Batch>> inOrder =
          batches -> {
            batches.forEach(batch -> restored.add(batch.header()));
            batches.forEach(batch -> task.advance(batch.entries().size()));
          };
      // Batches follow the bundles, wherever the certified head lies, so equal logs restore alike.
      long whole = 0;
      List<byte[]> rest = new ArrayList<>();
      if (log.certified().isPresent()) {
        CertifiedLog certified = log.certified().get();
        whole = certified.size() / Tile.WIDTH * Tile.WIDTH;
        certified.read(0, whole, THREADS, one -> store(one.start(), one.entries()), inOrder);
        certified.read(whole, certified.size(), 1, Entries::entries, rest::addAll);
      } else {
        rest.add(manifest.encode());
      }
      rest.addAll(log.tail());
      for (int at = 0; at < rest.size(); at += Tile.WIDTH) {
        inOrder.accept(store(whole + at, rest.subList(at, Math.min(rest.size(), at + Tile.WIDTH))));
      }
      if (!restored.finish().equals(log.head())) {
        throw new IllegalArgumentException(
            "the copy's first entry is not this election's manifest");
      }
    }
    for (Map.Entry<Integer, BundleFiles> worker : bundles.entrySet()) {
      if (log.certified().isPresent()) {
        worker.getValue().writeHead(log.certified().get().head());
      }
      try (BatchStore store =
          new BatchStore(staging.resolve(ReplicaNode.workerFolder(worker.getKey())))) {
        store.put(lastBundle);
      }
    }
    if (withSequencer) {
      names.add(ReplicaNode.SEQUENCER_FOLDER);
    } else {
      delete(chain);
    }
    return names;
  }

  private static void moveIn(List<String> names, Path data) throws IOException {
    Path staging = data.resolve(STAGING);
    for (String name : names) {
      PendingFile.rename(staging.resolve(name), data.resolve(name));
      PendingFile.syncFolder(data);
    }
    delete(staging);
  }

  /** Writes a full bundle where it belongs, and returns its entries as batches. */
  private List<Batch> store(long start, List<byte[]> bundle) {
    List<byte[]> entries = bundle.subList(start == 0 ? 1 : 0, bundle.size());
    int capacity = Batch.capacity(entries.stream().mapToInt(e -> e.length).max().orElse(1));
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < entries.size(); from += capacity) {
      batches.add(Batch.of(1, 0, entries.subList(from, Math.min(entries.size(), from + capacity))));
    }
    long index = start / Tile.WIDTH;
    if (bundle.size() < Tile.WIDTH) {
      lastBundle.addAll(batches);
      return batches;
    }
    try {
      for (int owner : owners.in(self, index)) {
        BundleFiles files = bundles.get(owner);
        if (files != null) {
          files.write(index, EntryBundle.encode(bundle));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return batches;
  }

  private static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }
}
