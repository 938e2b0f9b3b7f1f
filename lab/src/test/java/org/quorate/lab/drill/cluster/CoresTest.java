package org.quorate.lab.drill.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CoresTest {
  private static final String STATUS = "Name:\tjava\nCpus_allowed_list:\t0-2,5,8-9\n";

  @Test
  void theServersGetTheLastCoresAndTheVotersTheRest() {
    assertEquals(
        new Cores.Split(new Cores(List.of(5, 8, 9)), new Cores(List.of(0, 1, 2))),
        Cores.split(STATUS, 3));
    assertThrows(IllegalArgumentException.class, () -> Cores.split(STATUS, 6));
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aRunningProcessIsConfined() throws IOException {
    Cores one = Cores.split(1).servers();
    Process shell = new ProcessBuilder("sh", "-c", "read _; cat /proc/$$/status").start();
    one.confine(shell);
    shell.getOutputStream().close();
    String wanted = "Cpus_allowed_list:\t" + one.numbers().getFirst();
    assertTrue(shell.inputReader().lines().anyMatch(wanted::equals));
  }
}
