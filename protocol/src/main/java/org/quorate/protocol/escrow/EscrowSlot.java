package org.quorate.protocol.escrow;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Parameters;

/** The slot of an authority that gave no mask. Its share is among the ballot's {@link Shares}. */
public record EscrowSlot() implements Slot {
  private static final int CODE = 4;

  /** Reads every authority's slot. */
  static List<Slot> readAll(Parameters parameters, ByteReader in, boolean signed) {
    return Slot.readAll(parameters, in, signed, code -> code == CODE ? new EscrowSlot() : null);
  }

  static int count(List<Slot> slots) {
    return slots.size() - Slot.countFresh(slots);
  }

  @Override
  public Kind kind() {
    return Kind.ESCROW;
  }

  @Override
  public void write(ByteWriter out, boolean signed) {
    out.u8(CODE);
  }
}
