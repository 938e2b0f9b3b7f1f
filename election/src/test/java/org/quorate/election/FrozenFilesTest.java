package org.quorate.election;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import javax.crypto.Cipher;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Sections;

/** The files that release 0.3.0 wrote at set-up are read, and written again byte for byte. */
class FrozenFilesTest {
  private static final Path FROZEN = Path.of("../testdata/vectors/set-up");

  @TempDir Path folder;

  private static byte[] frozen(String name) throws IOException {
    return Files.readAllBytes(FROZEN.resolve(name));
  }

  private Path privateCopy(String name) throws IOException {
    return Files.setPosixFilePermissions(
        Files.write(folder.resolve(name), frozen(name)),
        PosixFilePermissions.fromString("rw-------"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"authority", "replica", "officer"})
  void keysAndTheCardThatFollowsFromThem(String role) throws IOException {
    Keyring keys = Keyring.read(privateCopy(role + "-keys"));
    keys.write(folder.resolve("again"));
    assertArrayEquals(frozen(role + "-keys"), Files.readAllBytes(folder.resolve("again")));
    assertArrayEquals(frozen(role + "-card"), keys.card().encode());
    assertEquals(keys.card(), Card.decode(frozen(role + "-card")));
  }

  @Test
  void aLockedKeyFile() throws IOException {
    HexFields locked = HexFields.decode(frozen("locked-officer-keys"));
    assertArrayEquals(
        frozen("officer-keys"),
        new PassphraseKey("for tests only", locked.get("salt"))
            .crypt(Cipher.DECRYPT_MODE, new byte[PassphraseKey.NONCE_BYTES], locked.get("sealed")));
  }

  @Test
  void aLineOfALockedRegisterStartsWithItsNonce() {
    PassphraseKey key = new PassphraseKey("for tests only", new byte[16]);
    byte[] line = key.seal(new byte[] {7});
    assertArrayEquals(
        new byte[] {7},
        key.crypt(
            Cipher.DECRYPT_MODE,
            Arrays.copyOf(line, 12),
            Arrays.copyOfRange(line, 12, line.length)));
  }

  /** The order was computed from the specification, by another program. */
  @Test
  void theOrderOfTheRoll() {
    assertArrayEquals(
        new int[] {5, 6, 4, 7, 0, 3, 2, 1},
        CredentialSeed.rollOrder(new byte[32], Sections.single(1, 8, 0), _ -> 0));
  }

  @Test
  void theRegistrarsSeed() throws IOException {
    CredentialSeed.read(privateCopy("credential-seed"), Definition.decode(frozen("definition")))
        .write(folder.resolve("again"));
    assertArrayEquals(frozen("credential-seed"), Files.readAllBytes(folder.resolve("again")));
  }
}
