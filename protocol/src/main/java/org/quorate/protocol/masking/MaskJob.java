package org.quorate.protocol.masking;

import org.jspecify.annotations.Nullable;
import org.quorate.protocol.ballot.SessionName;

/**
 * One mask to issue, for the member herself or for her sealer to carry.
 *
 * @param session E
 * @param key to which the note is wrapped, or null to leave it unwrapped
 */
public record MaskJob(int member, int sealer, byte[] session, @Nullable WrapKey key) {
  public SessionName name() {
    return new SessionName(member, sealer, session);
  }
}
