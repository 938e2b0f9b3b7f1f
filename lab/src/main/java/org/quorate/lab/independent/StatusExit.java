package org.quorate.lab.independent;

import java.util.stream.Stream;
import org.quorate.lab.independent.Launcher.Ran;

/** What the manual says that the exit codes of {@code quorate status} mean, from worst to best. */
enum StatusExit {
  /** The voting or the count cannot go on. */
  STOPPED(1),
  /** It goes on, and one more failure would stop it. */
  NO_MARGIN(3),
  /** It goes on with nodes to spare, or the count is done. */
  WELL(0);

  final int code;

  StatusExit(int code) {
    this.code = code;
  }

  /** Any other code ends the scenario, since the command itself has failed. */
  static StatusExit of(Ran status) {
    return Stream.of(values())
        .filter(exit -> exit.code == status.status())
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("`status` gave no verdict: " + status));
  }

  /** The promise for an election in which so many more nodes can fail, or below 0 must return. */
  static StatusExit withSpare(long nodes) {
    return nodes < 0 ? STOPPED : nodes == 0 ? NO_MARGIN : WELL;
  }

  boolean goesOn() {
    return this != STOPPED;
  }
}
