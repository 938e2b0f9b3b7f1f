package org.quorate.replica.whole;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.replica.SourceEdit;

/** The quick fixed set of seeds, and the proof that this simulator can fail. */
@Tag("simulator")
class WholeBoardTest {
  private static SimElection election;
  private static SimLoader product;

  @TempDir Path folder;

  @BeforeAll
  static void create(@TempDir Path shared) throws IOException {
    election = SimElection.create(shared);
    product = new SimLoader(shared);
  }

  private long run(SimLoader code, SimElection keys, long seed) throws Throwable {
    try {
      return (long)
          code.loadClass(BoardRun.class.getName())
              .getMethod("run", SimElection.class, Path.class, long.class)
              .invoke(null, keys, Files.createTempDirectory(folder, "run").toRealPath(), seed);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  static LongStream seeds() {
    return LongStream.range(
        Long.getLong("quorate.simulator.from", 0), Long.getLong("quorate.simulator.to", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @ResourceLock("product")
  void aSeedKeepsEveryPromise(long seed) throws Throwable {
    run(product, election, seed);
  }

  @ParameterizedTest
  @CsvSource({
    "100,all",
    "500,all",
    "2000,all",
    "5000,all",
    "100,replica",
    "2000,replica",
    "5000,replica",
    "5000,workers"
  })
  @ResourceLock("product")
  void slowDisksSlowTheBoardInProportion(int syncMs, String slow) throws Throwable {
    long median =
        (long)
            product
                .loadClass(SlowDiskRun.class.getName())
                .getMethod("run", SimElection.class, Path.class, int.class, String.class)
                .invoke(null, election, folder.toRealPath(), syncMs, slow);
    System.out.printf("syncs of %d ms at %s: median wait %d ms%n", syncMs, slow, median);
    assertTrue(median < 10L * syncMs, "the median wait is " + median + " ms");
  }

  /** B2280. Three ballots stay in the open bundle, and 254 complete the first. */
  @ParameterizedTest
  @ValueSource(ints = {3, 254})
  @ResourceLock("product")
  void aTricklerDoesNotProlongAnOutage(int missed) throws Throwable {
    long tookMs =
        (long)
            product
                .loadClass(TricklerRun.class.getName())
                .getMethod("run", SimElection.class, Path.class, int.class)
                .invoke(null, election, folder.toRealPath(), missed);
    System.out.printf("%d ballots missed: healthy %d ms after the outage%n", missed, tookMs);
    assertTrue(tookMs < 20_000, "it was healthy " + tookMs + " ms after the outage");
  }

  @Test
  @ResourceLock("product")
  void aSeedGivesTheSameRunWhateverTheKeys() throws Throwable {
    SimElection other = SimElection.create(folder.resolve("other"));
    assertEquals(run(product, election, 1), run(product, other, 1));
  }

  @Test
  void workForTheCommonPoolIsSimulatedToo() throws Throwable {
    new SourceEdit("replica/worker", "ReadPool", "(task, pool)", "(task)").compileInto(folder);
    run(new SimLoader(folder), election, 1);
  }

  @ParameterizedTest
  @EnumSource
  void findsAPlantedBug(WorkerBug bug) throws IOException {
    bug.edit().compileInto(folder);
    SimLoader changed = new SimLoader(folder);
    AssertionError found =
        assertThrows(
            AssertionError.class,
            () -> {
              for (long seed = 0; seed < 30; seed++) {
                run(changed, election, seed);
              }
            });
    System.out.println(bug + ": " + found.getMessage());
  }
}
