package org.quorate.protocol.escrow;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.masking.VoterChallenge;

/**
 * The body of step 4.
 *
 * @param proof O, and her part of each response
 */
public record EscrowResponse(EscrowProof proof, VoterChallenge challenge) {
  /** {@code escrow} says whether the commit had an escrow slot. */
  public static EscrowResponse decode(BallotShape shape, boolean escrow, byte[] body) {
    return ByteReader.whole(
        "response",
        body,
        in -> {
          Responses responses = Responses.read(shape, in);
          VoterChallenge challenge = VoterChallenge.read(in);
          List<byte[]> o = EscrowProof.readPair(escrow, in);
          return new EscrowResponse(
              new EscrowProof(o, responses, LinkScalars.read(shape, escrow, in)), challenge);
        });
  }

  public byte[] encode() {
    ByteWriter out = proof.responses().write(new ByteWriter(Format.REQUEST.typicalBytes()));
    return proof.link().write(challenge.write(out).raw(proof.o())).bytes();
  }
}
