package org.quorate.lab.drill.lights;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.drill.workload.LightFault;
import org.quorate.lab.drill.workload.LightFault.How;

final class LyingHostTest {
  @TempDir Path folder;
  private int second;

  @Test
  void eachFaultShowsWhatItShouldAndOnlyWhileItLasts() throws IOException {
    List<LightFault> faults =
        List.of(
            new LightFault(1, How.WITHHOLD, null, 2.0),
            new LightFault(4, How.FREEZE, null, 2.0),
            new LightFault(7, How.REPLAY, 5.0, 2.0));
    LyingHost host = new LyingHost(folder, faults, () -> second);
    Path file = folder.resolve("lights");
    List<Integer> read = new ArrayList<>();
    for (; second < 10; second++) {
      host.put("lights", new byte[] {(byte) second});
      host.refresh();
      read.add(Files.exists(file) ? (int) Files.readAllBytes(file)[0] : -1);
    }
    assertEquals(List.of(0, -1, -1, 3, 3, 3, 6, 2, 3, 9), read);
  }
}
