package org.quorate.registrar;

import static org.quorate.registrar.OpenRoll.assertHolds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.registrar.store.Database;

class TemporaryFolderTest {
  static final class Opener {
    private Opener() {}

    public static void main(String[] args) throws IOException {
      new Database(Path.of(args[0])).close();
      System.out.println("the file opened");
    }
  }

  /** A missing folder stands for one mounted noexec: no library can be loaded from either. */
  @Test
  void aDatabaseOpensThoughNothingCanRunFromTheTemporaryFolder(@TempDir Path dir) throws Exception {
    Path file = Files.createFile(dir.resolve("register"));
    assertHolds(
        "the file opened",
        OtherProcess.output(Opener.class, file, "-Djava.io.tmpdir=" + dir.resolve("missing")));
  }
}
