package org.quorate.protocol.scheme;

import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.escrow.EscrowChecks;
import org.quorate.protocol.roll.PublicFiles;

/** Version 3. */
record EscrowScheme(Manifest manifest) implements BallotScheme {
  @Override
  public Ballot decode(byte[] entry) {
    return EscrowBallot.decode(manifest.parameters(), entry);
  }

  @Override
  public BallotVerifier verifier(PublicFiles files) {
    return new BallotVerifier(manifest, files, new EscrowChecks(manifest));
  }
}
