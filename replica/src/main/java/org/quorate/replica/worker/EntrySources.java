package org.quorate.replica.worker;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.quorate.base.Checksum;
import org.quorate.consensus.Digest;
import org.quorate.replica.sequencer.Feed;
import org.quorate.tlog.Tile;

/**
 * Which batch brought each entry of the log. It lies in a scratch file, so the heap does not grow
 * with the log. One thread appends, and any may read.
 */
final class EntrySources implements Closeable {
  /** A committed batch, and an entry's place in it. */
  record Source(Digest digest, int origin, int lane, int place) {}

  private static final int BYTES = Digest.BYTES + 3 * Character.BYTES;

  private final FileChannel file;

  /** The positions after those in the file, which go to the file a bundle at a time. */
  private final ByteBuffer latest = ByteBuffer.allocate(Tile.WIDTH * BYTES);

  /** Of each bundle's part of the file. */
  private final List<Integer> checksums = new ArrayList<>();

  private volatile boolean damaged;

  EntrySources(Path folder) throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile(folder, "sources", ".scratch"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    latest.position(BYTES); // The manifest came in no batch.
  }

  synchronized void append(Feed.Batch batch) {
    for (Feed.Entry entry : batch.entries()) {
      append(new Source(batch.digest(), batch.origin(), batch.lane(), entry.index()));
    }
  }

  synchronized void append(Source source) {
    latest.put(source.digest().bytes()).putChar((char) source.origin());
    latest.putChar((char) source.lane()).putChar((char) source.place());
    if (!latest.hasRemaining()) {
      flush();
    }
  }

  private void flush() {
    try {
      for (latest.flip(); latest.hasRemaining(); ) {
        file.write(latest, (long) checksums.size() * latest.capacity() + latest.position());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    checksums.add(Checksum.of(latest.array()));
    latest.clear();
  }

  Source at(long position) {
    return between(position, position + 1).getFirst();
  }

  /** The sources of logged positions within one bundle. */
  List<Source> between(long from, long to) {
    ByteBuffer bytes =
        ByteBuffer.wrap(
            read((int) (from / Tile.WIDTH)),
            (int) (from % Tile.WIDTH) * BYTES,
            (int) (to - from) * BYTES);
    List<Source> sources = new ArrayList<>();
    byte[] digest = new byte[Digest.BYTES];
    while (bytes.hasRemaining()) {
      bytes.get(digest);
      sources.add(new Source(Digest.of(digest), bytes.getChar(), bytes.getChar(), bytes.getChar()));
    }
    return sources;
  }

  private byte[] read(int bundle) {
    int checksum;
    synchronized (this) {
      if (bundle == checksums.size()) {
        return latest.array().clone();
      }
      checksum = checksums.get(bundle);
    }
    ByteBuffer bytes = ByteBuffer.allocate(latest.capacity());
    try {
      while (bytes.hasRemaining()) {
        if (file.read(bytes, (long) bundle * bytes.capacity() + bytes.position()) < 0) {
          throw new EOFException("the scratch file has shrunk");
        }
      }
      if (Checksum.of(bytes.array()) == checksum) {
        return bytes.array();
      }
    } catch (IOException unreadable) {
      // It is as lost as one that is wrong.
    }
    damaged = true;
    throw damage();
  }

  /** Throws if any read has met damage. */
  void requireWhole() {
    if (damaged) {
      throw damage();
    }
  }

  private static UncheckedIOException damage() {
    return new UncheckedIOException(
        new IOException(
            "the scratch file of batches' digests is damaged. A new start builds it again."));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
