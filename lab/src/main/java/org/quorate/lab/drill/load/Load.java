package org.quorate.lab.drill.load;

import java.util.function.Consumer;
import org.quorate.lab.drill.LoadClock;

/** One share of a workload's arrivals, and what plays them. */
public interface Load extends AutoCloseable {
  /** Call it a few seconds before the start. */
  void connect();

  /** Returns when every attempt has ended, or has been given up as lost. */
  LoadSummary.WithHistory run(LoadClock clock, Consumer<String> say) throws InterruptedException;

  long receipts();

  /** How many attempts have begun and have no answer yet. */
  long waiting();

  @Override
  void close();
}
