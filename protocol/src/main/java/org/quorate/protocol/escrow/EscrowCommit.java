package org.quorate.protocol.escrow;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Half;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.encoding.Format;

/**
 * The body of step 3.
 *
 * @param veilHash hv
 * @param shares her part of them, with a {@link Half} for each ciphertext
 * @param first X~, Y~ and Z~
 * @param challengeHash hc
 */
public record EscrowCommit(
    List<Slot> slots,
    byte[] veilHash,
    Shares shares,
    byte[] residue,
    List<byte[]> first,
    byte[] challengeHash) {
  public static EscrowCommit decode(BallotShape shape, byte[] body) {
    return ByteReader.whole(
        "commit",
        body,
        in -> {
          List<Slot> slots = EscrowSlot.readAll(shape.parameters(), in, false);
          return new EscrowCommit(
              slots,
              in.bytes32(),
              Shares.read(shape, EscrowSlot.count(slots), in, Half.BYTES),
              in.bytes32(),
              in.list(EscrowBallot.FIRST_POINTS, ByteReader::bytes32),
              in.bytes32());
        });
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter(Format.ESCROW_BALLOT.typicalBytes());
    shares.write(Slot.writeAll(out, slots, false).raw(veilHash));
    return out.raw(residue).raw(first).raw(challengeHash).bytes();
  }
}
