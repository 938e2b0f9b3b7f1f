package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.consensus.Block;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * The entries that the ledger has kept, by position and grouped by batch: whole {@link Stretch}es
 * on disk, and the open one in memory. One thread writes; any may call {@link #batches}.
 */
final class KeptEntries {
  static final String AFTER_A_RESTORE =
      "If the board was restored, keep this data folder and start with a new one.";

  private final StretchFile file;
  private final Stretch.Length length;

  /** The log's size after each whole stretch. */
  private final List<Long> ends = new ArrayList<>();

  private final List<Feed.Batch> open = new ArrayList<>();
  private long size = 1;
  private int openBlocks;
  private int openBytes;

  /** The last whole stretch, which workers that keep up may still ask for. */
  private @Nullable Stretch latest;

  KeptEntries(StretchFile file, Stretch.Length length) {
    this.length = length;
    this.file = file;
  }

  synchronized int wholeStretches() {
    return ends.size();
  }

  /** Adds what one block gave to the log, and returns the stretch that this completes, if any. */
  synchronized @Nullable Stretch addBlock(
      Block block, List<Feed.Batch> batches, Supplier<Frontier> tree) {
    open.addAll(batches);
    size += count(batches);
    openBytes += Payload.isCurrent(block.payload()) ? block.payload().length : 0;
    if (++openBlocks < length.blocks()
        && openBytes < Stretch.PAYLOAD_BYTES
        && size - openStart() < length.entries()) {
      return null;
    }
    Stretch whole = new Stretch(ends.size(), block.id(), tree.get(), List.copyOf(open));
    endWith(whole);
    return whole;
  }

  /**
   * Takes the next stretch in place of the open one, and returns the entries that are new.
   *
   * @throws IllegalStateException if it contradicts the entries here
   */
  synchronized List<Item> adopt(Stretch next) {
    List<Item> known = items(open);
    List<Item> items = items(next.batches());
    if (next.start() != openStart()
        || items.size() < known.size()
        || !items.subList(0, known.size()).equals(known)) {
      throw new IllegalStateException(
          "the other replicas hold another history from entry %d on. %s"
              .formatted(openStart(), AFTER_A_RESTORE));
    }
    endWith(next);
    return items.subList(known.size(), items.size());
  }

  private void endWith(Stretch whole) {
    latest = whole;
    size = whole.end();
    ends.add(size);
    open.clear();
    openBlocks = 0;
    openBytes = 0;
  }

  private long openStart() {
    return ends.isEmpty() ? 1 : ends.getLast();
  }

  /** The head that the log had at a size up to its own, or null if a stretch is damaged. */
  @Nullable TreeHead headAt(long at, Hash manifestLeaf) {
    int whole;
    Stretch last;
    synchronized (this) {
      whole = (int) ends.stream().filter(end -> end <= at).count();
      last = whole == ends.size() ? latest : null;
    }
    Frontier tree = new Frontier();
    tree.append(manifestLeaf);
    if (whole > 0) {
      byte[] before = last != null ? last.encode() : file.read(whole - 1);
      if (before == null) {
        return null;
      }
      tree = Stretch.decode(before).tree();
    }
    for (Item item : items(batches(tree.size(), at))) {
      tree.append(Hash.of(item.leafHash()));
    }
    return tree.size() == at ? tree.head() : null;
  }

  /** Returns the entries from one position up to another, or up to a damaged stretch. */
  List<Feed.Batch> batches(long from, long to) {
    List<Feed.Batch> found = new ArrayList<>();
    for (long reached = from; reached < to; ) {
      int number;
      Stretch stretch;
      synchronized (this) {
        if (reached >= openStart()) {
          slice(open, size, reached, to, found);
          break;
        }
        int at = Collections.binarySearch(ends, reached);
        for (number = at < 0 ? -at - 1 : at; ends.get(number) <= reached; ) {
          number++;
        }
        stretch = number == ends.size() - 1 ? latest : null;
      }
      if (stretch == null) {
        byte[] bytes = file.read(number);
        if (bytes == null) {
          break;
        }
        stretch = Stretch.decode(bytes);
      }
      slice(stretch.batches(), stretch.end(), reached, to, found);
      reached = stretch.end();
    }
    return found;
  }

  /** Walks back from the end, since most readers want only the last few batches. */
  static void slice(
      List<Feed.Batch> batches, long end, long from, long to, List<Feed.Batch> found) {
    int index = batches.size();
    long start = end;
    while (start > from) {
      start -= batches.get(--index).entries().size();
    }
    for (; index < batches.size() && start < to; index++) {
      Feed.Batch batch = batches.get(index);
      int count = batch.entries().size();
      found.add(batch.slice((int) Math.max(0, from - start), (int) Math.min(count, to - start)));
      start += count;
    }
  }

  private static long count(List<Feed.Batch> batches) {
    return batches.stream().mapToLong(batch -> batch.entries().size()).sum();
  }

  private static List<Item> items(List<Feed.Batch> batches) {
    return batches.stream().flatMap(b -> b.entries().stream()).map(Feed.Entry::item).toList();
  }
}
