package org.quorate.boardclient.journal;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.boardclient.journal.JournalSimulation.PlantedFault;
import org.quorate.boardclient.journal.JournalSimulation.Trouble;

/** Seeded runs of the {@link JournalSimulation}. {@code -Djournal.seeds=N} makes more. */
@Tag("simulator")
class JournalSimulationTest {
  private static final int SEEDS = Integer.getInteger("journal.seeds", 20);
  private static final Pattern WRONG =
      Pattern.compile("change is lost|was replaced|two copies differ");

  private static Registrars registrars;

  @BeforeAll
  static void setUp(@TempDir Path folder) throws IOException {
    registrars = new Registrars(folder);
  }

  private static int run(Trouble trouble, PlantedFault planted) throws IOException {
    int confirmed = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        confirmed += new JournalSimulation(registrars, trouble, planted, seed).run();
      } catch (AssertionError e) {
        if (planted == PlantedFault.NONE || WRONG.matcher(e.getMessage()).find()) {
          throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
        }
      }
    }
    return confirmed;
  }

  @ParameterizedTest
  @EnumSource
  void everyCopyHoldsOneChainWithAllThatWasConfirmed(Trouble trouble) throws IOException {
    int confirmed = run(trouble, PlantedFault.NONE);
    assertTrue(confirmed > 5 * SEEDS, "only " + confirmed + " changes were confirmed");
  }

  @ParameterizedTest
  @CsvSource({"LOSSES, EMPTY_IS_A_WITNESS", "LOSSES, ANSWERS_BEFORE_SYNC", "LIARS, ALL_GO_BACK"})
  void aPlantedFaultLosesAChange(Trouble trouble, PlantedFault planted) {
    assertThrows(AssertionError.class, () -> run(trouble, planted), planted::name);
  }
}
