package org.quorate.organiser.registrar;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.quorate.base.LockFile;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.election.SmallFile;

/**
 * Keeps the latest {@link RegisterBackup} level with its register, so that either disk can be lost.
 * Each takes the lines of the journal that only the other has. If the backup is out of reach the
 * register says so and works on, and a later turn brings it up to date. Use it only in a turn.
 */
final class LatestBackup {
  private static final String KIND = "quorate-backup/1 ";
  private static final int MAX_BYTES = 8192;

  private final Path register;
  private final Consumer<String> tell;

  /** Both files' states when they were last level. */
  private List<Object> levelAt = List.of();

  /** The backup's own state then, and the spares that it had. */
  private Map<String, Object> copyAt = Map.of();

  private BitSet copySpares = new BitSet();
  private String lastTrouble = "";

  private interface Work {
    void on(Path path, RegisterTables copy) throws IOException;
  }

  LatestBackup(Path register, Consumer<String> tell) {
    this.register = register;
    this.tell = tell;
  }

  private static Path note(Path register) throws IOException {
    return Path.of(register.toRealPath() + ".backed-up");
  }

  static void name(Path register, Path backup) throws IOException {
    PendingFile.replacePrivate(
        note(register), (startFor(register) + backup.toRealPath()).getBytes(UTF_8));
  }

  static Optional<Path> of(Path register) throws IOException {
    Path note = note(register);
    if (!Files.exists(note)) {
      return Optional.empty();
    }
    String text = new String(SmallFile.read(note, MAX_BYTES), UTF_8);
    String start = startFor(register);
    if (!text.startsWith(start)) {
      throw new IOException(register + " has been moved or copied since its backup was made.");
    }
    return Optional.of(Path.of(text.substring(start.length())));
  }

  /** The note names its register too, so that a copy of the folder leaves the backup alone. */
  private static String startFor(Path register) throws IOException {
    return KIND + register.toRealPath() + "\n";
  }

  /**
   * Takes what only the backup has, as it does if the register was put back from a snapshot.
   * Returns why it could not, or nothing.
   */
  synchronized String restore(RegisterTables own) {
    return withCopy(
        own,
        (path, copy) -> {
          if (copy.journalLength() < own.journalLength()) {
            return;
          }
          boolean tookLines = bringUp(own, new BitSet(), copy, new BitSet());
          // A spare that a damaged backup fails to list was not sent.
          BitSet handedOut = RegisterTurns.replay(own).handedOut();
          handedOut.and(own.spares());
          if (bringUp(own, handedOut, copy, copy.spares()) || tookLines) {
            tell.accept(
                "%s was older than its backup %s, and has taken the later changes."
                    .formatted(register, path));
          }
        });
  }

  /** {@code changed} is whether this turn has written anything. */
  synchronized void update(RegisterTables own, BitSet spares, boolean changed) throws IOException {
    if (!changed && levelAt.equals(state(own, spares))) {
      return;
    }
    String trouble =
        withCopy(
            own,
            (path, copy) -> {
              Require.that(
                  copy.journalLength() <= own.journalLength(), path + " has later changes.");
              var _ =
                  bringUp(
                      copy,
                      copyAt.equals(RegisterTurns.touched(path)) ? copySpares : copy.spares(),
                      own,
                      spares);
              RegisterFiles.eraseRollbackFile(path);
              copyAt = RegisterTurns.touched(path);
              copySpares = (BitSet) spares.clone();
              levelAt = state(own, spares);
            });
    if (trouble.isEmpty()) {
      lastTrouble = "";
    } else if (changed && !trouble.equals(lastTrouble)) {
      lastTrouble = trouble;
      tell.accept(
          "the latest change is in no backup: %s Run `quorate roll backup`.".formatted(trouble));
    }
  }

  private List<Object> state(RegisterTables own, BitSet spares) throws IOException {
    return List.of(
        own.journalLength(), spares.cardinality(), note(register).toFile().lastModified());
  }

  /** Returns why the work could not be done, or nothing. Without a backup there is none to do. */
  private String withCopy(RegisterTables own, Work work) {
    try {
      Path path = of(register).orElse(null);
      if (path == null) {
        return "";
      }
      Require.that(Files.isRegularFile(path), path + " is not there.");
      try (var _ =
              LockFile.take(RegisterLock.BACKUPS.beside(register), register, "one is being made.");
          var _ = RegisterBackup.lockIfUsed(path)) {
        Require.that(
            RegisterBackup.isStoredLike(path, own.database),
            path + " has another election, format or passphrase.");
        try (RegisterTables copy = RegisterTables.open(path, own.key)) {
          long shared = Math.min(own.journalLength(), copy.journalLength());
          // The lines that it had when it was last level need no second look.
          long from = copyAt.equals(RegisterTurns.touched(path)) ? shared - 1 : 0;
          Require.that(
              own.lines(from, shared).equals(copy.lines(from, shared)),
              path + " has other changes.");
          work.on(path, copy);
          return "";
        }
      }
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      return String.valueOf(e.getMessage());
    }
  }

  /** Returns whether there was anything to do. */
  private static boolean bringUp(
      RegisterTables behind, BitSet itsSpares, RegisterTables ahead, BitSet left)
      throws IOException {

    BitSet sent = (BitSet) itsSpares.clone();
    sent.andNot(left);
    if (ahead.journalLength() <= behind.journalLength() && sent.isEmpty()) {
      return false;
    }

    behind.database.transaction(
        () -> {
          behind.takeLinesOf(ahead);
          for (int spare : sent.stream().toArray()) {
            behind.eraseSpare(spare);
          }
        });
    return true;
  }
}
