package org.quorate.client.casting;

/** What a member holds once her ballot is made. */
public sealed interface Prepared {

  /** A finished ballot that she has verified herself. It is not cast until it has a receipt. */
  record Ballot(byte[] bytes) implements Prepared {}

  /** The authorities would not serve her, and the board proved that no ballot is needed. */
  record Refused(Verdict verdict) implements Prepared {}
}
