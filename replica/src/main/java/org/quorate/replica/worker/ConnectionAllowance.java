package org.quorate.replica.worker;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How many unverified entries each connection may have in the main queue. Valid ones raise its
 * allowance and invalid ones cut it, so a flood soon has none while a busy booth has plenty.
 */
final class ConnectionAllowance {
  static final int INITIAL = 32;

  /** A sealer whose own replica has failed brings all its open posts at once. */
  static final int INITIAL_OF_AUTHORITY = 256;

  static final int MAX = 1024;

  /** A connection keeps its allowance while it has this many valid entries to each invalid one. */
  static final int PENALTY = 4;

  /** As many as a listener keeps open. */
  private static final int CONNECTIONS = 10_000;

  /** One connection's record. */
  static final class Account {
    final Echoes echoes = new Echoes();
    private int allowance;
    private int queued;

    private Account(int allowance) {
      this.allowance = allowance;
    }

    /** Takes a place in the main queue, if the allowance covers it. */
    synchronized boolean enter() {
      boolean covered = queued < allowance;
      queued += covered ? 1 : 0;
      return covered;
    }

    synchronized void leave() {
      queued--;
    }

    synchronized void judged(Admission.Verdict verdict) {
      allowance = Math.clamp(allowance + (verdict.admitted() ? 1L : -PENALTY), -PENALTY, MAX);
    }
  }

  private final Map<Long, Account> accounts =
      new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Long, Account> eldest) {
          return size() > CONNECTIONS;
        }
      };

  synchronized Account of(long connection, boolean authority) {
    return accounts.computeIfAbsent(
        connection, _ -> new Account(authority ? INITIAL_OF_AUTHORITY : INITIAL));
  }
}
