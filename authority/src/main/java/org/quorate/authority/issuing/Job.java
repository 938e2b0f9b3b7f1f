package org.quorate.authority.issuing;

import org.quorate.protocol.masking.CastingRequest;

/** Work for a server's arithmetic threads. */
sealed interface Job {
  /** What its sender's body holds of the heap while it waits. */
  default int bytes() {
    return 0;
  }

  /** A member's request, not yet authenticated. */
  record Signed(CastingRequest request, long connection, HeldRequest waiting) implements Job {
    @Override
    public int bytes() {
      return request.body().length;
    }
  }

  /** A posted ballot that this server has no seal for, not yet verified. */
  record Carried(int member, byte[] ballot, long connection, HeldRequest waiting) implements Job {
    @Override
    public int bytes() {
      return ballot.length;
    }
  }

  /** Something else that is too slow for an event loop. */
  record Chore(Runnable task) implements Job {}
}
