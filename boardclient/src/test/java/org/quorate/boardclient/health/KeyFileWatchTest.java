package org.quorate.boardclient.health;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.NodeFault;

class KeyFileWatchTest {
  @Test
  void itWarnsOfADamagedOrLostFileUntilThatIsPutBack(@TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("node.key"), "0123");
    try (KeyFileWatch watch = new KeyFileWatch(file, Assertions::fail)) {
      Files.writeString(file, "0133");
      assertEquals(List.of(NodeFault.Kind.KEY_FILE_CHANGED), faults(watch));
      Files.writeString(file, "0123");
      assertEquals(List.of(), faults(watch));
      Files.delete(file);
      assertEquals(List.of(NodeFault.Kind.KEY_FILE_CHANGED), faults(watch));
      assertEquals(200, watch.health().response().status());
    }
  }

  private static List<NodeFault.Kind> faults(KeyFileWatch watch) {
    watch.look();
    return watch.health().faults().stream().map(NodeFault::kind).toList();
  }
}
