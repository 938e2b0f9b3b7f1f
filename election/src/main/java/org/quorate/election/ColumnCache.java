package org.quorate.election;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import org.quorate.base.PendingFile;

/**
 * Keeps a column's block hashes between starts, so that a restart hashes 1/128 of what the first
 * start did. It is never trusted: it counts only if it leads to the manifest's root. It also lapses
 * when the column's file is modified, so that a bad copy is refused at start and not at first use.
 */
final class ColumnCache {
  private static final int MAX_HEADER_BYTES = 128;

  private ColumnCache() {}

  static Optional<Column> load(Path cache, ColumnFile file, byte[] root) {
    return load(cache, file, root, false);
  }

  /** With {@code evenIfModified}, the column may have damaged blocks, and knows what they held. */
  static Optional<Column> load(Path cache, ColumnFile file, byte[] root, boolean evenIfModified) {
    try (InputStream in = Files.newInputStream(cache)) {
      long headerBytes = Files.size(cache) - Column.blockHashBytes(file);
      byte[] header = in.readNBytes(Math.clamp(headerBytes, 0, MAX_HEADER_BYTES));
      if (!evenIfModified && !Arrays.equals(header, header(file))) {
        return Optional.empty();
      }
      byte[] hashes = new byte[Column.blockHashBytes(file)];
      in.readNBytes(hashes, 0, hashes.length);
      return Optional.of(new Column(file, hashes)).filter(c -> Arrays.equals(c.root(), root));
    } catch (IOException missing) {
      return Optional.empty();
    }
  }

  static void save(Path cache, Column column) {
    try (PendingFile pending = PendingFile.open(cache)) {
      byte[] header = header(column.file());
      pending.write(0, header);
      pending.write(header.length, column.blockHashes());
      pending.commit();
    } catch (IOException readOnly) {
      // The folder may be read-only, which costs time at the next start and nothing else.
    }
  }

  private static byte[] header(ColumnFile file) throws IOException {
    return ("quorate-index/1 " + Files.getLastModifiedTime(file.path()) + "\n").getBytes(US_ASCII);
  }
}
