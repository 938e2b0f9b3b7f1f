package org.quorate.replica.worker;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.quorate.base.CopyMerger;
import org.quorate.consensus.Digest;
import org.quorate.replica.worker.EntrySources.Source;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Tile;

/**
 * Entries of one bundle on their way together, from anywhere. An entry is taken only if it has the
 * log's leaf hash, so copies that are each damaged somewhere add up to a whole one.
 */
final class BundleAssembly {
  private final LogIndex log;
  private final long from;
  private final byte[] @Nullable [] entries;
  private List<Source> sources = List.of();
  private int missing;

  /** The file that every entry came from, if there is one and it holds nothing else. */
  private byte @Nullable [] intact;

  BundleAssembly(LogIndex log, long from, long to) {
    this.log = log;
    this.from = from;
    missing = (int) (to - from);
    entries = new byte[missing][];
  }

  /** One that has the same entries so far, for another thread. */
  BundleAssembly copy() {
    BundleAssembly copy = new BundleAssembly(log, from, to());
    System.arraycopy(entries, 0, copy.entries, 0, entries.length);
    copy.missing = missing;
    return copy;
  }

  long from() {
    return from;
  }

  long to() {
    return from + entries.length;
  }

  long bundle() {
    return from / Tile.WIDTH;
  }

  boolean isComplete() {
    return missing == 0;
  }

  boolean lacksMost() {
    return 2 * missing > entries.length;
  }

  void offer(long position, byte[] entry) {
    int at = (int) (position - from);
    if (at >= 0
        && at < entries.length
        && entries[at] == null
        && Merkle.leaf(entry).equals(log.tree().leaf(position))) {
      entries[at] = entry;
      missing--;
    }
  }

  /** Takes what is right in bytes laid out as a bundle, whose first entry has this position. */
  void offerBundle(long first, byte[] bytes) {
    List<byte[]> held = EntryBundle.decodeAsFarAsPossible(bytes);
    boolean fresh = missing == entries.length && first == from && held.size() == missing;
    for (int i = 0; i < held.size(); i++) {
      offer(first + i, held.get(i));
    }
    if (fresh && isComplete() && EntryBundle.encodedBytes(held) == bytes.length) {
      intact = bytes;
    }
  }

  /**
   * Takes what can be mended from copies of the whole bundle. Damage to a length hides the rest of
   * its own copy, but each right entry shows where the next begins in all of them.
   */
  void offerDamagedBundles(List<byte[]> files) {
    int offset = 0;
    for (long position = bundle() * Tile.WIDTH; position < to(); position++) {
      int start = offset;
      List<ByteBuffer> copies =
          files.stream()
              .filter(file -> file.length > start)
              .map(file -> ByteBuffer.wrap(file).position(start).slice())
              .toList();
      byte[] entry = position < from ? null : entries[(int) (position - from)];
      if (entry == null) {
        entry = mend(copies, log.tree().leaf(position)).orElse(null);
      }
      if (entry == null) {
        return;
      }
      offer(position, entry);
      offset += Short.BYTES + entry.length;
    }
  }

  private static Optional<byte[]> mend(List<ByteBuffer> copies, Hash leaf) {
    UnaryOperator<byte[]> entryIn =
        framed -> Arrays.copyOfRange(framed, Short.BYTES, framed.length);
    return CopyMerger.ofFramed(
            copies,
            frame -> Short.BYTES + frame.getChar(0),
            framed -> Merkle.leaf(entryIn.apply(framed)).equals(leaf))
        .map(entryIn);
  }

  /** Takes everything from a full bundle that is known to be right. */
  void takeFrom(byte[] bundle) {
    int first = (int) (from % Tile.WIDTH);
    EntryBundle.decode(bundle, Tile.WIDTH).subList(first, first + entries.length).toArray(entries);
    missing = 0;
    intact = entries.length == Tile.WIDTH ? bundle : null;
  }

  /** Tells whether these very bytes were the whole answer. */
  boolean cameWholeFrom(byte[] bytes) {
    return Arrays.equals(intact, bytes);
  }

  /** One source for each batch that holds a missing entry. */
  Collection<Source> missingBatches() {
    if (sources.isEmpty()) {
      sources = log.sources().between(from, to());
    }
    Map<Digest, Source> batches = new LinkedHashMap<>();
    for (int at = 0; at < entries.length; at++) {
      if (entries[at] == null) {
        batches.putIfAbsent(sources.get(at).digest(), sources.get(at));
      }
    }
    return batches.values();
  }

  /** Takes the entries of some of the {@link #missingBatches}. */
  void offerBatches(Map<Digest, List<byte[]>> batches) {
    for (int at = 0; at < sources.size(); at++) {
      List<byte[]> batch = batches.get(sources.get(at).digest());
      if (batch != null && sources.get(at).place() < batch.size()) {
        offer(from + at, batch.get(sources.get(at).place()));
      }
    }
  }

  /** Once it is complete. */
  List<byte[]> entries() {
    return Arrays.stream(entries).map(Objects::requireNonNull).toList();
  }

  byte[] encode() {
    return intact != null ? intact : EntryBundle.encode(entries());
  }
}
