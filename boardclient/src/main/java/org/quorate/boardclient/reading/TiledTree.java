package org.quorate.boardclient.reading;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.quorate.base.Futures;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Tile;
import org.quorate.tlog.Tree;
import org.quorate.tlog.TreeHead;

/**
 * The tree under one head, read from the record's tiles. The partial tiles at its right edge are
 * checked against the root, every full tile against its hash one level up, and every bundle against
 * the tiles. So nothing comes out that the head does not cover. Thread-safe. The methods of {@link
 * Tree} fail with UncheckedIOException.
 */
final class TiledTree implements Tree {
  /** Full tiles kept for each level. Readers move forward, so a few are enough. */
  private static final int CACHED_PER_LEVEL = 8;

  private record Cached(Tile tile, List<Hash> hashes) {}

  private final PublicRecord record;
  private final Object upperTiles = new Object();
  private final long size;
  private final Map<Integer, List<Hash>> edge;
  private final AtomicReferenceArray<Cached> cache;

  private TiledTree(PublicRecord record, long size, Map<Integer, List<Hash>> edge) {
    this.record = record;
    this.size = size;
    this.edge = edge;
    this.cache = new AtomicReferenceArray<>(Tile.levels(size) * CACHED_PER_LEVEL);
  }

  /** Reads the edge from {@code source}. Other tiles come later, from anywhere in the record. */
  static TiledTree load(PublicRecord record, TreeHead head, RecordSource source)
      throws IOException {
    TiledTree tree = new TiledTree(record, head.size(), readEdge(record, head.size(), source));
    if (!tree.root(head.size()).equals(head.root())) {
      throw new BadRecordException(
          "the partial hash tiles do not give the signed root at size " + head.size());
    }
    return tree;
  }

  /** A node is asked for all levels at once, since a follower pays for them at every head. */
  private static Map<Integer, List<Hash>> readEdge(
      PublicRecord record, long size, RecordSource source) throws IOException {
    Map<Integer, List<Hash>> edge = new HashMap<>();
    Map<Integer, Future<List<Hash>>> asked = new TreeMap<>();
    try {
      for (int level = 0; level < Tile.levels(size); level++) {
        Tile last = Tile.at(level, Tile.count(level, size) - 1, size);
        if (!last.isFull() && source.servesEntries()) {
          asked.put(level, record.threads().submit(() -> readHashes(source, last)));
        } else if (!last.isFull()) {
          edge.put(level, readHashes(source, last));
        }
      }
      for (var level : asked.entrySet()) {
        edge.put(level.getKey(), Futures.awaitTask(level.getValue(), NodeSource.LONGEST));
      }
      return edge;
    } catch (RejectedExecutionException e) {
      throw new InterruptedIOException("the record has been closed");
    } finally {
      asked.values().forEach(read -> read.cancel(true));
    }
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public Hash subtree(int height, long index) {
    int count = 1 << (height % Tile.HEIGHT);
    long first = index * count;
    int at = (int) (first % Tile.WIDTH);
    try {
      return Merkle.root(hashes(height / Tile.HEIGHT, first / Tile.WIDTH).subList(at, at + count));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One hash tile, at its width in this tree. */
  List<Hash> hashes(int level, long index) throws IOException {
    if (level == 0) {
      return cachedOrFetched(level, index);
    }
    // Every bundle under way needs the same upper tile, and one fetch serves them all.
    synchronized (upperTiles) {
      return cachedOrFetched(level, index);
    }
  }

  private List<Hash> cachedOrFetched(int level, long index) throws IOException {
    Tile tile = Tile.at(level, index, size);
    List<Hash> partial = edge.get(level);
    if (!tile.isFull() && partial != null) {
      return partial;
    }
    int slot = level * CACHED_PER_LEVEL + (int) (index % CACHED_PER_LEVEL);
    Cached cached = cache.get(slot);
    if (cached != null && cached.tile.equals(tile)) {
      return cached.hashes;
    }
    Hash expected = rootOf(tile);
    List<Hash> hashes =
        record.ask(
            source -> {
              List<Hash> read = readHashes(source, tile);
              if (!Merkle.root(read).equals(expected)) {
                throw new BadRecordException(
                    tile.start(), tile.path() + " does not match the signed root");
              }
              return read;
            });
    cache.set(slot, new Cached(tile, hashes));
    return hashes;
  }

  /** Entries of one bundle. */
  Entries entries(long from, long to) throws IOException {
    return record.askForEntries(from, to, this::question);
  }

  /**
   * A reader that follows a quiet log wants a few new entries each time, and would otherwise fetch
   * half a bundle for them, again and again. The hashes are fetched now, so that their failure is
   * not blamed on a source of entries.
   */
  private PublicRecord.Question<Entries> question(long from, long to) throws IOException {
    long index = from / Tile.WIDTH;
    Tile tile = Tile.at(Tile.ENTRIES, index, size);
    long end = tile.start() + tile.width();
    boolean servesEntries = record.sources().stream().anyMatch(RecordSource::servesEntries);
    if (from == tile.start() && (to == end || !servesEntries)) {
      Hash _ = rootOf(tile);
      return source -> bundle(index, source);
    }
    int first = (int) (from % Tile.WIDTH);
    List<Hash> leaves = hashes(0, index).subList(first, first + (int) (to - from));
    return source -> {
      Optional<byte[]> bytes = source.readEntries(from, to);
      if (bytes.isEmpty()) {
        return bundle(index, source).slice(from, end);
      }
      List<byte[]> entries = EntryBundle.decode(bytes.get(), leaves.size());
      for (int at = 0; at < entries.size(); at++) {
        if (!Merkle.leaf(entries.get(at)).equals(leaves.get(at))) {
          throw new BadRecordException(from + at, "its bytes do not match the signed root");
        }
      }
      return new Entries(from, entries, leaves);
    };
  }

  /** One bundle from one source. */
  Entries bundle(long index, RecordSource source) throws IOException {
    Tile tile = Tile.at(Tile.ENTRIES, index, size);
    List<byte[]> entries =
        read(source, tile, EntryBundle.MAX_BYTES, EntryBundle::decode).subList(0, tile.width());
    List<Hash> leaves = entries.stream().map(Merkle::leaf).toList();
    if (!Merkle.root(leaves).equals(rootOf(tile))) {
      List<Hash> signed = hashes(0, index);
      int at = 0;
      while (leaves.get(at).equals(signed.get(at))) {
        at++;
      }
      throw new BadRecordException(
          tile.start() + at, "its bytes in " + tile.path() + " do not match the signed root");
    }
    return new Entries(tile.start(), entries, leaves);
  }

  /** What the tile's hashes must come to. */
  private Hash rootOf(Tile tile) throws IOException {
    int level = Math.max(tile.level(), 0);
    return tile.isFull()
        ? hashes(level + 1, tile.index() / Tile.WIDTH).get((int) (tile.index() % Tile.WIDTH))
        : Merkle.root(hashes(level, tile.index()));
  }

  private static List<Hash> readHashes(RecordSource source, Tile tile) throws IOException {
    return read(source, tile, Tile.WIDTH * Hash.SIZE, TiledTree::decodeHashes)
        .subList(0, tile.width());
  }

  private static List<Hash> decodeHashes(byte[] bytes, int width) {
    if (bytes.length != width * Hash.SIZE) {
      throw new IllegalArgumentException(
          "it has " + bytes.length + " bytes for " + width + " hashes");
    }
    return Hash.split(bytes);
  }

  private interface Decoder<T> {
    List<T> decode(byte[] bytes, int width);
  }

  /** Reads a tile, or the full one in its place: a server may drop partial tiles once it has it. */
  private static <T> List<T> read(RecordSource source, Tile tile, int maxBytes, Decoder<T> decoder)
      throws IOException {
    AccessDeniedException denied = null;
    for (Tile candidate : tile.isFull() ? List.of(tile) : List.of(tile, tile.full())) {
      try {
        return decoder.decode(source.read(candidate.path(), maxBytes), candidate.width());
      } catch (IllegalArgumentException e) {
        throw new BadRecordException(tile.start(), candidate.path() + ": " + e.getMessage());
      } catch (NoSuchFileException e) {
        // Try the next, or report it below.
      } catch (AccessDeniedException e) {
        denied = e; // Some static hosts say this of a missing file, so it proves no fault.
      }
    }
    if (denied != null) {
      throw new IOException(denied.getMessage(), denied);
    }
    throw source.lacking(
        new BadRecordException(tile.start(), tile.path() + " is missing from " + source));
  }
}
