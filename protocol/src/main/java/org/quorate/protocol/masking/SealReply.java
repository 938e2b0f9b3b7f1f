package org.quorate.protocol.masking;

/** The sealer's reply in step 4, in the election's version. */
public interface SealReply {
  /** The sealer's signature, which the ballot will hold. */
  byte[] seal();

  byte[] encode();
}
