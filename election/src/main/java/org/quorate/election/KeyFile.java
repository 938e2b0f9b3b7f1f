package org.quorate.election;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Ownership;
import org.quorate.base.Require;
import org.quorate.base.SecretDraft;
import org.slf4j.LoggerFactory;

/**
 * A party's key file, which may be locked by a passphrase. A locked one has the kind {@code
 * locked-keys}, and holds the plain file under AES-256-GCM, with a key from Argon2id.
 */
public final class KeyFile {
  private static final String LOCKED = "locked-keys";

  /** File systems of memory sticks and discs, where a file cannot be made private. */
  private static final Set<String> WITHOUT_MODES =
      Set.of("vfat", "msdos", "exfat", "ntfs", "ntfs3", "fuseblk", "iso9660", "udf");

  private KeyFile() {}

  /**
   * Reads the keys, asking for the passphrase if need be. The file's group may read it, since that
   * is how a container is given a secret. It refuses a file that everyone can read.
   */
  static <T> T read(Path file, Function<HexFields, T> meaning) throws IOException {
    T keys = HexFields.read(file, fields -> meaning.apply(unlocked(file, fields)));
    requireNone(file, "the key file", Set.of(PosixFilePermission.OTHERS_READ));
    return keys;
  }

  /** Refuses a file that others can read, or warns if its disk has no modes. */
  public static void requirePrivate(Path file, String what) throws IOException {
    requireNone(
        file, what, Set.of(PosixFilePermission.GROUP_READ, PosixFilePermission.OTHERS_READ));
  }

  private static void requireNone(Path file, String what, Set<PosixFilePermission> forbidden)
      throws IOException {
    Set<PosixFilePermission> mode = Files.getPosixFilePermissions(file);
    if (!Collections.disjoint(mode, forbidden)) {
      if (!WITHOUT_MODES.contains(Files.getFileStore(file).type())) {
        throw new IllegalArgumentException(
            "others can read %s %s (%s). Run: chmod 600 %s"
                .formatted(what, file, PosixFilePermissions.toString(mode), file));
      }
      LoggerFactory.getLogger(KeyFile.class)
          .warn("others can read {} while its disk is mounted", file);
    }
  }

  /** Writes a new file, which only its owner can read. */
  public static void create(Path file, Keyring keys, @Nullable String passphrase)
      throws IOException {
    locked(keys.fields(), passphrase).writeSecret(file);
  }

  /**
   * Locks a key file or a registrar's seed with another passphrase, or with none, and overwrites
   * its old blocks.
   */
  public static void relock(Path file, Supplier<@Nullable String> passphrase) throws IOException {
    HexFields plain = read(file, fields -> fields);
    if (!plain.kind().equals(CredentialSeed.KIND)) {
      var _ = Keyring.read(file);
    }
    rewrite(file, locked(plain, passphrase.get()));
  }

  /**
   * Writes a new, locked copy of a registrar's seed.
   *
   * @param passphrase is asked for the copy's, unless the seed has one of its own
   */
  public static void copySeedLocked(Path seed, Path copy, Supplier<String> passphrase)
      throws IOException {
    HexFields plain = read(seed, fields -> fields);
    Require.that(plain.kind().equals(CredentialSeed.KIND), seed + " is no registrar's secret.");
    locked(plain, Objects.requireNonNullElseGet(passphraseOf(seed), passphrase)).writeSecret(copy);
  }

  /** Puts other keys in the file, which stays as locked as it was. */
  static void replace(Path file, Keyring keys) throws IOException {
    rewrite(file, locked(keys.fields(), passphraseOf(file)));
  }

  /** The passphrase that the user gives for this file, or null if it has none. */
  public static @Nullable String passphraseOf(Path file) throws IOException {
    if (!HexFields.read(file, HexFields::kind).equals(LOCKED)) {
      return null;
    }
    // A mistyped one must not lock another file.
    var _ = HexFields.read(file, fields -> unlocked(file, fields));
    return Passphrase.of(file);
  }

  private static void rewrite(Path file, HexFields fields) throws IOException {
    Path real = file.toRealPath();
    try (SecretDraft draft = SecretDraft.open(real)) {
      draft.stream().write(fields.encode());
      HexFields.scrub(
          real,
          () -> draft.commitIf(written -> Ownership.keepGroupsAccess(written, real), ATOMIC_MOVE));
    }
  }

  private static HexFields locked(HexFields plain, @Nullable String passphrase) {
    if (passphrase == null) {
      return plain;
    }
    byte[] salt = PassphraseKey.newSalt();
    return new HexFields(LOCKED)
        .put("salt", salt)
        .put("sealed", crypt(Cipher.ENCRYPT_MODE, passphrase, salt, plain.encode()));
  }

  static HexFields unlocked(Path file, HexFields fields) {
    return fields.kind().equals(LOCKED)
        ? HexFields.decode(
            crypt(
                Cipher.DECRYPT_MODE, Passphrase.of(file), fields.get("salt"), fields.get("sealed")))
        : fields;
  }

  private static byte[] crypt(int mode, String passphrase, byte[] salt, byte[] input) {
    // Each salt gives a new key, which is used once, so the nonce can be zero.
    return new PassphraseKey(passphrase, salt)
        .crypt(mode, new byte[PassphraseKey.NONCE_BYTES], input);
  }
}
