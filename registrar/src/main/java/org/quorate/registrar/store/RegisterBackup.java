package org.quorate.registrar.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.quorate.base.Ownership;
import org.quorate.base.PendingFile;
import org.quorate.base.Require;
import org.quorate.base.SecretDraft;
import org.quorate.election.HexFields;
import org.quorate.election.KeyFile;
import org.quorate.election.RollHalves;
import org.quorate.registrar.issue.PublishedIds;

/**
 * Makes an encrypted copy of the registrar's file, before or after the codes are issued. A copy
 * needs no later change, since it catches up from the authorities.
 */
public final class RegisterBackup {
  /** What a register shows of itself without its passphrase. */
  private record Outside(String identity, long lines) {
    /** Empty for anything but a register of format 5 or later. */
    static Optional<Outside> of(Path file) throws IOException {
      if (!RegisterFiles.isRegister(file) || RegisterFiles.isText(file)) {
        return Optional.empty();
      }
      try (Database database = new Database(file)) {
        return database.number("PRAGMA user_version") < RegisterTables.UNSTORED_VERSION
            ? Optional.empty()
            : database
                .list(
                    "SELECT identity, (SELECT count(*) FROM journal) FROM head",
                    row -> new Outside(row.getString(1), row.getLong(2)))
                .stream()
                .findFirst();
      }
    }
  }

  private RegisterBackup() {}

  /**
   * It replaces nothing but an older copy of the same register. A link at {@code out} stays, and
   * the file that it names is replaced.
   *
   * @param passphrase is asked for the copy's, unless the file has one of its own
   */
  public static void make(Path path, Path out, Supplier<String> passphrase, Consumer<String> tell)
      throws IOException {
    Path folder = out.toAbsolutePath().resolveSibling("");
    Require.that(
        Files.isDirectory(folder), "there is no folder " + folder + ". Is its disk mounted?");
    if (!RegisterFiles.isRegister(path)) {
      copySeed(path, out, passphrase);
      return;
    }
    Path target = Files.exists(out, LinkOption.NOFOLLOW_LINKS) ? out.toRealPath() : out;
    Path snapshot = Path.of(path.toRealPath() + ".copying");
    try (var _ = RegisterLock.BACKUP.await(path, RegisterLock.PATIENCE, tell)) {
      try {
        takeSnapshot(path, snapshot, tell);
        if (Files.exists(target)) {
          requireOlderCopy(target, snapshot, path);
        }
        copy(snapshot, path, target, passphrase, tell);
      } finally {
        erase(snapshot);
      }
    }
  }

  /** Until the codes are issued, the file is a seed, and goes with the notes beside it. */
  private static void copySeed(Path seed, Path out, Supplier<String> passphrase)
      throws IOException {
    KeyFile.copySeedLocked(seed, out, passphrase);
    for (UnaryOperator<Path> beside :
        List.<UnaryOperator<Path>>of(
            secret -> PublishedIds.beside(secret).file(), RollHalves::noteBeside)) {
      if (Files.exists(beside.apply(seed))) {
        PendingFile.replacePrivate(beside.apply(out), Files.readAllBytes(beside.apply(seed)));
      }
    }
  }

  /** Commands wait for this alone, and not for the passphrase, the encryption or the other disk. */
  private static void takeSnapshot(Path path, Path snapshot, Consumer<String> tell)
      throws IOException {
    erase(snapshot);
    try (var _ = RegisterLock.FILE.await(path, RegisterLock.PATIENCE, tell);
        SecretDraft draft = SecretDraft.openCopy(snapshot, path)) {
      // The first read also undoes a transaction that a kill cut short.
      Require.that(
          Outside.of(path).isPresent(),
          path
              + " has an earlier release's format. Run `quorate roll waiting` first, which migrates it.");
      copyBytes(path, draft);
      draft.commit();
    }
  }

  private static void copyBytes(Path file, SecretDraft draft) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.transferTo(draft.stream());
    }
  }

  private static void erase(Path snapshot) throws IOException {
    if (Files.exists(snapshot)) {
      HexFields.scrub(snapshot, () -> Files.delete(snapshot));
    }
  }

  private static void requireOlderCopy(Path target, Path snapshot, Path path) throws IOException {
    Outside old =
        Files.isRegularFile(target) && !Files.isSameFile(path, target)
            ? Outside.of(target).orElse(null)
            : null;
    if (old == null) {
      throw new FileAlreadyExistsException(target.toString());
    }
    Outside own = Outside.of(snapshot).orElseThrow();
    Require.that(
        old.identity.equals(own.identity),
        target
            + " belongs to another election or registrar, so it was not replaced. Give another --out.");
    if (old.lines == 0) {
      return;
    }
    Optional<byte[]> lastChange = TransactionRows.completing(target, old.lines);
    Require.that(
        lastChange.isPresent(),
        target
            + " has changes from an earlier release, which cannot be compared, so it was not replaced. Give another --out.");
    // Each transaction holds the hash of the one before, so this compares every line.
    Require.that(
        TransactionRows.completing(snapshot, old.lines)
            .filter(same -> Arrays.equals(same, lastChange.get()))
            .isPresent(),
        "%s has changes that %s lacks, so it was not replaced. Use the newer file, or give another --out."
            .formatted(target, path));
  }

  private static void copy(
      Path snapshot, Path path, Path target, Supplier<String> passphrase, Consumer<String> tell)
      throws IOException {
    boolean replaces = Files.exists(target);
    requireSound(snapshot, path);
    try (SecretDraft draft = SecretDraft.openCopy(target, path)) {
      if (isLocked(snapshot)) {
        copyBytes(snapshot, draft);
      } else {
        RegisterKey key = RegisterKey.generate(passphrase.get());
        try (RegisterTables plain = RegisterTables.open(snapshot, RegisterKey.NONE)) {
          RegisterFiles.write(plain, key, snapshot, draft, tell);
        }
      }
      // What a kill left beside an earlier backup would be played back into the new one.
      RegisterFiles.eraseRollbackFile(target);
      SecretDraft.Check check =
          written -> {
            requireSound(written, path);
            if (replaces
                && Ownership.ownerMayChange(path, target)
                && !Ownership.ownerMayChange(path, written)) {
              throw new IOException(
                  "this would take %s from its owner, so it was not replaced. Run this as her."
                      .formatted(target));
            }
          };
      if (replaces) {
        HexFields.scrub(target, () -> draft.commitIf(check, StandardCopyOption.ATOMIC_MOVE));
      } else {
        draft.commitIf(check);
      }
    }
  }

  private static boolean isLocked(Path register) throws IOException {
    try (Database file = new Database(register)) {
      return file.number("SELECT length(keys) FROM head") > 0;
    }
  }

  private static void requireSound(Path copy, Path source) throws IOException {
    try (Database file = new Database(copy)) {
      if (!RegisterTables.isSound(file)) {
        throw new IOException(
            source + " or its new copy is damaged, so no backup was made or replaced.");
      }
    }
  }
}
