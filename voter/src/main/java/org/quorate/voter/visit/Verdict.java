package org.quorate.voter.visit;

/** The end of a member's attempt. Every verdict is proven: no f replicas can produce one alone. */
public sealed interface Verdict {

  /**
   * Her ballot is in the log.
   *
   * @param proof the receipt, as tlog-proof text, exactly as received
   */
  record Receipt(long position, byte[] ballot, byte[] proof) implements Verdict {}

  /**
   * The log holds an earlier ballot of hers.
   *
   * @param proof the earlier ballot's receipt
   */
  record AlreadyVoted(long position, byte[] ballot, byte[] proof) implements Verdict {}

  /**
   * The log holds an amendment that revoked her credential.
   *
   * @param replaced whether it activated another in its place
   */
  record Revoked(long position, boolean replaced) implements Verdict {}

  /**
   * The log holds the close entry, and nothing that this device made is in it. If she had posted a
   * ballot, f + 1 replicas past the close find none of hers.
   *
   * @param position of the close entry
   */
  record Closed(long position) implements Verdict {}

  /**
   * f + 1 replicas refused the bytes as no valid ballot. Her credential is not used up.
   *
   * @param cause one replica's explanation, as printable text; the wording itself is not proven
   */
  record Invalid(String cause) implements Verdict {}
}
