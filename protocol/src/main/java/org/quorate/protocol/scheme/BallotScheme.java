package org.quorate.protocol.scheme;

import java.util.random.RandomGenerator;
import org.quorate.group.Entropy;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.EscrowProver;
import org.quorate.protocol.escrow.EscrowSealer;
import org.quorate.protocol.escrow.HiddenMasks;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.MaskIssuer;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.TrialOrder;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.roll.PublicFiles;

/**
 * An election's ballots, in the version that its manifest has. Only version 3 has a casting
 * session: in an older election a voter, an issuer and a sealer refuse their first step.
 */
public interface BallotScheme {
  static BallotScheme of(Manifest manifest) {
    return switch (manifest.parameters().scheme()) {
      case STANDBY -> new StandbyScheme(manifest);
      case ESCROW -> new EscrowScheme(manifest);
    };
  }

  /** Reads a ballot entry, with no curve arithmetic. */
  Ballot decode(byte[] entry);

  BallotVerifier verifier(PublicFiles files);

  Manifest manifest();

  default Voter voter() {
    return new Voter(manifest(), new EscrowProver(manifest()));
  }

  default MaskIssuer issuer(int authority, AuthoritySecrets secrets) {
    return new MaskIssuer(manifest(), authority, secrets, HiddenMasks::part);
  }

  default TrialOrder trialOrder(int sealer) {
    return new TrialOrder(manifest(), sealer, HiddenMasks::part);
  }

  /**
   * A sealer that draws each session's k and then its seed from a generator, which must be secure
   * for real use.
   */
  default Sealer sealer(
      int authority, PublicFiles files, AuthoritySecrets secrets, RandomGenerator random) {
    return new EscrowSealer(manifest(), authority, secrets, random);
  }

  default Sealer sealer(int authority, PublicFiles files, AuthoritySecrets secrets) {
    return sealer(authority, files, secrets, Entropy.secure());
  }
}
