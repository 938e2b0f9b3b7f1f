package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;

/**
 * A ballot of version 1 or 2.
 *
 * @param session E
 * @param shares the masked shares y, by authority and then by lane
 * @param seal the sealer's signature
 */
public record StandbyBallot(
    int member,
    int sealer,
    byte[] session,
    List<Slot> slots,
    FirstMove first,
    List<Scalar> shares,
    Scalar tau,
    Responses responses,
    byte[] seal)
    implements Ballot {

  /** Reads a ballot entry, with no curve arithmetic. */
  public static StandbyBallot decode(Parameters parameters, byte[] entry) {
    return Format.BALLOT.read(
        entry,
        in -> {
          SessionName name = SessionName.read(parameters, in);
          StandbyBallot ballot =
              new StandbyBallot(
                  name.member(),
                  name.sealer(),
                  name.id(),
                  StandbySlot.readAll(parameters, in, true),
                  FirstMove.read(in),
                  FieldCodec.scalars(in, parameters.authorities() * parameters.lanes()),
                  FieldCodec.scalar(in),
                  Responses.read(parameters.allPapers(), in),
                  FieldCodec.signature(in));
          var _ = FieldCodec.signature(in);
          return ballot;
        });
  }

  @Override
  public SessionName name() {
    return new SessionName(member, sealer, session);
  }

  @Override
  public byte[] unsigned() {
    ByteWriter out = Slot.writeAll(name().write(Format.BALLOT.writer()), slots, true);
    out.raw(first.points()).raw(FieldCodec.encode(shares)).raw(tau.encode());
    return responses.write(out).raw(seal).bytes();
  }
}
