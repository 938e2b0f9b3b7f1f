package org.quorate.replica.worker;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.OffHeapBytes;
import org.quorate.base.Require;
import org.quorate.consensus.Digest;
import org.quorate.replica.sequencer.Feed;
import org.quorate.tlog.Tile;

/**
 * Which batch brought each entry of the log. It lies outside the heap, at 2 bytes an entry and 36 a
 * batch. One thread appends, and any may read.
 */
final class EntrySources {
  /** A committed batch, and an entry's place in it. */
  record Source(Digest digest, int origin, int lane, int place) {
    /** The manifest's, which came in no batch. */
    static final Source NONE = new Source(Digest.ZERO, 0, 0, 0);

    /** Added to the place if the batch follows. Otherwise it is that of the entry before. */
    private static final int NAMES_BATCH = 0x8000;

    static final int MAX_BYTES = Digest.BYTES + 3 * Character.BYTES;

    static Source read(ByteReader in, Source before) {
      int place = in.u16();
      return place < NAMES_BATCH
          ? before.at(place)
          : new Source(Digest.of(in.bytes32()), in.u16(), in.u16(), place - NAMES_BATCH);
    }

    private Source at(int other) {
      return new Source(digest, origin, lane, other);
    }

    private byte[] encode(boolean withBatch) {
      Require.that(place < NAMES_BATCH, "no batch has so many entries");
      ByteWriter out = new ByteWriter(MAX_BYTES);
      return (withBatch
              ? out.u16(NAMES_BATCH + place).raw(digest.bytes()).u16(origin).u16(lane)
              : out.u16(place))
          .bytes();
    }

    private static int lengthAt(byte[] encoded, int at) {
      return encoded[at] < 0 ? MAX_BYTES : Character.BYTES;
    }
  }

  private final OffHeapBytes bytes;

  /** Where each bundle's part begins. Its first entry always names its batch. */
  private final List<Long> starts = new ArrayList<>(List.of(0L));

  private long size;
  private Source last = Source.NONE;

  EntrySources(Arena arena) {
    bytes = new OffHeapBytes(arena);
    append(Source.NONE);
  }

  synchronized void append(Feed.Batch batch) {
    for (Feed.Entry entry : batch.entries()) {
      append(new Source(batch.digest(), batch.origin(), batch.lane(), entry.index()));
    }
  }

  synchronized void append(Source source) {
    bytes.append(source.encode(size % Tile.WIDTH == 0 || !source.equals(last.at(source.place))));
    last = source;
    if (++size % Tile.WIDTH == 0) {
      starts.add(bytes.size());
    }
  }

  Source at(long position) {
    return between(position, position + 1).getFirst();
  }

  /** The sources of logged positions within one bundle. */
  List<Source> between(long from, long to) {
    ByteReader in = new ByteReader(bundleOf(from));
    List<Source> sources = new ArrayList<>();
    Source source = Source.NONE;
    for (long position = from - from % Tile.WIDTH; position < to; position++) {
      source = Source.read(in, source);
      if (position >= from) {
        sources.add(source);
      }
    }
    return sources;
  }

  /** The same, each as {@link Source#read} takes it. */
  List<byte[]> encoded(long from, long to) {
    byte[] bundle = bundleOf(from);
    List<byte[]> each = new ArrayList<>();
    for (int at = offsetIn(bundle, from); each.size() < to - from; at += each.getLast().length) {
      each.add(Arrays.copyOfRange(bundle, at, at + Source.lengthAt(bundle, at)));
    }
    return each;
  }

  /** The length of all that is {@link #encoded} for the entries before a position. */
  synchronized long bytesBefore(long position) {
    return starts.get((int) (position / Tile.WIDTH)) + offsetIn(bundleOf(position), position);
  }

  private static int offsetIn(byte[] bundle, long position) {
    int at = 0;
    for (long skipped = 0; skipped < position % Tile.WIDTH; skipped++) {
      at += Source.lengthAt(bundle, at);
    }
    return at;
  }

  private synchronized byte[] bundleOf(long position) {
    int bundle = (int) (position / Tile.WIDTH);
    long end = bundle + 1 < starts.size() ? starts.get(bundle + 1) : bytes.size();
    return bytes.read(starts.get(bundle), (int) (end - starts.get(bundle)));
  }
}
