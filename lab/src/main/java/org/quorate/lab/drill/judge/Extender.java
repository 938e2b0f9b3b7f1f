package org.quorate.lab.drill.judge;

import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;
import org.quorate.election.ExtensionFiles;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.workload.PlannedDeadline;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;

/** Plays the operators who sign a later deadline. */
public final class Extender {
  private Extender() {}

  /**
   * Leaves exactly t signatures where {@code quorate election extend} does with every node down.
   */
  public static boolean play(
      Workload workload, LocalElection election, LoadClock clock, Consumer<String> say)
      throws IOException, InterruptedException {
    PlannedDeadline planned = workload.deadline();
    Double atS = planned == null ? null : planned.extendAtS();
    if (planned == null || atS == null) {
      return false;
    }
    clock.sleepUntil(atS);
    Instant later = planned.last(election.folder().definition());
    ExtensionFiles files = new ExtensionFiles(election.folder().manifest(), election.electionDir());
    for (int j = 1; j <= Workload.THRESHOLD; j++) {
      files.write(election.extension(j, later));
    }
    say.accept("%d authorities have signed a later deadline".formatted(Workload.THRESHOLD));
    return true;
  }
}
