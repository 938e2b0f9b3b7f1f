package org.quorate.protocol.escrow;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/**
 * What follows the challenge's first stage.
 *
 * @param o the pair O; empty if no slot is in escrow
 * @param link z4 and z3
 */
public record EscrowProof(List<byte[]> o, Responses responses, LinkScalars link) {
  static EscrowProof read(BallotShape shape, boolean escrow, ByteReader in) {
    return new EscrowProof(
        readPair(escrow, in), Responses.read(shape, in), LinkScalars.read(shape, escrow, in));
  }

  /** Reads a pair of points that exists only if a slot is in escrow. */
  static List<byte[]> readPair(boolean escrow, ByteReader in) {
    return in.list(escrow ? 2 : 0, ByteReader::bytes32);
  }

  /** The challenge's second stage. */
  public static Scalar e(byte[] digest, List<byte[]> o) {
    return Hashes.scalar(Label.CHALLENGE_3.begin().raw(digest).raw(o));
  }

  /** What the sealer signs: all that the challenge hashed, and the responses. */
  public byte[] sealStatement(Manifest manifest, byte[] digest) {
    ByteWriter out = new ByteWriter(Format.SEAL_REPLY.typicalBytes());
    return write(out.raw(manifest.id()).raw(digest)).bytes();
  }

  ByteWriter write(ByteWriter out) {
    return link.write(responses.write(out.raw(o)));
  }
}
