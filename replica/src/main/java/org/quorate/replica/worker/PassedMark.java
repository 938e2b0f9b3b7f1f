package org.quorate.replica.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.quorate.base.PendingFile;

/**
 * The latest end of a grace that a worker has seen a quorum past, so that a restart does not reopen
 * the voting. The time is in the name of an empty file, which cannot rot. One thread writes, and
 * any may ask.
 */
public final class PassedMark {
  private static final String PREFIX = "passed-";

  private final Path folder;
  private final NavigableSet<Instant> times = new ConcurrentSkipListSet<>();

  public PassedMark(Path folder) throws IOException {
    this.folder = folder;
    try (Stream<Path> files = Files.list(folder)) {
      files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches(PREFIX + "[0-9]{1,18}"))
          .map(name -> Instant.ofEpochMilli(Long.parseLong(name.substring(PREFIX.length()))))
          .forEach(times::add);
    }
  }

  public Optional<Instant> latest() {
    return Optional.ofNullable(times.floor(Instant.MAX));
  }

  public boolean covers(Instant time) {
    return times.ceiling(time) != null;
  }

  public void raise(Instant time) throws IOException {
    if (!covers(time)) {
      PendingFile.replace(file(time), new byte[0]);
      times.add(time);
    }
  }

  public void clear() throws IOException {
    while (!times.isEmpty()) {
      PendingFile.delete(file(times.removeFirst()));
    }
  }

  private Path file(Instant time) {
    return folder.resolve(PREFIX + time.toEpochMilli());
  }
}
