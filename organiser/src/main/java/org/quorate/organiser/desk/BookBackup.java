package org.quorate.organiser.desk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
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

  /** {@code secret} is as for the book. */
  public BookBackup(Path secret, InstantSource clock, Consumer<String> tell) {
    this.secret = secret;
    this.clock = clock;
    this.tell = tell;
  }

  /**
   * Brings the copy up to date, or says once why it cannot. A copy with other lines is kept aside
   * and never taken, since it may be another election's.
   */
  public synchronized void level() {
    String trouble = "";
    try {
      Path latest = Files.exists(secret) ? RegisterBackup.latest(secret).orElse(null) : null;
      if (latest != null) {
        if (disk == null || !latest.equals(backup)) {
          backup = latest;
          disk = new BackupDisk(latest);
        }
        String news = disk.get(() -> levelWith(latest));
        if (!news.isEmpty()) {
          tell.accept(news);
        }
      }
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      trouble = String.valueOf(e.getMessage());
      if (!trouble.equals(lastTrouble)) {
        tell.accept("the help desk's latest staff and log are in no backup: " + trouble);
      }
    }
    lastTrouble = trouble;
  }

  /** Returns what the registrar should know, or nothing. */
  private String levelWith(Path latest) throws IOException {
    Path file = DeskBook.beside(latest);
    if (!Files.exists(DeskBook.beside(secret)) && !Files.exists(file)) {
      return "";
    }
    Require.that(Files.isRegularFile(latest), latest + " is not there.");
    try (DeskBook own = new DeskBook(secret, clock);
        DeskBook copy = new DeskBook(latest, clock)) {
      if (own.continues(copy)) {
        copy.follow(own);
        return "";
      }
    }
    Path aside = Path.of(file + "." + clock.millis());
    PendingFile.rename(file, aside);
    return "the backup had another log of the help desk, which is now %s. If that is this election's and is later, stop the desk and copy it to %s."
            .formatted(aside, DeskBook.beside(secret))
        + levelWith(latest);
  }
}
