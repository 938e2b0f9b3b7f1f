package org.quorate.protocol.escrow;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;

/**
 * A ballot of version 3.
 *
 * @param first X, Y and Z
 */
public record EscrowBallot(
    SessionName name,
    List<Slot> slots,
    Veil veil,
    Shares shares,
    List<byte[]> first,
    EscrowProof proof,
    byte[] seal)
    implements Ballot {
  /** X, Y and Z. */
  static final int FIRST_POINTS = 3;

  /** Reads a ballot entry, with no curve arithmetic. */
  public static EscrowBallot decode(Parameters parameters, byte[] entry) {
    return Format.ESCROW_BALLOT.read(
        entry,
        in -> {
          SessionName name = SessionName.read(parameters, in);
          BallotShape shape = parameters.shape(name.member());
          List<Slot> slots = EscrowSlot.readAll(parameters, in, true);
          int escrowSlots = EscrowSlot.count(slots);
          EscrowBallot ballot =
              new EscrowBallot(
                  name,
                  slots,
                  new Veil(in.bytes32()),
                  Shares.read(shape, escrowSlots, in),
                  in.list(FIRST_POINTS, ByteReader::bytes32),
                  EscrowProof.read(shape, escrowSlots > 0, in),
                  FieldCodec.signature(in));
          var _ = FieldCodec.signature(in);
          return ballot;
        });
  }

  @Override
  public byte[] unsigned() {
    ByteWriter out = Slot.writeAll(name.write(Format.ESCROW_BALLOT.writer()), slots, true);
    return proof.write(shares.write(out.raw(veil.seed())).raw(first)).raw(seal).bytes();
  }
}
