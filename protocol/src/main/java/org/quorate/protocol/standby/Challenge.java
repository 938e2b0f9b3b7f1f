package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.ballot.SessionName;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/**
 * The proof's challenge, which a verifier derives from the whole statement.
 *
 * @param digest the hash of the election id, session, slots and first move
 * @param weights w, one per authority
 */
public record Challenge(byte[] digest, Scalar e, List<Scalar> weights) {
  public static Challenge of(Manifest manifest, StandbyBallot ballot) {
    return of(manifest, ballot.name(), ballot.slots(), ballot.first());
  }

  public static Challenge of(
      Manifest manifest, SessionName name, List<Slot> slots, FirstMove first) {
    ByteWriter input = name.write(Label.CHALLENGE.begin().raw(manifest.id()));
    byte[] digest = Hashes.hash(Slot.writeAll(input, slots, false).raw(first.points()));
    Parameters parameters = manifest.parameters();
    List<Scalar> drawn =
        Hashes.expand(digest, 1 + parameters.authorities() - parameters.threshold());
    return new Challenge(
        digest, drawn.getFirst(), manifest.sharing().weights(drawn.subList(1, drawn.size())));
  }

  /** What the sealer signs: all that the challenge hashed, and the responses. */
  public byte[] sealStatement(Manifest manifest, Responses responses) {
    ByteWriter out =
        new ByteWriter(Format.SEAL_REPLY.typicalBytes()).raw(manifest.id()).raw(digest);
    return responses.write(out).bytes();
  }
}
