package org.quorate.protocol.scheme;

import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;

/** An election's sums and openings, in the version that its manifest has. */
public interface TallyScheme {
  static TallyScheme of(Manifest manifest) {
    return switch (manifest.parameters().scheme()) {
      case STANDBY -> new StandbyTally(manifest);
      case ESCROW -> new EscrowTally(manifest);
    };
  }

  /** The sums of no ballots. */
  PublicSums publicSums();

  PublicSums publicSums(byte[] encoded);

  /** The sums of no ballots. */
  PrivateSums privateSums(int authority, AuthoritySecrets secrets);

  PrivateSums privateSums(int authority, AuthoritySecrets secrets, byte[] encoded);

  /** Reads an opening, and checks that the authority it names signed it for this election. */
  Opening opening(byte[] entry);

  /** The size of the largest opening that a counter makes. */
  int maxOpeningBytes();
}
