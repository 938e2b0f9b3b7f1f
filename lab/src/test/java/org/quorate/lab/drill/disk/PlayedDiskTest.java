package org.quorate.lab.drill.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlayedDiskTest {
  private volatile DiskState state = new DiskState(0, Long.MAX_VALUE);

  @Test
  void aFullDiskRefusesToGrowUntilSomethingIsDeleted(@TempDir Path real) throws IOException {
    Path folder = PlayedDisk.at(real, () -> state);
    Files.write(Files.createDirectory(folder.resolve("old")).resolve("a"), new byte[900]);
    state = new DiskState(0, 1000);
    assertEquals(100, Files.getFileStore(folder).getUsableSpace());
    Files.write(folder.resolve("b"), new byte[100]);
    Files.write(folder.resolve("b"), new byte[100], StandardOpenOption.WRITE);
    IOException full =
        assertThrows(IOException.class, () -> Files.write(folder.resolve("c"), new byte[1]));
    assertEquals("No space left on device", full.getMessage());

    try (Stream<Path> listed = Files.list(folder.resolve("old"))) {
      List<Path> files = listed.toList();
      assertEquals(List.of(folder.resolve("old/a")), files);
      Files.delete(files.getFirst());
    }
    Files.write(folder.resolve("c"), new byte[900]);
    assertEquals(900, Files.size(real.resolve("c")));
  }

  @Test
  void aSyncTakesAtLeastItsDelay(@TempDir Path real) throws IOException {
    Path folder = PlayedDisk.at(real, () -> state);
    try (FileChannel parent = FileChannel.open(folder.resolve("file").getParent())) {
      state = new DiskState(50, Long.MAX_VALUE);
      long began = System.nanoTime();
      parent.force(true);
      assertTrue(System.nanoTime() - began >= 50_000_000);
    }
  }
}
