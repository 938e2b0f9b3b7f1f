package org.quorate.wire;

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

class DataFolderTest {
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
