package org.quorate.lab.drill.judge;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.quorate.lab.drill.load.LoadSummary;
import org.quorate.lab.drill.report.Usage;
import org.quorate.lab.drill.time.MachineTrace;
import org.quorate.lab.drill.workload.Fault;

/** Where a drill plays: on this machine, or on separate ones. */
public interface Stage {
  /** Blocks until every voter has finished. It may be called again, and from any thread. */
  void awaitVoters() throws IOException, InterruptedException;

  /** Blocks for as long as an order to close, which is due, must still wait. */
  default void holdClose() throws InterruptedException {}

  /** Sets the nodes' clocks so that they show this time at that second of the load. */
  default void setClocks(Instant shown, double atS) throws IOException {
    throw new UnsupportedOperationException("only a drill on one machine has a deadline");
  }

  /** What each load generator saw. Call it after {@link #awaitVoters}. */
  List<LoadSummary.WithHistory> histories() throws IOException, InterruptedException;

  /** Blocks until every fault has had its turn, and returns them as they happened. */
  List<Fault> awaitFaults() throws IOException, InterruptedException;

  /** What the nodes have used since the load began. */
  List<Usage> usage();

  /** What each machine that answers has done since then. */
  List<MachineTrace.WithSteps> traces();

  /** A line for each process that stopped although no fault stopped it. */
  List<String> crashes();

  /** False if the load is of ready-made ballots. */
  default boolean playsVoters() {
    return true;
  }

  /** Puts the nodes' logs in this folder, unless they are written there. */
  default void keepLogs(Path folder) throws IOException {}

  /** Says that the nodes are no longer needed. */
  void release() throws IOException;
}
