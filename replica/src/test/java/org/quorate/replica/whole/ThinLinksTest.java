package org.quorate.replica.whole;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ten replicas on links of 1 Mbit/s. The times are simulated. */
@Tag("simulator")
class ThinLinksTest {
  /** B1792. */
  @Test
  void receiptsComeSoonAfterEveryReplicaHasCrashedInABurst(@TempDir Path folder) throws Throwable {
    SimElection election =
        SimElection.create(folder.resolve("election"), Duration.ofDays(1), 10, 1, 18);
    long[] waits =
        (long[])
            new SimLoader(folder)
                .loadClass(ThinLinksRun.class.getName())
                .getMethod(
                    "run", SimElection.class, Path.class, long.class, int.class, boolean.class)
                .invoke(null, election, folder.toRealPath(), 1L, 3000, true);
    long last = waits[waits.length - 1];
    String seen =
        "the first receipt came after %d ms, and the last after %d".formatted(waits[0], last);
    System.out.println(seen);
    assertTrue(waits[0] < 15_000 && last < 60_000, seen);
  }
}
