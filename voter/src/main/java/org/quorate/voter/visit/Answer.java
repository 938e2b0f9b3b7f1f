package org.quorate.voter.visit;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.protocol.line.Ticket;

/** What came of an {@link Ask}, once her device has checked it. */
public sealed interface Answer {
  /** There was no answer, or none that she can use. It blames nobody. */
  record Failed() implements Answer {}

  /** The node is there, and cannot take her post or look-up just now. */
  record Busy() implements Answer {}

  /** The server says that her signature is not on the roll. */
  record Unrecognised() implements Answer {}

  /** By the server's clock her open is before the opening, or else too late. */
  record OutOfHours(boolean early) implements Answer {}

  /** A certified entry settles it. */
  record Settled(Verdict verdict) implements Answer {}

  /** One node's word, which settles a post only when f + 1 replicas have given it. */
  record Refused(Verdict verdict) implements Answer {}

  /** One replica's word that it has no ballot of hers, and that the board is open. */
  record NoBallot() implements Answer {}

  record Greeted(Ticket ticket) implements Answer {}

  /**
   * The notes in the answer to an open or a fetch.
   *
   * @param reports for each authority whose mask she has taken, those that its note names
   * @param liars the authorities whose notes opened and held a wrong mask
   * @param unopened the authorities whose notes came and did not open
   */
  record Masks(Map<Integer, List<Integer>> reports, Set<Integer> liars, Set<Integer> unopened)
      implements Answer {}

  /** Her sealer has provably lied. */
  record SealerLied() implements Answer {}

  /** The key that her sealer revealed proves that these authorities' masks were wrong. */
  record WrongMasks(Set<Integer> liars) implements Answer {}

  record Committed() implements Answer {}

  record Sealed(byte[] ballot) implements Answer {}
}
