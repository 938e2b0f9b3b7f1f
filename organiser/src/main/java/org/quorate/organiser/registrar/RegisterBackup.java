package org.quorate.organiser.registrar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.LockFile;
import org.quorate.base.Ownership;
import org.quorate.base.Require;
import org.quorate.base.SecretDraft;
import org.quorate.election.HexFields;
import org.quorate.organiser.Database;
import org.quorate.tlog.Sha256;

/**
 * Copies a register between two changes. It replaces nothing but an older copy of that register.
 */
public final class RegisterBackup {
  /**
   * What a copy shows of itself.
   *
   * @param sealing the same for copies whose lines are stored alike
   * @param lines how many its journal has, or 0 for a text file
   */
  record Copy(Path path, long format, String keys, String sealing, long lines, long spares) {
    static final int TEXT = 3;

    /** The first read also undoes a transaction that a kill cut short. */
    static Copy at(Path path) throws IOException {
      if (RegisterFiles.isText(path)) {
        try (Stream<String> text = Files.lines(path, ISO_8859_1)) {
          return new Copy(path, TEXT, "", text.findFirst().orElseThrow(), 0, 0);
        }
      }
      try (Database file = new Database(path)) {
        long format = file.number("PRAGMA user_version");
        return new Copy(
            path,
            format,
            text(file, "SELECT hex(keys) FROM head"),
            sealingOf(file),
            file.number("SELECT count(*) FROM journal"),
            file.number("SELECT count(*) FROM spares"));
      }
    }

    /** An earlier format needs its passphrase for this, if it has one. */
    String identity() throws IOException {
      if (format == TEXT) {
        return TextRegister.identity(path);
      }
      if (format == RegisterTables.UNKEYED_VERSION) {
        try (RegisterTables tables = RegisterTables.open(path, RegisterKey.NONE)) {
          return RegisterFormat.identity(tables.head);
        }
      }
      try (Database file = new Database(path)) {
        return text(file, "SELECT identity FROM head");
      }
    }

    String hashOfFirst(long count) throws IOException {
      MessageDigest digest = Sha256.digest();
      try (Database file = new Database(path)) {
        file.each(
            "SELECT line FROM journal ORDER BY number LIMIT ?",
            row -> {
              digest.update(row.getBytes(1));
              return true;
            },
            count);
      }
      return HexFormat.of().formatHex(digest.digest());
    }

    /** A migration or a new passphrase encrypts each line anew. */
    List<List<String>> opened(long count) throws IOException {
      List<List<String>> all = new ArrayList<>();
      try (RegisterTables tables = RegisterTables.open(path, RegisterKey.NONE)) {
        tables.readJournal((_, line) -> all.add(line));
      }
      return all.stream().limit(count).toList();
    }

    boolean hasAllOf(Copy other) throws IOException {
      if (format == TEXT) {
        return other.format == TEXT && Files.size(path) >= Files.size(other.path);
      }
      if (other.lines > lines) {
        return false;
      }
      if (sealing.equals(other.sealing)) {
        return spares <= other.spares
            && hashOfFirst(other.lines).equals(other.hashOfFirst(other.lines));
      }
      try {
        return other.lines == 0 || opened(other.lines).equals(other.opened(other.lines));
      } catch (IllegalArgumentException locked) {
        throw new IllegalArgumentException(
            "%s was not replaced, since it takes both files' passphrases to tell which is newer. Type them, or give another --out and delete it. (%s)"
                .formatted(other.path, locked.getMessage()),
            locked);
      }
    }
  }

  private RegisterBackup() {}

  /**
   * A link at {@code out} stays, and the file that it names is replaced. It is the {@link
   * LatestBackup} from then on, or else this returns why not.
   */
  public static Optional<String> make(Path path, Path out, Consumer<String> tell)
      throws IOException {
    return make(path, out, null, tell);
  }

  /**
   * Gives a register from a snapshot the later changes. Only that takes its passphrase. Call it in
   * a turn.
   */
  static void catchUp(Path register, LatestBackup latest, Consumer<String> tell)
      throws IOException {
    String trouble =
        latest.visitUpToNewest(
            disk -> {
              Copy own = Copy.at(register);
              boolean isBehind =
                  disk.get(
                      () -> {
                        Require.that(Files.isRegularFile(disk.path), disk.path + " is not there.");
                        Copy other = Copy.at(disk.path);
                        return other.sealing.equals(own.sealing) && !own.hasAllOf(other);
                      });
              if (isBehind) {
                try (RegisterTables tables = RegisterTables.open(register, RegisterKey.NONE)) {
                  latest.restore(tables, disk);
                }
                RegisterFiles.eraseRollbackFile(register);
              }
            });
    if (!trouble.isEmpty()) {
      tell.accept(
          "keep the earlier backup, which may have changes that this file lacks: " + trouble);
    }
  }

  /** The latest backup, if it is within reach and the register has all of it. Call it in a turn. */
  static Optional<Copy> replaceable(Path register) throws IOException {
    Path path = LatestBackup.of(register).orElse(null);
    if (path == null) {
      return Optional.empty();
    }
    Copy source = Copy.at(register);
    return new BackupDisk(path)
        .get(
            () -> {
              Copy old = Files.isRegularFile(path) ? Copy.at(path) : null;
              return old != null && old.sealing.equals(source.sealing) && source.hasAllOf(old)
                  ? Optional.of(old)
                  : Optional.empty();
            });
  }

  /** {@code older} is what {@link #replaceable} gave, before the register got a new passphrase. */
  static Optional<String> make(Path path, Path out, @Nullable Copy older, Consumer<String> tell)
      throws IOException {
    RegisterFiles.requireRegister(path);
    Path folder = out.toAbsolutePath().resolveSibling("");
    Require.that(
        Files.isDirectory(folder), "there is no folder " + folder + ". Is its disk mounted?");
    boolean replaces = Files.exists(out, LinkOption.NOFOLLOW_LINKS);
    Path target = replaces ? out.toRealPath() : out;
    if (replaces
        && (!Files.isRegularFile(target)
            || !RegisterFiles.isRegister(target)
            || Files.isSameFile(path, target))) {
      throw new FileAlreadyExistsException(out.toString());
    }
    if (replaces) {
      // A disk that hangs must show before the register is locked.
      var _ = new BackupDisk(target).get(() -> Copy.at(target));
    }
    // A change that was made before the copy is named would be in no latest backup.
    try (var _ = RegisterLock.FILE.await(path, RegisterLock.PATIENCE, tell)) {
      LatestBackup latest = new LatestBackup(path, tell);
      catchUp(path, latest, tell);
      copy(path, target, replaces, older);
      if (Copy.at(path).format != RegisterTables.VERSION) {
        return Optional.of(
            "it has an earlier release's format. Make another after your next `quorate roll` command, which migrates "
                + path
                + ".");
      }
      if (!Ownership.ownerMayChange(path, target)) {
        return Optional.of(
            "the owner of " + path + " cannot write there. Any backup of hers stays the latest.");
      }
      latest.name(target.toRealPath());
      return Optional.empty();
    }
  }

  private static void copy(Path path, Path target, boolean replaces, @Nullable Copy older)
      throws IOException {
    try (var _ = lockIfUsed(target);
        SecretDraft draft = SecretDraft.openCopy(target, path)) {
      Copy source = Copy.at(path);
      if (replaces && !Copy.at(target).equals(older)) {
        requireOlderCopy(Copy.at(target), source);
      }
      try (InputStream in = Files.newInputStream(path)) {
        in.transferTo(draft.stream());
      }
      // What a kill left beside an earlier backup would be played back into the new one.
      RegisterFiles.eraseRollbackFile(target);
      SecretDraft.Check sound =
          written -> {
            requireSound(written, path, replaces);
            if (replaces
                && Ownership.ownerMayChange(path, target)
                && !Ownership.ownerMayChange(path, written)) {
              throw new IOException(
                  "this would take "
                      + target
                      + " from its owner, so it was not replaced. Run this as her.");
            }
          };
      if (replaces) {
        HexFields.scrub(target, () -> draft.commitIf(sound, StandardCopyOption.ATOMIC_MOVE));
      } else {
        draft.commitIf(sound);
      }
    }
  }

  private static void requireOlderCopy(Copy old, Copy source) throws IOException {
    Require.that(
        old.sealing.equals(source.sealing) || old.identity().equals(source.identity()),
        old.path
            + " belongs to another election or registrar, so it was not replaced. Give another --out.");
    Require.that(
        source.hasAllOf(old),
        "%s has changes that %s lacks, so it was not replaced. Use the newer file, or give another --out."
            .formatted(old.path, source.path));
  }

  private static void requireSound(Path written, Path source, boolean replaces) throws IOException {
    if (!isSound(Copy.at(written), replaces)) {
      throw new IOException(
          source + " or its new copy is damaged, so no backup was made or replaced.");
    }
  }

  /**
   * A locked file of format 4 takes its passphrase, which is asked only if a backup is at stake.
   */
  private static boolean isSound(Copy copy, boolean replaces) throws IOException {
    if (copy.format == Copy.TEXT) {
      boolean[] sound = {true};
      try (FileChannel text = FileChannel.open(copy.path)) {
        var _ = CheckedLines.read(text, (_, line) -> sound[0] &= !line.isEmpty());
      }
      return sound[0] || !replaces;
    }
    if (copy.format == RegisterTables.UNKEYED_VERSION && (replaces || copy.keys.isEmpty())) {
      try (RegisterTables tables = RegisterTables.open(copy.path, RegisterKey.NONE)) {
        tables.readEveryLine();
      }
    }
    try (Database file = new Database(copy.path)) {
      return RegisterTables.isSound(file);
    }
  }

  private static String text(Database file, String query) throws IOException {
    return String.join("", file.list(query, row -> row.getString(1)));
  }

  static String sealingOf(Database file) throws IOException {
    return file.number("PRAGMA user_version")
        + text(file, "SELECT hex(keys) || hex(line) FROM head");
  }

  static boolean hasSealing(Path copy, String sealing) throws IOException {
    try (Database file = new Database(copy)) {
      return sealingOf(file).equals(sealing);
    }
  }

  /** A backup on which no command has worked gets no lock file. */
  static @Nullable LockFile lockIfUsed(Path backup) throws IOException {
    return Files.exists(backup) && Files.exists(RegisterLock.FILE.beside(backup))
        ? LockFile.take(RegisterLock.FILE.beside(backup), "a command is using " + backup + ".")
        : null;
  }

  /** The backup that took this one's place, if any did. It reads this one's disk. */
  public static Optional<Path> after(Path register, Path backup) throws IOException {
    return new BackupNotes(register).after(backup);
  }

  /** Where the backup is that later changes reach. */
  public static Optional<Path> latest(Path register) throws IOException {
    return LatestBackup.of(register);
  }
}
