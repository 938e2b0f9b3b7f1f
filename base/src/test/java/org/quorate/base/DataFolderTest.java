package org.quorate.base;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Syncs;

class DataFolderTest {
  @Test
  void aFolderServesOneRoleNumberAndElection(@TempDir Path path) throws IOException {
    try (DataFolder folder = DataFolder.open(path)) {
      folder.write("sums-0123", new byte[1]);
      assertThrows(IOException.class, () -> folder.claim("replica", "aa", 1));
      folder.claim("authority", "aa", 1);
      folder.claim("authority", "aa", 1);
      assertThrows(IOException.class, () -> folder.claim("authority", "aa", 2));
      assertThrows(IOException.class, () -> folder.claim("authority", "bb", 1));
      assertTrue(
          assertThrows(IOException.class, () -> folder.claim("replica", "aa", 1))
              .getMessage()
              .contains("authority 1 of the election aa"));
    }
  }

  /** Its last holder may have been killed between a rename and the folder's sync. */
  @Test
  void theNamesThatAnEarlierHolderLeftAreSynced(@TempDir Path path) throws Exception {
    Files.write(path.resolve("ballot"), new byte[1]);
    Syncs syncs = Syncs.during(() -> DataFolder.open(path).close());
    assertTrue(syncs.synced().contains(path.toRealPath()), "the folder is not synced");
  }

  @Test
  void aFolderIsPrivateAndHasOneHolderAtATime(@TempDir Path parent) throws IOException {
    Path path = parent.resolve("data");
    try (DataFolder first = DataFolder.open(path)) {
      first.write("state", new byte[] {1, 2, 3});
      first.write("state", new byte[] {4});
      assertTrue(
          assertThrows(IOException.class, () -> DataFolder.open(path))
              .getMessage()
              .contains("another process"));
    }
    try (DataFolder second = DataFolder.open(path)) {
      assertEquals(
          "rw-------",
          PosixFilePermissions.toString(Files.getPosixFilePermissions(second.resolve("state"))));
      assertArrayEquals(new byte[] {4}, Files.readAllBytes(second.resolve("state")));
      assertEquals("rwx------", PosixFilePermissions.toString(Files.getPosixFilePermissions(path)));
    }
  }
}
