package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Parameters;

/**
 * The slot of an authority that gave no mask.
 *
 * @param pads a commitment to each of her {@link Pads}; none in a clear slot
 */
public record StandbySlot(List<byte[]> pads) implements Slot {
  public static final StandbySlot CLEAR = new StandbySlot(List.of());

  // The byte that begins a slot.
  private static final int ONE_PAD = 1;
  private static final int NO_PAD = 2;
  private static final int THREE_PADS = 3;

  /** Reads every authority's slot. */
  static List<Slot> readAll(Parameters parameters, ByteReader in, boolean signed) {
    return Slot.readAll(
        parameters,
        in,
        signed,
        code -> {
          if (code == code(parameters.pads())) {
            return new StandbySlot(in.list(parameters.pads(), ByteReader::bytes32));
          }
          return code == NO_PAD ? CLEAR : null;
        });
  }

  /** The points that a slot of any kind carries. */
  public static List<byte[]> commitments(Slot slot) {
    return slot instanceof FreshSlot fresh
        ? List.of(fresh.commitment())
        : ((StandbySlot) slot).pads;
  }

  /** What the authority's table must hold for this standby slot. */
  public byte[] tableEntry() {
    return Pads.entry(pads);
  }

  @Override
  public Kind kind() {
    return pads.isEmpty() ? Kind.CLEAR : Kind.STANDBY;
  }

  @Override
  public void write(ByteWriter out, boolean signed) {
    out.u8(code(pads.size())).raw(pads);
  }

  private static int code(int pads) {
    return switch (pads) {
      case 0 -> NO_PAD;
      case 1 -> ONE_PAD;
      default -> THREE_PADS;
    };
  }
}
