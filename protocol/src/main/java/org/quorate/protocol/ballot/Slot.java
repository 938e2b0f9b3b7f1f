package org.quorate.protocol.ballot;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Schnorr;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * One authority's place in a ballot.
 *
 * @param serial what the authority drew for a fresh mask; otherwise empty
 * @param commitments C_j in a fresh slot, one for each of its {@link Pads} in a standby slot, and
 *     none in a clear slot
 * @param signature the authority's, on a fresh slot in a ballot; otherwise empty
 */
public record Slot(Kind kind, byte[] serial, List<byte[]> commitments, byte[] signature) {
  private static final byte[] NONE = {};

  // The byte that begins a slot.
  private static final int FRESH = 0;
  private static final int ONE_PAD = 1;
  private static final int CLEAR = 2;
  private static final int THREE_PADS = 3;

  /** Where the slot's mask came from. */
  public enum Kind {
    /** From the authority, in her session. */
    FRESH,
    /** From her credential, since the authority failed. */
    STANDBY,
    /** There is none, since the authority's table is wrong too. */
    CLEAR
  }

  public static Slot fresh(byte[] serial, byte[] commitment, byte[] signature) {
    return new Slot(Kind.FRESH, serial, List.of(commitment), signature);
  }

  public static Slot standby(List<byte[]> commitments) {
    return new Slot(Kind.STANDBY, NONE, List.copyOf(commitments), NONE);
  }

  public static Slot clear() {
    return new Slot(Kind.CLEAR, NONE, List.of(), NONE);
  }

  public boolean isFresh() {
    return kind == Kind.FRESH;
  }

  /** What the authority's table must hold for this standby slot. */
  public byte[] tableEntry() {
    return Pads.entry(commitments);
  }

  /** Reads every authority's slot, and refuses them if too many are not fresh. */
  public static List<Slot> readAll(Parameters parameters, ByteReader in, boolean signed) {
    List<Slot> slots = in.list(parameters.authorities(), _ -> read(parameters, in, signed));
    if (slots.size() - countFresh(slots) > parameters.maxStandby()) {
      throw in.malformed("more than " + parameters.maxStandby() + " slots are not fresh");
    }
    return slots;
  }

  public static int countFresh(List<Slot> slots) {
    int fresh = 0;
    for (Slot slot : slots) {
      fresh += slot.isFresh() ? 1 : 0;
    }
    return fresh;
  }

  /** Writes the slots, with signatures for a ballot and without for a commit or a challenge. */
  public static ByteWriter writeAll(ByteWriter out, List<Slot> slots, boolean signed) {
    for (Slot slot : slots) {
      slot.write(out, signed);
    }
    return out;
  }

  void write(ByteWriter out, boolean signed) {
    int code =
        switch (kind) {
          case FRESH -> FRESH;
          case STANDBY -> commitments.size() == 1 ? ONE_PAD : THREE_PADS;
          case CLEAR -> CLEAR;
        };
    out.u8(code).raw(serial).raw(commitments).raw(signed ? signature : NONE);
  }

  /** What an authority signs for a fresh slot. */
  public static byte[] statement(
      Manifest manifest, SessionName name, int authority, byte[] serial, byte[] commitment) {
    ByteWriter out = name.write(new ByteWriter().raw(manifest.id()));
    return out.u8(authority).raw(serial).raw(commitment).bytes();
  }

  /** That this fresh slot is the authority's, for this session. */
  public Schnorr.Claim claim(Manifest manifest, SessionName name, int authority) {
    return new Schnorr.Claim(
        manifest.signingKey(authority),
        Label.SLOT.text(),
        statement(manifest, name, authority, serial, commitments.getFirst()),
        signature);
  }

  private static Slot read(Parameters parameters, ByteReader in, boolean signed) {
    int code = in.u8();
    if (code == (parameters.pads() == 1 ? ONE_PAD : THREE_PADS)) {
      return standby(in.list(parameters.pads(), ByteReader::bytes32));
    }
    return switch (code) {
      case FRESH ->
          fresh(in.raw(Sizes.SERIAL), in.bytes32(), signed ? FieldCodec.signature(in) : NONE);
      case CLEAR -> clear();
      default -> throw in.malformed("a slot's kind is unknown in this election's version");
    };
  }
}
