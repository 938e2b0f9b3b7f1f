package org.quorate.protocol.definition;

import org.quorate.base.Malformed;
import org.quorate.group.VerifyingKey;

/**
 * An authority's public keys, each a canonical point other than the identity.
 *
 * @param signing verifies its slots, seals, opening and signature on the manifest
 * @param standby X_j, from which a member derives her standby mask
 * @param session D_j, from which a sealer derives a fresh slot's hidden blinding
 */
public record AuthorityKeys(byte[] signing, byte[] standby, byte[] session) {
  public AuthorityKeys {
    requireKey(signing, "an authority's signing key");
    requireKey(standby, "an authority's standby key");
    requireKey(session, "an authority's session key");
  }

  static void requireKey(byte[] key, String name) {
    try {
      var _ = VerifyingKey.decode(key);
    } catch (IllegalArgumentException e) {
      throw new Malformed(name + " is not a valid public key", e);
    }
  }
}
