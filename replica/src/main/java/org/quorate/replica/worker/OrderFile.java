package org.quorate.replica.worker;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.InPlace;
import org.quorate.base.PendingFile;
import org.quorate.consensus.Digest;
import org.quorate.replica.worker.EntrySources.Source;
import org.quorate.tlog.Hash;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;

/**
 * Each entry's leaf hash and the batch that brought it, up to the saved head. With it a worker can
 * serve its record although every sequencer has lost its disk. The head's root is its checksum.
 * Thread-safe.
 */
final class OrderFile {
  private static final byte[] MAGIC = "quorate/order/1\n".getBytes(US_ASCII);
  private static final int BYTES = Hash.SIZE + Digest.BYTES + 3 * Character.BYTES;

  private final Path file;
  private final LogIndex log;

  /** The log's size as far as the file has it. */
  private volatile long stored;

  /** What lies beyond {@code saved}, the size of the saved head, may never have been synced. */
  OrderFile(Path folder, LogIndex log, long saved) {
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
    change(
        channel -> {
          long from = Math.clamp((channel.size() - MAGIC.length) / BYTES, 0, stored);
          if (from < size) {
            for (long at = from; at < size; at = endOfBundle(at, size)) {
              write(channel, at, encode(at, endOfBundle(at, size)));
            }
            channel.force(false);
            stored = size;
          }
        });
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
    byte[] right = encode(from, to);
    if (!Arrays.equals(right, read(from, to))) {
      synchronized (this) {
        try {
          change(
              channel -> {
                write(channel, from, right);
                channel.force(false);
              });
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return true;
  }

  /** Fills an empty index up to the head, and tells whether it then has that head's root. */
  boolean load(LogIndex into, SignedHead head) {
    for (long at = 1; at < head.size(); at = endOfBundle(at, head.size())) {
      ByteReader in = new ByteReader(read(at, endOfBundle(at, head.size())));
      while (in.remaining() >= BYTES) {
        into.appendLeaf(
            Hash.of(in.bytes32()),
            new Source(Digest.of(in.bytes32()), in.u16(), in.u16(), in.u16()));
      }
    }
    return into.extendsHead(head.head());
  }

  private static long endOfBundle(long position, long size) {
    return Math.min(size, (position / Tile.WIDTH + 1) * Tile.WIDTH);
  }

  private byte[] encode(long from, long to) {
    ByteWriter out = new ByteWriter();
    long position = from;
    for (Source source : log.sources().between(from, to)) {
      out.raw(log.tree().leaf(position++).bytes()).raw(source.digest().bytes());
      out.u16(source.origin()).u16(source.lane()).u16(source.place());
    }
    return out.bytes();
  }

  private void change(InPlace.Change change) throws IOException {
    if (!Files.exists(file)) {
      PendingFile.replace(file, MAGIC);
    }
    InPlace.change(file, change);
  }

  private static void write(FileChannel channel, long position, byte[] bytes) throws IOException {
    if (position == 0) {
      InPlace.write(channel, 0, MAGIC);
    }
    InPlace.write(channel, MAGIC.length + position * BYTES, bytes);
  }

  /** No bytes if these cannot be read. */
  private byte[] read(long from, long to) {
    ByteBuffer bytes = ByteBuffer.allocate((int) (to - from) * BYTES);
    try (FileChannel channel = FileChannel.open(file, READ)) {
      while (bytes.hasRemaining()) {
        if (channel.read(bytes, MAGIC.length + from * BYTES + bytes.position()) < 0) {
          return new byte[0];
        }
      }
      return bytes.array();
    } catch (IOException unreadable) {
      return new byte[0];
    }
  }
}
