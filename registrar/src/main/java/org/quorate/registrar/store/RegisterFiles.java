package org.quorate.registrar.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.SecretDraft;
import org.quorate.election.HexFields;
import org.quorate.election.KeyFile;
import org.quorate.election.Passphrase;
import org.quorate.protocol.definition.Manifest;
import org.quorate.registrar.migration.TextRegister;
import org.quorate.registrar.migration.UnkeyedRegister;

/** What is done to a register's file as a whole: knowing it, migrating it and locking it. */
public final class RegisterFiles {
  private static final int VERSION_AT = 60;
  private static final int APPLICATION_AT = 68;

  private interface Content {
    void writeTo(SecretDraft draft) throws IOException;
  }

  private RegisterFiles() {}

  /** Whether it is a register of any release. */
  public static boolean isRegister(Path path) throws IOException {
    ByteBuffer start = ByteBuffer.wrap(start(path));
    return isText(path) || start.getInt(APPLICATION_AT) == RegisterTables.APPLICATION;
  }

  /** Whether it is a register that an earlier release can still read. */
  public static boolean hasEarlierFormat(Path path) throws IOException {
    return isText(path)
        || (isRegister(path)
            && ByteBuffer.wrap(start(path)).getInt(VERSION_AT) <= RegisterTables.UNSTORED_VERSION);
  }

  static boolean isText(Path path) throws IOException {
    return startsWith(path, RegisterFormat.ANY_HEAD) || startsWith(path, TextRegister.LOCKED_ANY);
  }

  private static boolean startsWith(Path path, String text) throws IOException {
    return new String(start(path), US_ASCII).startsWith(text);
  }

  private static byte[] start(Path path) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      byte[] start = new byte[APPLICATION_AT + Integer.BYTES];
      var _ = in.readNBytes(start, 0, start.length);
      return start;
    }
  }

  /** Puts format 5 in a text register's place, under the same passphrase. */
  static void migrate(Path path, Manifest manifest, Consumer<String> tell) throws IOException {
    boolean locked = startsWith(path, TextRegister.LOCKED_ANY);
    replace(
        path,
        draft ->
            TextRegister.convert(
                path, manifest, draft, () -> locked ? Passphrase.of(path) : null, tell));
  }

  /** The same for a register of format 4. */
  static void migrate(Path path, RegisterTables old, Consumer<String> tell) throws IOException {
    rebuild(path, old, old.key, tell);
  }

  /** Stores the file under another passphrase, or under none, with new keys. */
  public static void relock(Path path, Supplier<@Nullable String> passphrase, Consumer<String> tell)
      throws IOException {
    try (var _ = RegisterLock.FILE.await(path, RegisterLock.PATIENCE, tell)) {
      if (isText(path)) {
        replace(path, draft -> TextRegister.convert(path, null, draft, passphrase, tell));
        return;
      }
      try (RegisterTables old = RegisterTables.open(path, RegisterKey.NONE)) {

        rebuild(path, old, RegisterKey.generate(passphrase.get()), tell);
      }
    }
  }

  /** Gives a new seed the passphrase, if any, of the seed or register whose place it is to take. */
  public static void lockLike(Path earlier, Path seed) throws IOException {
    String passphrase = passphraseOf(earlier);
    if (passphrase != null && KeyFile.passphraseOf(seed) == null) {
      KeyFile.relock(seed, () -> passphrase);
    }
  }

  private static @Nullable String passphraseOf(Path secret) throws IOException {
    if (!isRegister(secret)) {
      return KeyFile.passphraseOf(secret);
    }
    if (isText(secret)) {
      var _ = TextRegister.identity(secret);
      return startsWith(secret, TextRegister.LOCKED_ANY) ? Passphrase.of(secret) : null;
    }
    try (RegisterTables tables = RegisterTables.open(secret, RegisterKey.NONE)) {
      return tables.key.isLocked() ? Passphrase.of(secret) : null;
    }
  }

  private static void rebuild(Path path, RegisterTables old, RegisterKey key, Consumer<String> tell)
      throws IOException {
    eraseRollbackFile(path);
    replace(path, draft -> write(old, key, path.toRealPath(), draft, tell));
  }

  /** Writes all of a register of format 4 or later under this key, for the place {@code target}. */
  static void write(
      RegisterTables old, RegisterKey key, Path target, SecretDraft draft, Consumer<String> tell)
      throws IOException {
    try (RegisterBuilder fresh = new RegisterBuilder(target, old.head, key)) {
      for (int index : old.spares().stream().toArray()) {
        fresh.spare(index, old.spare(index));
      }
      old.readJournal((_, line) -> fresh.copyLine(line.getFirst(), line.subList(1, line.size())));
      if (old.isUnkeyed()) {
        new UnkeyedRegister(old, fresh, tell).mend();
      } else {
        fresh.copyTransactions(old);
        old.forEachMember(fresh::member);
      }
      fresh.writeTo(draft);
    }
  }

  /** Overwrites the old file's blocks. */
  private static void replace(Path path, Content content) throws IOException {
    Path real = path.toRealPath();
    try (SecretDraft draft = SecretDraft.open(real)) {
      content.writeTo(draft);
      HexFields.scrub(real, draft::commit);
    }
  }

  static void requireRegister(Path path) throws IOException {
    if (!isRegister(path)) {
      throw new IllegalArgumentException(
          path + " is not the file that `quorate roll issue` leaves. Issue the codes first.");
    }
  }

  /**
   * Overwrites SQLite's copy of the pages that it changed, which may hold erased spares. Call it in
   * a turn, after a read that succeeded: SQLite has then no more need of the file.
   */
  static void eraseRollbackFile(Path register) throws IOException {
    Path rollback =
        Path.of((Files.exists(register) ? register.toRealPath() : register) + "-journal");
    if (Files.exists(rollback)) {
      HexFields.scrub(rollback, () -> Files.delete(rollback));
    }
  }
}
