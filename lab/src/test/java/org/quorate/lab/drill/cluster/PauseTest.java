package org.quorate.lab.drill.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.DataFolder;

@Timeout(120)
class PauseTest {
  private static final int PAUSES = 200;

  /** Replaces one file again and again, as a node does its checkpoint, while the test lives. */
  static final class Writer {
    private Writer() {}

    public static void main(String[] args) throws IOException {
      try (DataFolder folder = DataFolder.open(Path.of(args[0]))) {
        System.out.println();
        while (ProcessHandle.current().parent().map(ProcessHandle::pid).orElse(0L)
            == Long.parseLong(args[1])) {
          folder.write("sums", new byte[3000]);
        }
      }
    }
  }

  /** A rollback copies a paused node's folder, which fails if a file is renamed meanwhile. */
  @Test
  void everyThreadHasStoppedWhenAPauseBegins(@TempDir Path folder) throws Exception {
    List<String> arguments = List.of(folder.toString(), "" + ProcessHandle.current().pid());
    Process writer =
        new ProcessBuilder(new Jvm(List.of("-Xmx96m")).command(Writer.class, arguments)).start();
    try {
      assertEquals('\n', writer.getInputStream().read());
      for (int i = 0; i < PAUSES; i++) {
        try (Pause _ = new Pause(writer.pid())) {
          assertEquals(List.of("State:\tT (stopped)"), states(writer), "pause " + i);
        }
      }
    } finally {
      writer.destroyForcibly().waitFor();
    }
  }

  private static List<String> states(Process process) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads.toList()) {
        lines.addAll(Files.readAllLines(thread.resolve("status")));
      }
    }
    return lines.stream().filter(line -> line.startsWith("State:")).distinct().toList();
  }
}
