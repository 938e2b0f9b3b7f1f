package org.quorate.protocol.tally;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Label;

/** What an authority publishes of its sums after the close. A wrong one is evidence against it. */
public interface Opening {
  int authority();

  /** The log's size just after the close entry. */
  long closeSize();

  /** The log's root at that size. */
  byte[] closeRoot();

  /** Which part of the sums it opens, from 0. Most elections have one. */
  int part();

  /** Whether the other gives the same sums, whatever its proof and head. */
  boolean opensTheSameAs(Opening other);

  /** The log entry, up to its signature. */
  byte[] unsigned();

  /** Returns the log entry. Each call gives another signature, so keep the bytes to post again. */
  default byte[] sign(Manifest manifest, AuthoritySigner signer) {
    byte[] unsigned = unsigned();
    byte[] signature = signer.sign(Label.OPENING, manifest.statement(unsigned));
    return new ByteWriter().raw(unsigned).raw(signature).bytes();
  }

  /** Reads the signature that ends the entry, and refuses any but the named authority's. */
  default void readSignature(Manifest manifest, ByteReader in) {
    byte[] statement = manifest.statement(unsigned());
    if (!manifest
        .signingKey(authority())
        .verifies(Label.OPENING.text(), statement, FieldCodec.signature(in))) {
      throw new Malformed("the opening is not signed by authority " + authority());
    }
  }
}
