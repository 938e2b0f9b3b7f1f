package org.quorate.authority.issuing;

/**
 * Which of one replica's workers a server asks. It keeps to one while that answers, so that its
 * links do not grow with the workers. Thread-safe.
 */
final class WorkerChoice {
  private long turn;
  private int failures;

  /** Servers with different seats spread over the workers. */
  WorkerChoice(int seat) {
    turn = seat;
  }

  /** The worker's index, modulo their number. */
  synchronized long turn() {
    return turn;
  }

  synchronized void answered() {
    failures = 0;
  }

  /**
   * Moves on from a worker that failed, and says whether to ask the next at once. Once all have
   * failed in a row the replica is down, and there is no hurry.
   */
  synchronized boolean failed(long failedTurn, int workers) {
    if (failedTurn != turn) {
      return false;
    }
    turn++;
    failures = Math.min(workers, failures + 1);
    return failures < workers;
  }
}
