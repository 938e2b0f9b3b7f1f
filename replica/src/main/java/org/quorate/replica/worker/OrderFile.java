package org.quorate.replica.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.InPlace;
import org.quorate.base.Malformed;
import org.quorate.base.PendingFile;
import org.quorate.consensus.Digest;
import org.quorate.replica.worker.EntrySources.Source;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Tile;
import org.quorate.tlog.TreeHead;

/**
 * Each entry's leaf hash and the batch that brought it, up to the saved head. With it a worker can
 * serve its record although every sequencer has lost its disk. The head's root is its checksum.
 * Thread-safe.
 */
final class OrderFile {
  private static final byte[] MAGIC = "quorate/order/2\n".getBytes(US_ASCII);

  /** Release 0.5.0's file, which names the batch at every entry. */
  private static final byte[] FIRST_MAGIC = "quorate/order/1\n".getBytes(US_ASCII);

  private static final int MAX_BUNDLE_BYTES = Tile.WIDTH * (Hash.SIZE + Source.MAX_BYTES);

  private final Path file;
  private final LogIndex log;

  /** The log's size as far as the file has it. */
  private volatile long stored;

  private boolean adopted;

  /** What lies beyond {@code saved}, the size of the saved head, may never have been synced. */
  OrderFile(Path folder, LogIndex log, long saved) throws IOException {
    PendingFile.sweep(folder);
    this.file = folder.resolve("order");
    this.log = log;
    stored = saved;
  }

  /** How many entries are on stable storage, unless the file has been damaged since. */
  long size() {
    return stored;
  }

  /** Returns once the first entries of the index, up to that size, are on stable storage. */
  synchronized void extendTo(long size) throws IOException {
    adopt();
    change(
        channel -> {
          long from = channel.size() < offset(stored) ? 0 : stored;
          long to = Math.max(size, stored);
          if (from < to) {
            for (long at = from; at < to; at = endOfBundle(at, to)) {
              write(channel, at, encode(at, endOfBundle(at, to)));
            }
            channel.force(false);
            stored = to;
          }
        });
  }

  /**
   * Once in each run, it makes sure that the file is laid out as this index would be. Any other is
   * replaced in one step, so that a crash leaves the old file or the new.
   */
  private synchronized void adopt() throws IOException {
    if (adopted) {
      return;
    }
    long lastBundle = Math.max(0, stored - 1) / Tile.WIDTH * Tile.WIDTH;
    if (!Arrays.equals(MAGIC, read(0, MAGIC.length)) || !holds(lastBundle, stored)) {
      try (PendingFile whole = PendingFile.open(file)) {
        whole.write(0, MAGIC);
        for (long at = 0; at < stored; at = endOfBundle(at, stored)) {
          whole.write(offset(at), encode(at, endOfBundle(at, stored)));
        }
        whole.commit();
      }
    }
    adopted = true;
  }

  private boolean holds(long from, long to) {
    byte[] right = encode(from, to);
    return Arrays.equals(right, read(offset(from), right.length))
        && (from > 0 || Arrays.equals(MAGIC, read(0, MAGIC.length)));
  }

  /**
   * Compares one bundle's part with the index, and mends it. Tells whether there is such a part.
   */
  boolean scrub(long bundle) {
    long from = bundle * Tile.WIDTH;
    long to = endOfBundle(from, Math.min(stored, log.tree().size()));
    if (from >= to) {
      return false;
    }
    try {
      if (!holds(from, to)) {
        mend(from, to);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return true;
  }

  private synchronized void mend(long from, long to) throws IOException {
    adopt();
    change(
        channel -> {
          write(channel, from, encode(from, to));
          channel.force(false);
        });
  }

  /** Fills an empty index up to the head, and tells whether it then has that head's root. */
  boolean load(LogIndex into, TreeHead head) {
    boolean isFirstFormat = Arrays.equals(FIRST_MAGIC, read(0, MAGIC.length));
    long offset = MAGIC.length;
    Source source = Source.NONE;
    try {
      for (long position = 0; position < head.size(); ) {
        byte[] bytes = read(offset, MAX_BUNDLE_BYTES);
        ByteReader in = new ByteReader(bytes);
        for (long end = endOfBundle(position, head.size()); position < end; position++) {
          Hash leaf = Hash.of(in.bytes32());
          source =
              isFirstFormat
                  ? new Source(Digest.of(in.bytes32()), in.u16(), in.u16(), in.u16())
                  : Source.read(in, source);
          if (position > 0) {
            into.appendLeaf(leaf, source);
          }
        }
        offset += bytes.length - in.remaining();
      }
    } catch (Malformed cutShortOrDamaged) {
      return false;
    }
    return into.extendsHead(head);
  }

  private static long endOfBundle(long position, long size) {
    return Math.min(size, (position / Tile.WIDTH + 1) * Tile.WIDTH);
  }

  private byte[] encode(long from, long to) {
    ByteWriter out = new ByteWriter();
    long position = from;
    for (byte[] source : log.sources().encoded(from, to)) {
      out.raw(log.tree().leaf(position++).bytes()).raw(source);
    }
    return out.bytes();
  }

  private void change(InPlace.Change change) throws IOException {
    if (!Files.exists(file)) {
      PendingFile.replace(file, MAGIC);
    }
    InPlace.change(file, change);
  }

  private void write(FileChannel channel, long position, byte[] bytes) throws IOException {
    if (position == 0) {
      InPlace.write(channel, 0, MAGIC);
    }
    InPlace.write(channel, offset(position), bytes);
  }

  private long offset(long position) {
    return MAGIC.length + position * Hash.SIZE + log.sources().bytesBefore(position);
  }

  /** Fewer bytes at the file's end, and none if they cannot be read. */
  private byte[] read(long offset, int length) {
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return Channels.newInputStream(channel.position(offset)).readNBytes(length);
    } catch (IOException unreadable) {
      return new byte[0];
    }
  }
}
