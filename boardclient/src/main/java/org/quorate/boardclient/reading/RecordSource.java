package org.quorate.boardclient.reading;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * One untrusted place that serves the public record's files. Calls block, end within a bounded time
 * of silence, and may come from many threads. {@code toString} names the place.
 */
public interface RecordSource {
  /** The files in a local folder. */
  static RecordSource folder(Path folder) {
    return new FolderSource(folder);
  }

  /**
   * The file from {@code offset} to its end.
   *
   * @param path relative to the record's root, such as {@code tile/0/000}
   * @throws java.nio.file.NoSuchFileException if the source has no such file
   */
  InputStream open(String path, long offset) throws IOException;

  /**
   * What it means that this source lacks a file. A host's word is no proof: one stale server, or an
   * upload under way, says the same. Only in a local folder is it that fault of the record.
   */
  default IOException lacking(BadRecordException fault) {
    return new IOException(fault.problem());
  }

  /** The whole file, which is refused if it is longer than {@code maxBytes}. */
  default byte[] read(String path, int maxBytes) throws IOException {
    try (InputStream in = open(path, 0)) {
      return bounded(path, in.readNBytes(maxBytes + 1), maxBytes);
    }
  }

  /** Up to {@code length} bytes from the middle of a file. */
  default byte[] readRange(String path, long offset, int length) throws IOException {
    try (InputStream in = open(path, offset)) {
      return in.readNBytes(length);
    }
  }

  /**
   * Entries within one bundle, laid out as a bundle. A source of static files has no such thing.
   */
  default Optional<byte[]> readEntries(long from, long to) throws IOException {
    return Optional.empty();
  }

  /** Whether it is the kind of source that has {@link #readEntries}. */
  default boolean servesEntries() {
    return false;
  }

  /** The same source, which gives up a read, or one MiB of a long file, after so long. */
  default RecordSource within(Duration time) {
    return this;
  }

  /** The same source, which gives up a long file once it has spent so long on it. */
  default RecordSource forTurn(Duration time) {
    return this;
  }

  /** A count that grows while any answer from this source is arriving, if the source can tell. */
  default long bytesReceived() {
    return 0;
  }

  /** False if the source would itself have to fetch this full bundle from elsewhere. */
  default boolean stores(long bundle) {
    return true;
  }

  /** Whether it has given an answer whose end cannot be told from a broken connection. */
  default boolean mayHaveCut() {
    return false;
  }

  /** Equal for the sources that one organisation runs. */
  default Object owner() {
    return this;
  }

  /** The bytes, unless they are over the limit. */
  static byte[] bounded(String path, byte[] bytes, int maxBytes) throws BadRecordException {
    if (bytes.length > maxBytes) {
      throw new BadRecordException(path + " is longer than " + maxBytes + " bytes");
    }
    return bytes;
  }
}
