package org.quorate.protocol.scheme;

import java.util.random.RandomGenerator;
import org.quorate.group.Entropy;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.BallotVerifier;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.masking.MaskIssuer;
import org.quorate.protocol.masking.Sealer;
import org.quorate.protocol.masking.TrialOrder;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.roll.PublicFiles;

/** An election's ballots and casting sessions, in the version that its manifest has. */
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

  Voter voter();

  MaskIssuer issuer(int authority, AuthoritySecrets secrets);

  TrialOrder trialOrder(int sealer);

  /**
   * A sealer that draws each session's k and then its seed from a generator, which must be secure
   * for real use.
   */
  Sealer sealer(int authority, PublicFiles files, AuthoritySecrets secrets, RandomGenerator random);

  default Sealer sealer(int authority, PublicFiles files, AuthoritySecrets secrets) {
    return sealer(authority, files, secrets, Entropy.secure());
  }
}
