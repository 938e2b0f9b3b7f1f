package org.quorate.board;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.quorate.base.PendingFile;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;

/**
 * A worker's full entry bundles, as the public record lays them out, and the last certified head
 * that it knew. Nothing read from here is checked yet. Thread-safe.
 */
final class BundleFiles {
  private static final String CHECKPOINT = "checkpoint";

  private final Path folder;

  BundleFiles(Path workerFolder) throws IOException {
    folder = PendingFile.createFolder(workerFolder.resolve("record"));
  }

  /** Deletes what killed runs left half written. Call it before the first write. */
  void sweep() throws IOException {
    try (Stream<Path> all = Files.find(folder, Integer.MAX_VALUE, (_, is) -> is.isDirectory())) {
      for (Path inside : all.toList()) {
        PendingFile.sweep(inside);
      }
    }
  }

  private Path path(long bundle) {
    return folder.resolve(new Tile(Tile.ENTRIES, bundle, Tile.WIDTH).path());
  }

  boolean has(long bundle) {
    return Files.exists(path(bundle));
  }

  /** The file's bytes; none if it is absent or unreadable. */
  byte[] read(long bundle) {
    return read(path(bundle), EntryBundle.MAX_BYTES);
  }

  private static byte[] read(Path file, int maxBytes) {
    try {
      return Files.size(file) <= maxBytes ? Files.readAllBytes(file) : new byte[0];
    } catch (IOException absent) {
      return new byte[0];
    }
  }

  /** Returns once it is durable. */
  void write(long bundle, byte[] bytes) throws IOException {
    PendingFile.replace(path(bundle), bytes);
  }

  byte[] readHead() {
    return read(folder.resolve(CHECKPOINT), SignedHead.MAX_BYTES);
  }

  void writeHead(SignedHead head) throws IOException {
    PendingFile.replace(folder.resolve(CHECKPOINT), head.note());
  }
}
