package org.quorate.lab.drill.load;

import java.util.ArrayList;
import java.util.List;
import org.quorate.group.Scalar;
import org.quorate.lab.drill.workload.Arrival.Behaviour;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.escrow.EscrowProof;
import org.quorate.protocol.escrow.Shares;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.scheme.BallotScheme;

/** Makes a ballot that decodes but does not verify. A bad proof or share is properly signed. */
final class Spoiler {
  private Spoiler() {}

  static byte[] spoil(Manifest manifest, Credential credential, byte[] entry, Behaviour how) {
    if (how == Behaviour.BAD_SIGNATURE) {
      byte[] spoiled = entry.clone();
      spoiled[spoiled.length - Scalar.BYTES] ^= 1;
      return spoiled;
    }
    MemberKey key = MemberKey.derive(manifest.definition(), List.of(credential)).getFirst();
    Ballot ballot = BallotScheme.of(manifest).decode(entry);
    boolean proof = how == Behaviour.BAD_PROOF;
    Ballot spoiled = spoil((EscrowBallot) ballot, proof);
    return spoiled.sign(manifest, key);
  }

  private static Ballot spoil(EscrowBallot b, boolean proof) {
    EscrowProof p = b.proof();
    Shares s = b.shares();
    return new EscrowBallot(
        b.name(),
        b.slots(),
        b.veil(),
        proof ? s : new Shares(wrong(s.written()), s.ciphertexts()),
        b.first(),
        proof ? new EscrowProof(p.o(), wrong(p.responses()), p.link()) : p,
        b.seal());
  }

  private static Responses wrong(Responses r) {
    return new Responses(r.f(), r.z1().add(Scalar.ONE), r.z2());
  }

  private static List<Scalar> wrong(List<Scalar> shares) {
    List<Scalar> changed = new ArrayList<>(shares);
    changed.set(0, changed.getFirst().add(Scalar.ONE));
    return changed;
  }
}
