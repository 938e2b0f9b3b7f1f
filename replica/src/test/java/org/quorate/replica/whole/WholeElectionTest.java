package org.quorate.replica.whole;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.quorate.replica.SourceEdit;

/** A few seeds of {@link ElectionRun}, and the proof that it can fail. */
@Tag("simulator")
class WholeElectionTest {
  private static SimElection election;
  private static SimLoader product;

  @TempDir Path folder;

  @BeforeAll
  static void create(@TempDir Path shared) throws IOException {
    election = SimElection.create(shared, Duration.ofSeconds(270));
    product = new SimLoader(shared);
  }

  private void run(SimLoader code, long seed) throws Throwable {
    try {
      code.loadClass(ElectionRun.class.getName())
          .getMethod("run", SimElection.class, Path.class, long.class)
          .invoke(null, election, Files.createTempDirectory(folder, "run").toRealPath(), seed);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  static LongStream seeds() {
    return LongStream.range(
        Long.getLong("quorate.simulator.from", 0), Long.getLong("quorate.simulator.to", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @ResourceLock("product")
  void statusIsTrueAndTheCloseGivesOneTally(long seed) throws Throwable {
    run(product, seed);
  }

  @ParameterizedTest
  @CsvSource({
    "operations, StatusProblems, if (!orders &&, if (false &&, whether she is served",
    "authority/closing, DeadlineSigner, willing.tell();, '', no tally comes"
  })
  void findsAPlantedBug(String place, String type, String right, String wrong, String finding)
      throws IOException {
    new SourceEdit(place, type, right, wrong).compileInto(folder);
    SimLoader changed = new SimLoader(folder);
    Executable seeds =
        () -> {
          for (long seed = 6; seed < 12; seed++) {
            run(changed, seed);
          }
        };
    String found = assertThrows(AssertionError.class, seeds).getMessage();
    assertTrue(found.contains(finding), found);
  }
}
