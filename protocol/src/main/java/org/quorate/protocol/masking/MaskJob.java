package org.quorate.protocol.masking;

import org.jspecify.annotations.Nullable;
import org.quorate.protocol.ballot.SessionName;

/**
 * One mask for one authority to issue, which a sealer or a helper carries to the member.
 *
 * @param session E
 * @param key to which the note is wrapped, or null to leave it unwrapped
 * @param hiddenSeed s_j, which is secret. A helper does not know it, and the authority then
 *     computes it
 */
public record MaskJob(
    int member, int sealer, byte[] session, @Nullable WrapKey key, byte @Nullable [] hiddenSeed) {
  /** A helper's job. */
  public MaskJob(int member, int sealer, byte[] session, @Nullable WrapKey key) {
    this(member, sealer, session, key, null);
  }

  public SessionName name() {
    return new SessionName(member, sealer, session);
  }

  /** The same job from the session's sealer. */
  MaskJob with(byte[] hiddenSeed) {
    return new MaskJob(member, sealer, session, key, hiddenSeed);
  }
}
