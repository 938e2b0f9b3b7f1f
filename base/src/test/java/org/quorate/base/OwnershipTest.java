package org.quorate.base;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Root writes among another user's files. */
class OwnershipTest {
  @TempDir Path dir;

  @BeforeEach
  void requireRoot() throws IOException {
    assumeTrue(Files.getAttribute(dir, "unix:uid").equals(0), "only root can give files away");
  }

  private static Path give(Path path, String mode) throws IOException {
    Files.setAttribute(path, "unix:uid", 1234);
    Files.setAttribute(path, "unix:gid", 2345);
    return Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(mode));
  }

  private void assertAccess(String expected, String name) throws IOException {
    Path path = dir.resolve(name);
    assertEquals(
        expected,
        "%s:%s %s"
            .formatted(
                Files.getAttribute(path, "unix:uid"),
                Files.getAttribute(path, "unix:gid"),
                PosixFilePermissions.toString(Files.getPosixFilePermissions(path))));
  }

  @Test
  void newFilesBelongToTheOwnerOfTheirFolderUnlessTheyAreSecret() throws IOException {
    give(dir, "rwx------");
    PendingFile.replace(dir.resolve("a/b/public"), new byte[1]);
    SecretDraft.create(dir.resolve("secret"), new byte[1]);
    PendingFile.replaceSecret(dir.resolve("keys"), new byte[1]);
    PendingFile.replacePrivate(dir.resolve("state"), new byte[1]);
    InPlace.change(dir.resolve("changed"), _ -> {});
    assertAccess("1234:2345 rw-r--r--", "a/b/public");
    assertAccess("0:0 rw-------", "secret");
    assertAccess("0:0 rw-------", "keys");
    assertAccess("1234:2345 rw-------", "state");
    assertAccess("1234:2345 rw-r--r--", "changed");
  }

  @Test
  void aFileThatIsReplacedOrServedPassesItsOwnerOn() throws IOException {
    Path keys = give(Files.createFile(dir.resolve("keys")), "rw-r-----");
    try (SecretDraft draft = SecretDraft.open(keys)) {
      draft.commitIf(
          made -> Ownership.keepGroupsAccess(made, keys), StandardCopyOption.ATOMIC_MOVE);
    }
    Ownership.PRIVATE.open(dir.resolve("keys.lock"), keys).close();
    assertAccess("1234:2345 rw-r-----", "keys");
    assertAccess("1234:2345 rw-------", "keys.lock");
  }

  @Test
  void aStrangerGetsNoSecretByLeavingAFileInASharedFolder() throws IOException {
    give(dir, "rwxrwxrwx");
    Path codes = give(Files.createFile(dir.resolve("codes")), "rw-rw-rw-");
    PendingFile.replaceSecret(codes, new byte[1]);
    assertAccess("0:0 rw-------", "codes");
  }
}
