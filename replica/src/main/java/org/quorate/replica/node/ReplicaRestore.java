package org.quorate.replica.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quorate.base.DataFolder;
import org.quorate.base.PendingFile;
import org.quorate.client.addresses.Endpoints;
import org.quorate.client.reading.CertifiedLog;
import org.quorate.client.reading.Entries;
import org.quorate.client.reading.HeadTracker;
import org.quorate.client.reading.PublicRecord;
import org.quorate.election.Progress;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.LogRule;
import org.quorate.replica.sequencer.RestoredLog;
import org.quorate.replica.worker.Batch;
import org.quorate.replica.worker.BatchStore;
import org.quorate.replica.worker.BundleFiles;
import org.quorate.replica.worker.HeadSurvey;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;

/**
 * Fills an empty data folder from a copy of the public record, for a board that has lost more disks
 * than its peers can make up for. Every replica must be restored from the same head.
 */
public final class ReplicaRestore {
  private static final String STAGING = "restoring";
  private static final int THREADS = 4;

  private final Manifest manifest;
  private final int self;
  private final int workerCount;
  private final Map<Integer, BundleFiles> bundles = new TreeMap<>();
  private final List<Batch> tail = new ArrayList<>();

  private ReplicaRestore(Manifest manifest, int self) {
    this.manifest = manifest;
    this.self = self;
    this.workerCount = manifest.definition().replica(self).workers().size();
  }

  /**
   * Restores one process's folder, and returns the head that it holds. A run that is cut short
   * leaves nothing that a node would use.
   *
   * @param survey asks the nodes whether they know of more than the copy holds
   */
  public static SignedHead run(
      Manifest manifest,
      int replica,
      ReplicaPart part,
      Path data,
      PublicRecord copy,
      HeadSurvey survey,
      Progress progress)
      throws IOException {
    ReplicaRestore restore = new ReplicaRestore(manifest, replica);
    try (DataFolder folder = DataFolder.open(data)) {
      folder.claim("replica", manifest.idHex(), replica);
      requireEmpty(folder.path());
      HeadTracker tracker = new HeadTracker(copy, manifest, _ -> {});
      CertifiedLog log = tracker.refresh();
      survey.run((node, head) -> requireHeld(log, node, head));
      restore.write(log, part, folder.path(), progress);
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

  /** Going on from an older head would drop receipted ballots, and be a fork for every counter. */
  private static void requireHeld(CertifiedLog log, String node, SignedHead head)
      throws IOException {
    if (head.size() > log.size() || !log.root(head.size()).equals(head.root())) {
      throw new IllegalArgumentException(
          "%s knows a certified log of %d entries, which this copy of %d does not hold. Restoring it would lose ballots that have receipts. Use a newer copy: `quorate mirror --replicas --saved` reads any replica that still runs."
              .formatted(node, head.size(), log.size()));
    }
  }

  private void write(CertifiedLog log, ReplicaPart part, Path data, Progress progress)
      throws IOException {
    Definition.Replica own = manifest.definition().replica(self);
    Path staging = data.resolve(STAGING);
    delete(staging);
    List<String> names = new ArrayList<>();
    for (int index : ReplicaPart.workersOf(part, own)) {
      names.add(ReplicaNode.workerFolder(index));
      bundles.put(index, new BundleFiles(staging.resolve(names.getLast())));
    }
    Path chain = staging.resolve(ReplicaNode.SEQUENCER_FOLDER);
    var limits = LogRule.Limits.of(manifest.definition());
    try (RestoredLog restored =
            new RestoredLog(chain, Merkle.leaf(manifest.encode()), limits, self);
        Progress.Task task = progress.start("Restoring the log's entries", log.size())) {
      log.read(
          0,
          log.size(),
          THREADS,
          this::store,
          batches -> {
            batches.forEach(batch -> restored.add(batch.header()));
            batches.forEach(batch -> task.advance(batch.entries().size()));
          });
      if (!restored.finish().equals(log.head().head())) {
        throw new IllegalArgumentException(
            "the copy's first entry is not this election's manifest");
      }
    }
    for (Map.Entry<Integer, BundleFiles> worker : bundles.entrySet()) {
      worker.getValue().writeHead(log.head());
      try (BatchStore store =
          new BatchStore(staging.resolve(ReplicaNode.workerFolder(worker.getKey())))) {
        store.put(tail);
      }
    }
    if (ReplicaPart.hasSequencerOf(part, own)) {
      names.add(ReplicaNode.SEQUENCER_FOLDER);
    }
    for (String name : names) {
      PendingFile.rename(staging.resolve(name), data.resolve(name));
      PendingFile.syncFolder(data);
    }
    delete(staging);
  }

  /** Writes a full bundle where it belongs, and returns its entries as batches. */
  private List<Batch> store(Entries bundle) {
    List<byte[]> entries =
        bundle.entries().subList(bundle.start() == 0 ? 1 : 0, bundle.entries().size());
    int capacity = Batch.capacity(entries.stream().mapToInt(e -> e.length).max().orElse(1));
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < entries.size(); from += capacity) {
      batches.add(Batch.of(1, 0, entries.subList(from, Math.min(entries.size(), from + capacity))));
    }
    long index = bundle.start() / Tile.WIDTH;
    BundleFiles owner = bundles.get(Endpoints.bundleOwner(self, workerCount, index));
    if (bundle.entries().size() < Tile.WIDTH) {
      tail.addAll(batches);
    } else if (owner != null) {
      try {
        owner.write(index, EntryBundle.encode(bundle.entries()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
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
