package org.quorate.election;

import java.io.IOException;
import java.nio.file.Path;
import org.quorate.base.ByteWriter;
import org.quorate.base.PendingFile;
import org.quorate.group.VerifyingKey;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.EscrowKey;
import org.quorate.protocol.encoding.Label;

/**
 * How an authority hands its escrow key to the others during set-up. Anyone can prove some key, so
 * the authority signs the file too: otherwise the others might sign a draft that it must refuse,
 * and none of them signs a second.
 */
public final class EscrowKeyFile {
  private static final String KIND = "escrow-key";

  private EscrowKeyFile() {}

  /** Its path within the election's folder. */
  public static String name(int authority) {
    return "escrow-keys/" + authority;
  }

  static Path write(
      Path dir, Definition definition, byte[] rollRoot, int authority, AuthoritySigner signer)
      throws IOException {
    byte[] key = signer.escrowKey(definition.hash(), authority);
    byte[] signature =
        signer.signRepeatably(
            Label.ESCROW_KEY_FILE, statement(definition, rollRoot, authority, key));
    Path file = dir.resolve(name(authority));
    PendingFile.replace(
        file, new HexFields(KIND).put("key", key).put("signature", signature).encode());
    return file;
  }

  /** Returns the key and its proof, having checked that the authority signed them. */
  static byte[] read(Path dir, Definition definition, byte[] rollRoot, int authority)
      throws IOException {
    Path file = dir.resolve(name(authority));
    HexFields fields = HexFields.read(file, read -> read.expect(KIND));
    byte[] key = fields.get("key");
    Definition.Authority signer = definition.authority(authority);
    byte[] statement = statement(definition, rollRoot, authority, key);
    if (!VerifyingKey.decode(signer.keys().signing())
        .verifies(Label.ESCROW_KEY_FILE.text(), statement, fields.get("signature"))) {
      throw new IllegalArgumentException(
          ("%s is not the escrow key that authority %d (%s) signed for this definition and roll."
                  + " Get that file and the roll again.")
              .formatted(file, authority, signer.name()));
    }
    var _ = EscrowKey.verify(key, definition.hash(), authority);
    return key;
  }

  private static byte[] statement(
      Definition definition, byte[] rollRoot, int authority, byte[] key) {
    return new ByteWriter().raw(definition.hash()).u8(authority).raw(rollRoot).raw(key).bytes();
  }
}
