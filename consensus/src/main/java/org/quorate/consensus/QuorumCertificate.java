package org.quorate.consensus;

import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;

/** A quorum of like votes: a notarization, a nullification or a finalization. */
public record QuorumCertificate(Vote.Kind kind, BlockId subject, List<ReplicaSignature> signatures)
    implements Message {
  /** The longest encoding: a statement, a count, and a signature of every replica. */
  public static final int MAX_BYTES = 45 + Membership.MAX_SIZE * (1 + Signatures.BYTES);

  public QuorumCertificate {
    Vote.checkSubject(kind, subject);
    signatures = List.copyOf(signatures);
  }

  public long round() {
    return subject.round();
  }

  public boolean verifies(Membership members, Signatures checker) {
    if (!members.isQuorum(signatures.stream().map(ReplicaSignature::replica).toList())) {
      return false;
    }
    for (boolean valid : checker.verify(Vote.statement(kind, subject), signatures)) {
      if (!valid) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void write(ByteWriter out) {
    out.raw(Vote.statement(kind, subject))
        .countedList(signatures, (signed, to) -> to.u8(signed.replica()).raw(signed.signature()));
  }

  public static QuorumCertificate read(ByteReader in) {
    return new QuorumCertificate(
        Vote.Kind.read(in),
        BlockId.read(in),
        in.countedList(
            Membership.MAX_SIZE,
            from -> new ReplicaSignature(from.u8(), from.raw(Signatures.BYTES))));
  }
}
