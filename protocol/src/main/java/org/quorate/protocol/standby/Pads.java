package org.quorate.protocol.standby;

import java.util.Arrays;
import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * How a standby slot's mask differs from ballot to ballot. The member has three pads for each
 * authority, and her mask is their polynomial at a point x that honest authorities make new. Any
 * three of her ballots then have independent masks. Version 1 has one pad, which repeats.
 */
public final class Pads {
  private Pads() {}

  /** A standby table's entry, from the commitments to its pads. */
  public static byte[] entry(List<byte[]> commitments) {
    if (commitments.size() == 1) {
      return commitments.getFirst();
    }
    return Arrays.copyOf(Hashes.hash(Label.STANDBY_ENTRY.begin().raw(commitments)), Sizes.HASH);
  }

  /**
   * x, which holds nothing that the voter drew. It is zero where no slot depends on it, which saves
   * most ballots the hash.
   */
  public static Scalar x(Manifest manifest, SessionName name, List<Slot> slots) {
    if (slots.stream().allMatch(slot -> StandbySlot.commitments(slot).size() <= 1)) {
      return Scalar.ZERO;
    }
    ByteWriter input = name.write(Label.STANDBY_POINT.begin().raw(manifest.id()));
    for (int j = 1; j <= slots.size(); j++) {
      Slot slot = slots.get(j - 1);
      if (slot.isFresh()) {
        slot.write(input.u8(j), false);
      }
    }
    return Hashes.scalar(input);
  }
}
