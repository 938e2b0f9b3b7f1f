package org.quorate.election;

import java.io.IOException;
import java.nio.file.Path;
import org.quorate.group.SigningKey;

/** The key whose signed order closes an election, where the definition names one. */
public record OfficerKeyring(SigningKey signing) implements Keyring {
  static final String KIND = "officer-keys";

  public static OfficerKeyring generate() {
    return new OfficerKeyring(SigningKey.generate());
  }

  public static OfficerKeyring read(Path file) throws IOException {
    return KeyFile.read(file, OfficerKeyring::of);
  }

  static OfficerKeyring of(HexFields fields) {
    return new OfficerKeyring(SigningKey.decode(fields.expect(KIND).get("signing")));
  }

  @Override
  public Card card() {
    return Card.officer(signing.verifyingKey().encode());
  }

  @Override
  public HexFields fields() {
    return new HexFields(KIND).put("signing", signing.encode());
  }

  @Override
  public String toString() {
    return "OfficerKeyring[secret]";
  }
}
