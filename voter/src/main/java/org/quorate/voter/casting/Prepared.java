package org.quorate.voter.casting;

import org.quorate.boardclient.addresses.Peer;
import org.quorate.voter.visit.Verdict;

/** What a member holds once her ballot is made. */
public sealed interface Prepared {
  /** A finished ballot that she has verified herself. It is not cast until it has a receipt. */
  record Ballot(byte[] bytes, Peer sealer) implements Prepared {}

  /** The log shows that she needs no ballot, or can have none. */
  record Refused(Verdict verdict) implements Prepared {}
}
