package org.quorate.protocol.scheme;

import java.util.random.RandomGenerator;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.EscrowBallot;
import org.quorate.protocol.escrow.EscrowChecks;
import org.quorate.protocol.escrow.EscrowProver;
import org.quorate.protocol.escrow.EscrowSealer;
import org.quorate.protocol.escrow.HiddenMasks;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.MaskIssuer;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.TrialOrder;
import org.quorate.protocol.masking.Voter;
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

  @Override
  public Voter voter() {
    return new Voter(manifest, new EscrowProver(manifest));
  }

  @Override
  public MaskIssuer issuer(int authority, AuthoritySecrets secrets) {
    return new MaskIssuer(manifest, authority, secrets, HiddenMasks::part);
  }

  @Override
  public TrialOrder trialOrder(int sealer) {
    return new TrialOrder(manifest, sealer, HiddenMasks::part);
  }

  @Override
  public Sealer sealer(
      int authority, PublicFiles files, AuthoritySecrets secrets, RandomGenerator random) {
    return new EscrowSealer(manifest, authority, secrets, random);
  }
}
