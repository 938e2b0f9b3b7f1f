package org.quorate.board;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;
import org.quorate.consensus.Digest;

/**
 * One append-only file of batches, written by one run of a worker and only read by later ones.
 *
 * <p>A record is the magic {@code QBT1}, the batch's length, a CRC-32C of the rest, the digest and
 * the batch. So a scan can step over any damage and pick up at the next whole record.
 */
final class Segment implements Closeable {
  private static final int MAGIC = 0x51425431;
  private static final int CHECKED_FROM = 12;
  private static final int HEADER_BYTES = CHECKED_FROM + 32;
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  /** Where a batch's bytes are. */
  record Place(Segment segment, long offset, int length) {
    byte[] read() throws IOException {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      while (bytes.hasRemaining()) {
        if (segment.file.read(bytes, offset + bytes.position()) < 0) {
          throw new EOFException("a batch file has shrunk");
        }
      }
      return bytes.array();
    }
  }

  private final FileChannel file;
  private long end;

  private Segment(FileChannel file) {
    this.file = file;
  }

  /** Creates the file, and makes its name durable. */
  static Segment create(Path path) throws IOException {
    Segment segment = new Segment(FileChannel.open(path, CREATE_NEW, READ, WRITE));
    try (FileChannel folder = FileChannel.open(path.resolveSibling("."), READ)) {
      folder.force(true);
    }
    return segment;
  }

  static Segment open(Path path) throws IOException {
    return new Segment(FileChannel.open(path, READ));
  }

  /** Returns once the batches are on stable storage. One thread only. */
  List<Place> append(List<Batch> batches) throws IOException {
    List<Place> places = new ArrayList<>();
    for (Batch batch : batches) {
      byte[] body = batch.encode();
      byte[] digest = batch.digest().bytes();
      CRC32C crc = new CRC32C();
      crc.update(digest);
      crc.update(body);
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      header.putInt(MAGIC).putInt(body.length).putInt((int) crc.getValue()).put(digest).flip();
      ByteBuffer[] record = {header, ByteBuffer.wrap(body)};
      while (record[1].hasRemaining()) {
        file.write(record);
      }
      places.add(new Place(this, end + HEADER_BYTES, body.length));
      end += HEADER_BYTES + body.length;
    }
    file.force(false);
    return places;
  }

  /** Reports every whole record, after syncing what a killed run may have left unsynced. */
  void scan(BiConsumer<Digest, Place> found) throws IOException {
    file.force(false);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment all = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
      for (long at = 0; at + HEADER_BYTES <= all.byteSize(); ) {
        if (isRecord(all, at)) {
          int length = all.get(INT, at + 4);
          byte[] digest = all.asSlice(at + CHECKED_FROM, 32).toArray(ValueLayout.JAVA_BYTE);
          found.accept(Digest.of(digest), new Place(this, at + HEADER_BYTES, length));
          at += HEADER_BYTES + length;
        } else {
          at++;
        }
      }
    }
  }

  private static boolean isRecord(MemorySegment all, long at) {
    int length = all.get(INT, at + 4);
    if (all.get(INT, at) != MAGIC
        || length <= 0
        || length > Math.min(Batch.MAX_BYTES, all.byteSize() - at - HEADER_BYTES)) {
      return false;
    }
    CRC32C crc = new CRC32C();
    crc.update(all.asSlice(at + CHECKED_FROM, 32L + length).asByteBuffer());
    return (int) crc.getValue() == all.get(INT, at + 8);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
