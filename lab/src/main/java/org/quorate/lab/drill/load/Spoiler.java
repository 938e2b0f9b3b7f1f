package org.quorate.lab.drill.load;

import java.util.ArrayList;
import java.util.List;
import org.quorate.group.Scalar;
import org.quorate.lab.drill.workload.Arrival.Behaviour;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.protocol.standby.StandbyBallot;

/** Makes a ballot that decodes but does not verify. A bad proof or share is properly signed. */
final class Spoiler {
  private Spoiler() {}

  static byte[] spoil(Manifest manifest, Credential credential, byte[] entry, Behaviour how) {
    if (how == Behaviour.BAD_SIGNATURE) {
      byte[] spoiled = entry.clone();
      spoiled[spoiled.length - Scalar.BYTES] ^= 1;
      return spoiled;
    }
    StandbyBallot ballot = StandbyBallot.decode(manifest.parameters(), entry);
    MemberKey key = MemberKey.derive(manifest.definition(), List.of(credential)).getFirst();
    if (how == Behaviour.BAD_PROOF) {
      Responses r = ballot.responses();
      Responses wrong = new Responses(r.f(), r.z1().add(Scalar.ONE), r.z2());
      return Altered.responses(ballot, wrong).sign(manifest, key);
    }
    List<Scalar> shares = new ArrayList<>(ballot.shares());
    shares.set(0, shares.getFirst().add(Scalar.ONE));
    return Altered.shares(ballot, shares).sign(manifest, key);
  }
}
