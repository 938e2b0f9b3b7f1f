package org.quorate.organiser.desk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.organiser.registrar.BackupDisk;
import org.quorate.organiser.registrar.RegisterBackup;

/** Keeps a {@link DeskBook} level with a copy beside the register's latest backup. Thread-safe. */
public final class BookBackup {
  private final Path secret;
  private final InstantSource clock;
  private final Consumer<String> tell;
  private @Nullable Path backup;
  private @Nullable BackupDisk disk;
  private String lastTrouble = "";
  private volatile boolean wasInReach;

  /** {@code secret} is as for the book. */
  public BookBackup(Path secret, InstantSource clock, Consumer<String> tell) {
    this.secret = secret;
    this.clock = clock;
    this.tell = tell;
  }

  /** Gives each what only the other has, or says once why it cannot. */
  public synchronized void level() {
    String trouble = tryToLevel();
    if (!trouble.isEmpty() && !trouble.equals(lastTrouble)) {
      tell.accept("the help desk's latest staff and log are in no backup: " + trouble);
    }
    lastTrouble = trouble;
  }

  /**
   * False until the backup has been in reach, since the book may be a snapshot's. A copy there that
   * cannot be read would never pass by itself, so it keeps nobody out.
   */
  boolean isCompared() {
    if (!wasInReach) {
      level();
    }
    return wasInReach;
  }

  /** As {@link #level}, but it returns why it failed, or nothing. */
  public synchronized String tryToLevel() {
    try {
      Path latest = Files.exists(secret) ? RegisterBackup.latest(secret).orElse(null) : null;
      if (latest != null) {
        if (disk == null || !latest.equals(backup)) {
          backup = latest;
          disk = new BackupDisk(latest);
        }
        String news =
            disk.get(
                () -> {
                  Path newest = newestFrom(latest);
                  try {
                    return levelWith(newest);
                  } finally {
                    if (Files.isRegularFile(newest)) {
                      wasInReach = true;
                    }
                  }
                });
        if (!news.isEmpty()) {
          tell.accept(news);
        }
      }
      wasInReach = true;
      return "";
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /** A snapshot names the backup that was the latest when it was taken. */
  private Path newestFrom(Path named) throws IOException {
    Set<Path> seen = new HashSet<>();
    Path newest = named;
    while (seen.add(newest)) {
      newest = RegisterBackup.after(secret, newest).orElse(newest);
    }
    return newest;
  }

  /** Returns what the registrar should know, or nothing. */
  private String levelWith(Path latest) throws IOException {
    Path file = DeskBook.beside(latest);
    if (!Files.exists(DeskBook.beside(secret)) && !Files.exists(file)) {
      return "";
    }
    Require.that(Files.isRegularFile(latest), latest + " is not there.");
    BookPair.Found found;
    try (DeskBook own = new DeskBook(secret, clock);
        DeskBook copy = new DeskBook(latest, clock)) {
      found = own.with(copy).level();
    }
    return switch (found) {
      case NOTHING_NEW -> "";
      case LATER_LINES ->
          "%s was older than its backup %s, and has taken the later staff and log."
              .formatted(DeskBook.beside(secret), file);
      case ANOTHER_BOOK -> keepAside(file) + levelWith(latest);
    };
  }

  /** It is never taken, since it may be another election's. */
  private String keepAside(Path file) throws IOException {
    Path aside = Path.of(file + "." + clock.millis());
    PendingFile.rename(file, aside);
    return "the backup had another log of the help desk, which is now %s. If that is this election's and is later, stop the desk and copy it to %s."
        .formatted(aside, DeskBook.beside(secret));
  }
}
