package org.quorate.protocol.scheme;

import java.util.random.RandomGenerator;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.MaskIssuer;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.TrialOrder;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.roll.PublicFiles;
import org.quorate.protocol.standby.StandbyBallot;
import org.quorate.protocol.standby.StandbyChecks;
import org.quorate.protocol.standby.StandbyMasks;
import org.quorate.protocol.standby.StandbySealer;
import org.quorate.protocol.standby.StandbyVoter;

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

  @Override
  public Voter voter() {
    return new StandbyVoter(manifest);
  }

  @Override
  public MaskIssuer issuer(int authority, AuthoritySecrets secrets) {
    return new MaskIssuer(manifest, authority, secrets, StandbyMasks::hidden);
  }

  @Override
  public TrialOrder trialOrder(int sealer) {
    return new TrialOrder(manifest, sealer, StandbyMasks::hidden);
  }

  @Override
  public Sealer sealer(
      int authority, PublicFiles files, AuthoritySecrets secrets, RandomGenerator random) {
    return new StandbySealer(manifest, authority, files, secrets, random);
  }
}
