package org.quorate.registrar.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.SmallFile;
import org.quorate.registrar.store.RegisterTables;
import org.quorate.registrar.store.RegisterTurn;

/**
 * Upgrades a register of format 5. Release 0.6.0 wrote each change to its latest backup first, so
 * that may have lines and staff that the register lacks.
 */
public final class EarlierBackup {
  private static final String NOTE = "quorate-backup/1 ";
  private static final int MAX_NOTE_BYTES = 8192;

  private EarlierBackup() {}

  /**
   * Where the upgrade leaves the backup's copy of the help desk's file, for the desk to take in.
   */
  public static Path deskFileFor(Path register) {
    return Path.of(register + ".desk.backup");
  }

  /** Call it with the file's lock. */
  public static void upgrade(Path path, RegisterTurn own) throws IOException {
    Path real = path.toRealPath();
    Path note = Path.of(real + ".backed-up");
    List<Path> backups = new ArrayList<>();
    for (Optional<Path> next = named(note);
        next.isPresent() && !backups.contains(next.get());
        next = named(nextBeside(next.get()))) {
      backups.add(next.get());
    }
    own.transaction(
        () -> {
          if (!backups.isEmpty()) {
            try {
              takeFrom(backups.getLast(), real, own);
            } catch (IOException | IllegalArgumentException e) {
              throw new IOException(
                  "%s is upgraded together with its latest backup, which cannot be used: %s Attach its disk. If it is lost, delete %s."
                      .formatted(path, e.getMessage(), note),
                  e);
            }
          }
          own.tables.addTransactions();
        });
    forget(real);
  }

  /** Deletes what earlier releases kept beside a register. */
  public static void forget(Path register) throws IOException {
    PendingFile.delete(Path.of(register + ".backed-up"));
    PendingFile.delete(Path.of(register + ".stamp"));
  }

  private static Path nextBeside(Path backup) {
    return Path.of(backup + ".next");
  }

  /** A note names its register, and then a backup or none. */
  private static Optional<Path> named(Path note) throws IOException {
    if (!Files.exists(note)) {
      return Optional.empty();
    }
    String text = new String(SmallFile.read(note, MAX_NOTE_BYTES), UTF_8);
    return Optional.of(Path.of(text.substring(text.indexOf('\n') + 1)))
        .filter(backup -> text.startsWith(NOTE) && backup.isAbsolute());
  }

  private static void takeFrom(Path backup, Path register, RegisterTurn own) throws IOException {
    Require.that(Files.isRegularFile(backup), backup + " is not there.");
    try (RegisterTables copy = RegisterTables.open(backup, own.tables.key)) {
      Require.that(copy.head.equals(own.tables.head), backup + " belongs to another election.");
      long shared = Math.min(own.tables.journalLength(), copy.journalLength());
      Require.that(
          own.tables.lines(0, shared).equals(copy.lines(0, shared)),
          backup + " has other changes.");
      for (List<String> line : copy.lines(shared, Long.MAX_VALUE)) {
        own.apply(line.getFirst(), line.subList(1, line.size()));
      }
      // A spare that a damaged backup fails to list was not sent.
      BitSet sent = own.journal.handedOut();
      sent.andNot(copy.spares());
      for (int spare : sent.stream().toArray()) {
        own.tables.eraseSpare(spare);
      }
    }
    Path desk = Path.of(backup + ".desk");
    if (Files.exists(desk)) {
      PendingFile.replacePrivate(deskFileFor(register), Files.readAllBytes(desk));
    }
  }
}
