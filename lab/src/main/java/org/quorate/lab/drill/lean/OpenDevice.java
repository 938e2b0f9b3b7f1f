package org.quorate.lab.drill.lean;

import org.quorate.boardclient.reading.Proven;
import org.quorate.group.Entropy;
import org.quorate.group.Schnorr;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.UnwrapKey;
import org.quorate.protocol.masking.Voter;
import org.quorate.voter.casting.StandIn;

/** A device that verifies no signature. The drill checks her receipt against the record. */
public final class OpenDevice implements StandIn {
  private final OpenVoter voter;

  /** {@link OpenVoter} puts her own key in its place. */
  private final UnwrapKey unused = UnwrapKey.draw(1, Entropy.secure()).getFirst();

  public OpenDevice(Manifest manifest) {
    voter = new OpenVoter(manifest);
  }

  @Override
  public Voter voter() {
    return voter;
  }

  @Override
  public UnwrapKey unwrapKey() {
    return unused;
  }

  @Override
  public boolean verifies(Schnorr.Claim ticket) {
    return true;
  }

  @Override
  public long position(Proven proven) {
    ClaimedReceipt receipt = ClaimedReceipt.read(proven.proof());
    receipt.checkPath(proven.entry());
    return receipt.index();
  }
}
