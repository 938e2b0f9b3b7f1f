package org.quorate.protocol.ballot;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Schnorr;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;

/**
 * A commitment to the mask that an authority gave in the member's session.
 *
 * @param serial what the authority drew for this mask
 * @param commitment C_j
 * @param signature the authority's; empty in a bare slot
 */
public record FreshSlot(byte[] serial, byte[] commitment, byte[] signature) implements Slot {
  /** The byte that begins a fresh slot. */
  static final int CODE = 0;

  private static final byte[] NONE = {};

  static FreshSlot read(ByteReader in, boolean signed) {
    return new FreshSlot(
        in.raw(Sizes.SERIAL), in.bytes32(), signed ? FieldCodec.signature(in) : NONE);
  }

  /** An authority's slot, which the caller knows to be fresh. */
  public static FreshSlot of(List<Slot> slots, int authority) {
    return (FreshSlot) slots.get(authority - 1);
  }

  /** What an authority signs for a fresh slot. */
  public static byte[] statement(
      Manifest manifest, SessionName name, int authority, byte[] serial, byte[] commitment) {
    ByteWriter out = name.write(new ByteWriter().raw(manifest.id()));
    return out.u8(authority).raw(serial).raw(commitment).bytes();
  }

  /** That this slot is the authority's, for this session. */
  public Schnorr.Claim claim(Manifest manifest, SessionName name, int authority) {
    return new Schnorr.Claim(
        manifest.signingKey(authority),
        Label.SLOT.text(),
        statement(manifest, name, authority, serial, commitment),
        signature);
  }

  @Override
  public Kind kind() {
    return Kind.FRESH;
  }

  @Override
  public void write(ByteWriter out, boolean signed) {
    out.u8(CODE).raw(serial).raw(commitment).raw(signed ? signature : NONE);
  }
}
