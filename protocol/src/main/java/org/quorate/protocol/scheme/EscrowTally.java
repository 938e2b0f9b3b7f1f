package org.quorate.protocol.scheme;

import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.sums.EscrowOpening;
import org.quorate.protocol.escrow.sums.EscrowPrivateSums;
import org.quorate.protocol.escrow.sums.EscrowPublicSums;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;

/** Version 3. */
record EscrowTally(Manifest manifest) implements TallyScheme {
  @Override
  public PublicSums publicSums() {
    return new EscrowPublicSums(manifest);
  }

  @Override
  public PublicSums publicSums(byte[] encoded) {
    return EscrowPublicSums.decode(manifest, encoded);
  }

  @Override
  public PrivateSums privateSums(int authority, AuthoritySecrets secrets) {
    return new EscrowPrivateSums(manifest, authority, secrets);
  }

  @Override
  public PrivateSums privateSums(int authority, AuthoritySecrets secrets, byte[] encoded) {
    return EscrowPrivateSums.decode(manifest, authority, secrets, encoded);
  }

  @Override
  public Opening opening(byte[] entry) {
    return EscrowOpening.decode(manifest, entry);
  }

  @Override
  public int maxOpeningBytes() {
    return EscrowOpening.maxBytes(manifest.parameters());
  }
}
