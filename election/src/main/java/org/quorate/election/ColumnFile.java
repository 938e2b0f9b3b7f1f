package org.quorate.election;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import org.quorate.base.FolderDisk;
import org.quorate.base.PendingFile;

/** The roll or a standby table as stored: a header, then 32 bytes a member. Nothing is checked. */
final class ColumnFile {
  static final int ENTRY_BYTES = 32;
  private static final int HEADER_BYTES = 32;

  /** Members in one piece of curve work: fills the vector lanes, and stays in the core's cache. */
  static final int WORK_CHUNK = 512;

  enum Kind {
    ROLL("quorate-roll/1\n"),
    TABLE("quorate-table/1\n");

    private final String header;

    Kind(String header) {
      this.header = header;
    }

    static Kind of(int column) {
      return column == 0 ? ROLL : TABLE;
    }

    byte[] header() {
      return Arrays.copyOf(header.getBytes(US_ASCII), HEADER_BYTES);
    }
  }

  /** Computes the concatenated entries of the members from {@code from} up to {@code to}. */
  interface Source {
    byte[] entries(int from, int to);
  }

  private final Path path;
  private volatile MemorySegment entries;

  /** Of the file that is mapped. */
  private volatile Object key;

  private ColumnFile(Path path, MemorySegment entries, Object key) {
    this.key = key;
    this.path = path;
    this.entries = entries;
  }

  /** Maps the file. A memory segment, unlike a byte buffer, has no limit of 2 GiB. */
  static ColumnFile map(Path path, Kind kind, int members) throws IOException {
    Object key = FolderDisk.keyOf(path);
    try (FileChannel channel = FileChannel.open(path)) {
      long expected = offset(members);
      if (channel.size() != expected) {
        throw new IllegalArgumentException(
            "%s has %d bytes, but %d members need %d. Copy it again."
                .formatted(path, channel.size(), members, expected));
      }
      MemorySegment all = channel.map(FileChannel.MapMode.READ_ONLY, 0, expected, Arena.ofAuto());
      if (!Arrays.equals(all.asSlice(0, HEADER_BYTES).toArray(JAVA_BYTE), kind.header())) {
        throw new IllegalArgumentException(
            "%s does not start with the header %s. Copy it again."
                .formatted(path, kind.header.strip()));
      }
      return new ColumnFile(path, all.asSlice(HEADER_BYTES), key);
    }
  }

  /** Writes the file on all cores, holding one chunk a core in memory. */
  static void write(Path path, Kind kind, int members, Source source, Progress.Task task)
      throws IOException {
    try (PendingFile file = PendingFile.open(path)) {
      file.write(0, kind.header());
      Parallel.forEachChunk(
          members,
          WORK_CHUNK,
          (from, to) -> {
            file.write(offset(from), source.entries(from, to));
            task.advance(to - from);
          });
      file.commit();
    }
  }

  /** Writes in place, which the mapping sees. */
  void overwrite(long offset, byte[] bytes) throws IOException {
    try (RandomAccessFile out = new RandomAccessFile(path.toFile(), "rws")) {
      out.seek(offset);
      out.write(bytes);
    }
  }

  void repairHeader(Kind kind) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      if (!Arrays.equals(in.readNBytes(HEADER_BYTES), kind.header())) {
        overwrite(0, kind.header());
      }
    }
  }

  /** Whether its name is gone, or leads to another file than the one that is mapped. */
  boolean isAstray() {
    return !key.equals(FolderDisk.keyOf(path));
  }

  /** Reads from now on what another mapping of its name does. */
  void follow(ColumnFile other) {
    entries = other.entries;
    key = other.key;
  }

  void load() {
    entries.load();
  }

  Path path() {
    return path;
  }

  int size() {
    return (int) (entries.byteSize() / ENTRY_BYTES);
  }

  byte[] entry(int member) {
    return entries(member, member + 1);
  }

  byte[] entries(int from, int to) {
    Objects.checkFromToIndex(from, to, size());
    byte[] bytes = new byte[(to - from) * ENTRY_BYTES];
    MemorySegment.copy(entries, JAVA_BYTE, (long) from * ENTRY_BYTES, bytes, 0, bytes.length);
    return bytes;
  }

  static long offset(int member) {
    return HEADER_BYTES + (long) member * ENTRY_BYTES;
  }
}
