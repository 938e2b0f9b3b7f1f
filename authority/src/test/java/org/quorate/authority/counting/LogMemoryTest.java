package org.quorate.authority.counting;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.Fixture;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Tile;

@EnabledOnOs(OS.LINUX)
class LogMemoryTest {
  /** It opens like any file, and its first page can be neither read nor written. */
  private static final Path BAD_BLOCK = Path.of("/proc/self/mem");

  private static final List<Hash> TILE =
      IntStream.range(0, Tile.WIDTH).mapToObj(i -> Merkle.leaf(new byte[] {(byte) i})).toList();

  @TempDir Path folder;

  private LogMemory open() throws IOException {
    var policy = new Fixture(folder.resolve("set-up"), 1).manifest.policy();
    return new LogMemory(folder, "head", "leaves", policy);
  }

  @Test
  void leavesThatCannotBeWrittenInPlaceMoveToANewFile() throws IOException {
    LogMemory memory = open();
    Path bad = Files.createSymbolicLink(folder.resolve("bad"), BAD_BLOCK);
    Files.move(bad, folder.resolve("leaves"), ATOMIC_MOVE);
    assertFalse(memory.holdsTile(0, Merkle.root(TILE)));
    memory.addLeaves(0, Hash.join(TILE));
    assertTrue(memory.holdsTile(0, Merkle.root(TILE)));
  }

  @Test
  void aWriteThatStillFailsNamesTheFile() throws IOException {
    LogMemory memory = open();
    Files.delete(folder.resolve("leaves"));
    Files.createDirectory(folder.resolve("leaves"));
    String why =
        assertThrows(IOException.class, () -> memory.addLeaves(0, new byte[0])).getMessage();
    assertTrue(why.startsWith("cannot write " + folder.resolve("leaves")), why);
  }
}
