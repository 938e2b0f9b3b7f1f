package org.quorate.consensus;

import java.util.List;

/** Signs as this replica and checks the signatures of all. Each is bound to one election. */
public interface Signatures {
  /** The length of every signature, in bytes. */
  int BYTES = 64;

  byte[] sign(byte[] statement);

  /** Tells, for each signature, whether that member signed the statement. May check as a batch. */
  boolean[] verify(byte[] statement, List<ReplicaSignature> signatures);
}
