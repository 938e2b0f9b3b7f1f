package org.quorate.protocol.definition;

import java.util.List;
import org.quorate.protocol.encoding.Label;

/** Signs for an authority without showing its key. */
public interface AuthoritySigner {
  byte[] sign(Label label, byte[] statement);

  /** As {@link #sign} for each statement, several times faster. */
  List<byte[]> signAll(Label label, List<byte[]> statements);

  /** Gives the same signature every time. */
  byte[] signRepeatably(Label label, byte[] statement);

  /** Returns its {@link EscrowKey} as authority j of the definition with this hash. */
  byte[] escrowKey(byte[] definitionHash, int authority);

  /** Returns this signer, having checked that its keys are those of authority j. */
  AuthoritySigner requireOf(Definition definition, int authority);
}
