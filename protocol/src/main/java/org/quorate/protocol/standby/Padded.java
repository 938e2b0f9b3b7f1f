package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.masking.Mask;
import org.quorate.protocol.masking.VoterSession;

/** A slot with its pads and their commitments. A fresh or clear slot's mask counts as one pad. */
record Padded(Slot slot, List<Mask> pads, List<Point> commitments) implements VoterSession.Filled {
  static Padded of(VoterSession.Filled filled) {
    return filled instanceof VoterSession.Fresh fresh
        ? new Padded(fresh.slot(), List.of(fresh.mask()), List.of(fresh.commitment()))
        : (Padded) filled;
  }
}
