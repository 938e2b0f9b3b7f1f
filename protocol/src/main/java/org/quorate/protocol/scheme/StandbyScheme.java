package org.quorate.protocol.scheme;

import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.PublicFiles;
import org.quorate.protocol.standby.StandbyBallot;
import org.quorate.protocol.standby.StandbyChecks;

/** Versions 1 and 2. */
record StandbyScheme(Manifest manifest) implements BallotScheme {
  @Override
  public Ballot decode(byte[] entry) {
    return StandbyBallot.decode(manifest.parameters(), entry);
  }

  @Override
  public BallotVerifier verifier(PublicFiles files) {
    return new BallotVerifier(manifest, files, new StandbyChecks(manifest, files));
  }
}
