package org.quorate.protocol;

import java.util.List;
import org.quorate.group.Schnorr;

/**
 * One authority's place in a ballot.
 *
 * @param serial what the authority drew for a fresh mask; otherwise empty
 * @param commitment C_j; the identity in a clear slot
 * @param signature the authority's, on a fresh slot in a ballot; otherwise empty
 */
public record Slot(Kind kind, byte[] serial, byte[] commitment, byte[] signature) {
  private static final byte[] NONE = {};

  /** Where the slot's mask came from. */
  public enum Kind {
    /** From the authority, in the booth. */
    FRESH(0),
    /** From her credential, since the authority failed. */
    STANDBY(1),
    /** There is none, since the authority's table is wrong too. */
    CLEAR(2);

    private final int code;

    Kind(int code) {
      this.code = code;
    }
  }

  public static Slot fresh(byte[] serial, byte[] commitment, byte[] signature) {
    return new Slot(Kind.FRESH, serial, commitment, signature);
  }

  public static Slot standby(byte[] commitment) {
    return new Slot(Kind.STANDBY, NONE, commitment, NONE);
  }

  public static Slot clear() {
    return new Slot(Kind.CLEAR, NONE, new byte[Sizes.POINT], NONE);
  }

  public boolean isFresh() {
    return kind == Kind.FRESH;
  }

  /** Reads every authority's slot, and refuses them if t or more are not fresh. */
  static List<Slot> readAll(Parameters parameters, Reader in, boolean signed) {
    List<Slot> slots = in.list(parameters.authorities(), _ -> read(in, signed));
    if (slots.size() - countFresh(slots) >= parameters.threshold()) {
      throw in.malformed("more than " + (parameters.threshold() - 1) + " slots are not fresh");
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

  /** Writes the slots, with signatures for a ballot and without for a commit or a challenge. */
  static Writer writeAll(Writer out, List<Slot> slots, boolean signed) {
    for (Slot slot : slots) {
      out.u8(slot.kind.code).raw(slot.serial);
      out.raw(slot.kind == Kind.CLEAR ? NONE : slot.commitment);
      out.raw(signed ? slot.signature : NONE);
    }
    return out;
  }

  /** What an authority signs for a fresh slot. */
  static byte[] statement(
      Manifest manifest, SessionName name, int authority, byte[] serial, byte[] commitment) {
    Writer out = name.write(new Writer().raw(manifest.idBytes()));
    return out.u8(authority).raw(serial).raw(commitment).bytes();
  }

  /** That this fresh slot is the authority's, for this session. */
  Schnorr.Claim claim(Manifest manifest, SessionName name, int authority) {
    return new Schnorr.Claim(
        manifest.signingKey(authority),
        Label.SLOT.text(),
        statement(manifest, name, authority, serial, commitment),
        signature);
  }

  private static Slot read(Reader in, boolean signed) {
    return switch (in.u8()) {
      case 0 -> fresh(in.raw(Sizes.SERIAL), in.bytes32(), signed ? in.signature() : NONE);
      case 1 -> standby(in.bytes32());
      case 2 -> clear();
      default -> throw in.malformed("a slot's kind is unknown");
    };
  }
}
