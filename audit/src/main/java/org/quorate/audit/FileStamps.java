package org.quorate.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Tells whether files are still as they were noted, by size and time alone. Thread-safe. */
final class FileStamps {
  private record Stamp(long size, FileTime modified) {
    static Stamp of(Path file) throws IOException {
      BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
      return new Stamp(now.size(), now.lastModifiedTime());
    }
  }

  private final Map<Path, Stamp> stamps = new ConcurrentHashMap<>();

  /** Notes a file that must be there. */
  void note(Path file) throws IOException {
    stamps.put(file, Stamp.of(file));
  }

  /** Notes whatever is at this path and below it, in place of what was. */
  void noteAll(Path path) throws IOException {
    stamps.keySet().removeIf(file -> file.startsWith(path));
    if (Files.exists(path)) {
      try (Stream<Path> files = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          note(file);
        }
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    }
  }

  void forget(Path file) {
    stamps.remove(file);
  }

  /** A file that has changed or is gone. */
  Optional<Path> anyChanged() {
    return stamps.keySet().stream().filter(this::hasChanged).findAny();
  }

  private boolean hasChanged(Path file) {
    try {
      return !Stamp.of(file).equals(stamps.get(file));
    } catch (IOException gone) {
      return true;
    }
  }
}
