package org.quorate.protocol.masking;

import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.FirstMove;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;

/** The sealer's reply in step 3. */
public sealed interface CommitReply {
  /** The residues matched: the re-randomised first move, and N. */
  record Accepted(FirstMove first, byte[] n) implements CommitReply {
    @Override
    public byte[] encode() {
      return Format.COMMIT_REPLY.writer().u8(0).raw(first.points()).raw(n).bytes();
    }
  }

  /** A residue differed. The session is over, and k lets the voter see who lied. */
  record Mismatch(Scalar k) implements CommitReply {
    @Override
    public byte[] encode() {
      return Format.COMMIT_REPLY.writer().u8(1).raw(k.encode()).bytes();
    }
  }

  /** Its size is the same in every election; the parameters keep all replies' decoders alike. */
  static CommitReply decode(Parameters parameters, byte[] bytes) {
    return Format.COMMIT_REPLY.<CommitReply>read(
        bytes,
        in ->
            in.flag()
                ? new Mismatch(FieldCodec.scalar(in))
                : new Accepted(FirstMove.read(in), in.bytes32()));
  }

  byte[] encode();
}
