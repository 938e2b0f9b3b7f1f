package org.quorate.election;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.Normalizer;
import java.util.Set;
import java.util.function.Function;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.IllegalBlockSizeException;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;
import org.jspecify.annotations.Nullable;
import org.quorate.base.PendingFile;
import org.slf4j.LoggerFactory;

/**
 * A party's key file, which may be locked by a passphrase. A locked one has the kind {@code
 * locked-keys}, and holds the plain file under AES-256-GCM, with a key from Argon2id.
 */
public final class KeyFile {
  private static final String LOCKED = "locked-keys";
  private static final int SALT_BYTES = 16;

  /**
   * RFC 9106's choice for little memory. The file does not name them, so it cannot ask for more.
   */
  private static final int MEMORY_KIB = 64 << 10;

  private static final int PASSES = 3;
  private static final int LANES = 4;

  /** File systems of memory sticks and discs, where a file cannot be made private. */
  private static final Set<String> WITHOUT_MODES =
      Set.of("vfat", "msdos", "exfat", "ntfs", "ntfs3", "fuseblk", "iso9660", "udf");

  private KeyFile() {}

  /**
   * Reads the keys, asking for the passphrase if need be. It refuses a file that others can read.
   */
  static <T> T read(Path file, Function<HexFields, T> meaning) throws IOException {
    T keys = HexFields.read(file, fields -> meaning.apply(unlocked(file, fields)));
    requirePrivate(file, "the key file");
    return keys;
  }

  /** Refuses a file that others can read, or warns if its disk has no modes. */
  public static void requirePrivate(Path file, String what) throws IOException {
    Set<PosixFilePermission> mode = Files.getPosixFilePermissions(file);
    if (mode.contains(PosixFilePermission.GROUP_READ)
        || mode.contains(PosixFilePermission.OTHERS_READ)) {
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

  /** Locks the file with another passphrase, or with none, and overwrites its old blocks. */
  public static void relock(Path file, Keyring keys, @Nullable String passphrase)
      throws IOException {
    Path real = file.toRealPath();
    try (PendingFile pending = PendingFile.openSecret(real)) {
      pending.write(0, locked(keys.fields(), passphrase).encode());
      HexFields.scrub(real, pending::commit);
    }
  }

  /** Puts other keys in the file, which stays as locked as it was. */
  static void replace(Path file, Keyring keys) throws IOException {
    boolean locked = HexFields.read(file, HexFields::kind).equals(LOCKED);
    relock(file, keys, locked ? Passphrase.of(file) : null);
  }

  private static HexFields locked(HexFields plain, @Nullable String passphrase) {
    if (passphrase == null) {
      return plain;
    }
    byte[] salt = new byte[SALT_BYTES];
    new SecureRandom().nextBytes(salt);
    return new HexFields(LOCKED)
        .put("salt", salt)
        .put("sealed", crypt(Cipher.ENCRYPT_MODE, passphrase, salt, plain.encode()));
  }

  private static HexFields unlocked(Path file, HexFields fields) {
    return fields.kind().equals(LOCKED)
        ? HexFields.decode(
            crypt(
                Cipher.DECRYPT_MODE, Passphrase.of(file), fields.get("salt"), fields.get("sealed")))
        : fields;
  }

  private static byte[] crypt(int mode, String passphrase, byte[] salt, byte[] input) {
    Argon2BytesGenerator argon = new Argon2BytesGenerator();
    argon.init(
        new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
            .withMemoryAsKB(MEMORY_KIB)
            .withIterations(PASSES)
            .withParallelism(LANES)
            .withSalt(salt)
            .build());
    byte[] key = new byte[32];
    argon.generateBytes(Normalizer.normalize(passphrase, Normalizer.Form.NFC).getBytes(UTF_8), key);
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      // Each salt gives a new key, which is used once, so the nonce can be zero.
      cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(128, new byte[12]));
      return cipher.doFinal(input);
    } catch (BadPaddingException | IllegalBlockSizeException e) {
      throw new IllegalArgumentException("the passphrase is wrong.", e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }
}
