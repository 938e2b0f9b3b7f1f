package org.quorate.protocol.scheme;

import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.AuthoritySecrets;
import org.quorate.protocol.standby.sums.StandbyOpening;
import org.quorate.protocol.standby.sums.StandbyPrivateSums;
import org.quorate.protocol.standby.sums.StandbyPublicSums;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PrivateSums;
import org.quorate.protocol.tally.PublicSums;

/** Versions 1 and 2. */
record StandbyTally(Manifest manifest) implements TallyScheme {
  @Override
  public PublicSums publicSums() {
    return new StandbyPublicSums(manifest.parameters());
  }

  @Override
  public PublicSums publicSums(byte[] encoded) {
    return StandbyPublicSums.decode(manifest.parameters(), encoded);
  }

  @Override
  public PrivateSums privateSums(int authority, AuthoritySecrets secrets) {
    return new StandbyPrivateSums(manifest, authority, secrets);
  }

  @Override
  public PrivateSums privateSums(int authority, AuthoritySecrets secrets, byte[] encoded) {
    return StandbyPrivateSums.decode(manifest, authority, secrets, encoded);
  }

  @Override
  public Opening opening(byte[] entry) {
    return StandbyOpening.decode(manifest, entry);
  }

  @Override
  public int maxOpeningBytes() {
    return StandbyOpening.maxBytes(manifest.parameters());
  }
}
