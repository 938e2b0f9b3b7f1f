package org.quorate.election;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyringTest {
  @TempDir Path dir;

  static Stream<Keyring> keyrings() {
    return Stream.of(
        AuthorityKeyring.generate(), ReplicaKeyring.generate(), OfficerKeyring.generate());
  }

  @ParameterizedTest
  @MethodSource("keyrings")
  void aKeyFileIsPrivateAndIsNeverReplaced(Keyring keys) throws IOException {
    Path file = dir.resolve("keys");
    keys.write(file);
    assertThrows(FileAlreadyExistsException.class, () -> OfficerKeyring.generate().write(file));

    assertEquals(keys.card(), Keyring.read(file).card());
    assertEquals("rw-------", PosixFilePermissions.toString(Files.getPosixFilePermissions(file)));
    try (Stream<Path> left = Files.list(dir)) {
      assertEquals(List.of(file), left.toList());
    }
    assertTrue(keys.toString().endsWith("Keyring[secret]"));
  }

  @ParameterizedTest
  @MethodSource("keyrings")
  void aCardAndAKeyFileAreNeverTakenForEachOther(Keyring keys) throws IOException {
    keys.write(dir.resolve("keys"));
    keys.card().write(dir.resolve("card"));
    assertEquals(keys.card().fingerprint(), Card.read(dir.resolve("card")).fingerprint());
    assertThrows(IllegalArgumentException.class, () -> Card.read(dir.resolve("keys")));
    assertThrows(IllegalArgumentException.class, () -> Keyring.read(dir.resolve("card")));
  }

  @Test
  void everyChangedByteAndEveryCutIsNoticedWithoutShowingASecret() throws IOException {
    AuthorityKeyring.generate().write(dir.resolve("keys"));
    byte[] whole = Files.readAllBytes(dir.resolve("keys"));
    for (int at = 0; at < whole.length - 1; at++) {
      byte[] changed = whole.clone();
      changed[at] = (byte) (whole[at] == '0' ? '1' : '0');
      for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, at))) {
        Exception e = assertThrows(IllegalArgumentException.class, () -> HexFields.decode(damaged));
        assertFalse(e.getMessage().matches("(?s).*[0-9a-f]{12}.*"), e.getMessage());
      }
    }
  }

  @Test
  void aCardSurvivesBeingPastedIntoAnEmail() throws IOException {
    Card card = ReplicaKeyring.generate().card();
    Path file = dir.resolve("card");
    card.write(file);
    Files.writeString(file, "\r\n" + Files.readString(file).replace("\n", " \r\n\r\n  "));
    assertEquals(card, Card.read(file));
  }

  @Test
  void aLaterVersionAsksForANewerRelease() {
    byte[] later = "quorate-officer-keys/2\ncheck 00\n".getBytes(US_ASCII);
    Exception e = assertThrows(IllegalArgumentException.class, () -> HexFields.decode(later));
    assertTrue(e.getMessage().contains("newer"));
  }

  @Test
  void erasingAlsoZeroesTheOldFilesBlocks() throws IOException {
    Path file = dir.resolve("keys");
    AuthorityKeyring.generate().write(file);
    int length = (int) Files.size(file);
    try (InputStream sameBlocks = Files.newInputStream(file)) {
      AuthorityKeyring.erase(file);

      assertTrue(AuthorityKeyring.read(file).secrets().isErased());
      assertArrayEquals(new byte[length], sameBlocks.readAllBytes());
    }
  }
}
