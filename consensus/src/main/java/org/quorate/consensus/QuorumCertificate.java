package org.quorate.consensus;

import java.util.List;

/** A quorum of like votes: a notarization, a nullification or a finalization. */
public record QuorumCertificate(Vote.Kind kind, BlockId subject, List<Signed> signatures)
    implements Message {
  public QuorumCertificate {
    Vote.checkSubject(kind, subject);
    signatures = List.copyOf(signatures);
  }

  public long round() {
    return subject.round();
  }

  boolean verifies(Membership members, Signatures checker) {
    if (!members.isQuorum(signatures.stream().map(Signed::replica).toList())) {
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
  public void write(Encoder out) {
    out.fixed(Vote.statement(kind, subject))
        .list(signatures, (signed, to) -> to.u8(signed.replica()).fixed(signed.signature()));
  }

  static QuorumCertificate read(Decoder in) {
    return new QuorumCertificate(
        Vote.Kind.read(in),
        BlockId.read(in),
        in.list(Membership.MAX_SIZE, from -> new Signed(from.u8(), from.fixed(Signatures.BYTES))));
  }
}
