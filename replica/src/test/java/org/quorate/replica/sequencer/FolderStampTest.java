package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.FolderStamp;

class FolderStampTest {
  @TempDir Path dir;

  @Test
  void aFolderThatWasRenamedGivenOtherRightsOrDamagedIsNoCopy() throws IOException {
    Path first = Files.createDirectory(dir.resolve("first"));
    assertFalse(new FolderStamp(first).showsCopy());
    new FolderStamp(first).renew(1);
    Path folder = Files.move(first, dir.resolve("second"));
    Path stamp = folder.resolve("stamp");
    Files.setPosixFilePermissions(stamp, PosixFilePermissions.fromString("rw-------"));
    assertFalse(new FolderStamp(folder).showsCopy());

    byte[] whole = Files.readAllBytes(stamp);
    for (int bit = 0; bit < 8 * whole.length; bit++) {
      byte[] damaged = whole.clone();
      damaged[bit / 8] ^= (byte) (1 << bit % 8);
      Files.write(stamp, damaged);
      assertFalse(new FolderStamp(folder).showsCopy(), "bit " + bit);
    }
  }

  @Test
  void anOlderStampThatIsCopiedOverTheFileInPlaceShows() throws IOException {
    FolderStamp stamp = new FolderStamp(dir);
    Path file = dir.resolve("stamp");
    stamp.renew(1);
    byte[] backup = Files.readAllBytes(file);
    for (int size = 2; Arrays.equals(backup, Files.readAllBytes(file)); size++) {
      stamp.renew(size);
    }
    Files.write(file, backup);
    assertTrue(stamp.showsCopy());
  }

  @Test
  void aBackupOfHardLinksShowsOnceTheOriginalHasGoneOn() throws IOException {
    Path original = Files.createDirectory(dir.resolve("original"));
    Path backup = Files.createDirectory(dir.resolve("backup"));
    new FolderStamp(original).renew(1);
    Files.createLink(backup.resolve("stamp"), original.resolve("stamp"));
    assertFalse(new FolderStamp(original).showsCopy());

    new FolderStamp(original).renew(1);
    assertFalse(new FolderStamp(original).showsCopy());
    assertTrue(new FolderStamp(backup).showsCopy(), "the backup passes for the original");
  }
}
