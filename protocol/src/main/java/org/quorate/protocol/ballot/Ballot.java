package org.quorate.protocol.ballot;

import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.roll.MemberMessage;

/**
 * A ballot, without the member's signature that ends its log entry. Holding one shows only that it
 * is well formed; {@link BallotVerifier} shows that it is valid.
 *
 * @param session E
 * @param shares the masked shares y, by authority and then by lane
 * @param seal the sealer's signature
 */
public record Ballot(
    int member,
    int sealer,
    byte[] session,
    List<Slot> slots,
    FirstMove first,
    List<Scalar> shares,
    Scalar tau,
    Responses responses,
    byte[] seal) {

  /** Reads a ballot entry, with no curve arithmetic. */
  public static Ballot decode(Parameters parameters, byte[] entry) {
    return Format.BALLOT.read(
        entry,
        in -> {
          SessionName name = SessionName.read(parameters, in);
          Ballot ballot =
              new Ballot(
                  name.member(),
                  name.sealer(),
                  name.id(),
                  Slot.readAll(parameters, in, true),
                  FirstMove.read(in),
                  FieldCodec.scalars(in, parameters.authorities() * parameters.lanes()),
                  FieldCodec.scalar(in),
                  Responses.read(parameters, in),
                  FieldCodec.signature(in));
          var _ = FieldCodec.signature(in);
          return ballot;
        });
  }

  /** Returns the log entry: the ballot and the member's signature on it. */
  public byte[] sign(Manifest manifest, MemberKey key) {
    return MemberMessage.all(
            manifest, Label.BALLOT, List.of(new MemberMessage.Draft(key, unsigned())))
        .getFirst();
  }

  public SessionName name() {
    return new SessionName(member, sealer, session);
  }

  public byte[] unsigned() {
    ByteWriter out = Slot.writeAll(name().write(Format.BALLOT.writer()), slots, true);
    out.raw(first.points()).raw(FieldCodec.encode(shares)).raw(tau.encode());
    return responses.write(out).raw(seal).bytes();
  }
}
