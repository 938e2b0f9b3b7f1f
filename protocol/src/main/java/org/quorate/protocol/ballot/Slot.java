package org.quorate.protocol.ballot;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.Parameters;

/** One authority's place in a ballot. All versions have {@link FreshSlot}s, and one other way. */
public interface Slot {
  /** What hides the authority's share. */
  enum Kind {
    /** A mask from the authority, in her session. */
    FRESH,
    /** In versions 1 and 2, a mask from her credential, since the authority failed. */
    STANDBY,
    /** In versions 1 and 2, nothing, since the authority's table is wrong too. */
    CLEAR,
    /** From version 3, encryption to the authority, which gave no mask. */
    ESCROW
  }

  /** Reads the rest of a slot that is not fresh. */
  interface OtherReader {
    /** Returns null if the version has no slot that begins with this byte. */
    @Nullable Slot read(int code);
  }

  Kind kind();

  /** Writes the slot, with its signature for a ballot and bare for a commit or a challenge. */
  void write(ByteWriter out, boolean signed);

  default boolean isFresh() {
    return kind() == Kind.FRESH;
  }

  /** Reads every authority's slot, and refuses them if too many are not fresh. */
  static List<Slot> readAll(
      Parameters parameters, ByteReader in, boolean signed, OtherReader others) {
    List<Slot> slots =
        in.list(
            parameters.authorities(),
            _ -> {
              int code = in.u8();
              Slot slot = code == FreshSlot.CODE ? FreshSlot.read(in, signed) : others.read(code);
              if (slot == null) {
                throw in.malformed("a slot's kind is unknown in this election's version");
              }
              return slot;
            });
    if (slots.size() - countFresh(slots) > parameters.maxAbsent()) {
      throw in.malformed("more than " + parameters.maxAbsent() + " slots are not fresh");
    }
    return slots;
  }

  static int countFresh(List<Slot> slots) {
    int fresh = 0;
    for (Slot slot : slots) {
      fresh += slot.isFresh() ? 1 : 0;
    }
    return fresh;
  }

  /** The authorities whose slots are of this kind, in order. */
  static List<Integer> authorities(List<Slot> slots, Kind kind) {
    List<Integer> found = new ArrayList<>(slots.size());
    for (int j = 1; j <= slots.size(); j++) {
      if (slots.get(j - 1).kind() == kind) {
        found.add(j);
      }
    }
    return found;
  }

  static ByteWriter writeAll(ByteWriter out, List<Slot> slots, boolean signed) {
    for (Slot slot : slots) {
      slot.write(out, signed);
    }
    return out;
  }
}
