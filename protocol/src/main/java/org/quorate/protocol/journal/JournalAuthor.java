package org.quorate.protocol.journal;

import org.quorate.base.Malformed;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.roll.PublicFiles;

/**
 * Whose journal it is: all that anyone needs to check its signatures.
 *
 * @param registrar her number, from 1
 */
public record JournalAuthor(Manifest manifest, int registrar, VerifyingKey key) {
  public static JournalAuthor of(Manifest manifest, PublicFiles files, int registrar) {
    byte[] key = files.rollKey(manifest.definition().registrarIndex(registrar));
    return new JournalAuthor(manifest, registrar, VerifyingKey.decode(key));
  }

  void verify(Label label, byte[] bytes, byte[] signature) {
    if (!key.verifies(label.text(), manifest.statement(bytes), signature)) {
      throw new Malformed("it is not signed by registrar " + registrar + " for this election");
    }
  }
}
