package org.quorate.replica.duty;

import java.util.Arrays;
import org.quorate.base.Require;
import org.quorate.boardclient.posting.Duty;

/**
 * What a worker tells its sequencer's {@link DutyRoster}.
 *
 * @param worker its number, from 0
 * @param rate the ballots a second that are posted to it, whether or not it has room for them
 * @param fit whether it takes ballots, and the log orders them
 */
public record WorkerLoad(int worker, int cores, int rate, boolean fit) {
  public WorkerLoad {
    Require.that(worker >= 0 && cores > 0 && rate >= 0, "a worker's load is out of range");
  }

  /** Ballots a second that it is meant to take. */
  int capacity() {
    return Duty.rateFor(cores);
  }

  public String text() {
    return worker + " " + cores + " " + rate + " " + (fit ? 1 : 0);
  }

  /** Reads {@link #text}, or throws {@link IllegalArgumentException}. */
  public static WorkerLoad parse(String text) {
    int[] parts = Arrays.stream(text.split(" ", 4)).mapToInt(Integer::parseInt).toArray();
    Require.that(parts.length == 4, "a worker's load has four numbers");
    return new WorkerLoad(parts[0], parts[1], parts[2], parts[3] == 1);
  }
}
