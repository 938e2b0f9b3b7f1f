package org.quorate.protocol.entries;

import java.time.Instant;

/** One authority's signature about a deadline. Those of t authorities make a log entry. */
public sealed interface AuthoritySignature permits ExtensionSignature, CloseSignature {
  int authority();

  Instant deadline();

  /** The message that carries it to the board. */
  byte[] encode();
}
