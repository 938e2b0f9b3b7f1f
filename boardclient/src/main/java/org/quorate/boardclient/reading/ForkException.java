package org.quorate.boardclient.reading;

import org.quorate.tlog.ForkEvidence;

/** Two certified heads conflict, so no history of this log can be trusted. */
public final class ForkException extends Exception {
  public ForkException(ForkEvidence evidence) {
    super("the board has forked: replicas " + evidence.doubleSigners() + " signed two histories");
  }
}
