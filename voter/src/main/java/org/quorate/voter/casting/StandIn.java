package org.quorate.voter.casting;

import org.quorate.boardclient.reading.Proven;
import org.quorate.group.Schnorr;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.Voter;
import org.quorate.protocol.roll.Credential;
import org.quorate.protocol.roll.MemberKey;

/**
 * What a load generator puts in the place of a device's cryptography. Only the lab has one. Each
 * call is made at once, on the thread that needs it.
 */
public interface StandIn {
  Voter voter();

  MemberKey key(Credential credential);

  UnwrapKey unwrapKey();

  boolean verifies(Schnorr.Claim ticket);

  /**
   * The entry's position in the log.
   *
   * @throws IllegalArgumentException if the proof does not show it
   */
  long position(Proven proven);
}
