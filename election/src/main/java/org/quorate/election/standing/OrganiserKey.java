package org.quorate.election.standing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import org.quorate.election.HexFields;
import org.quorate.election.KeyFile;
import org.quorate.group.SigningKey;

/** An organiser's lasting secret. It signs her calls to hosts, and nothing within a vote. */
public record OrganiserKey(String name, SigningKey signing) {
  private static final String KIND = "organiser-key";

  public OrganiserKey {
    Lines.requireName(name);
  }

  public static OrganiserKey generate(String name) {
    return new OrganiserKey(name, SigningKey.generate());
  }

  public static OrganiserKey read(Path file) throws IOException {
    KeyFile.requirePrivate(file, "an organiser's key");
    return HexFields.read(
        file,
        fields ->
            new OrganiserKey(
                new String(fields.expect(KIND).get("name"), UTF_8),
                SigningKey.decode(fields.get("signing"))));
  }

  /** It never replaces a file. */
  public void write(Path file) throws IOException {
    new HexFields(KIND)
        .put("name", name.getBytes(UTF_8))
        .put("signing", signing.encode())
        .writeSecret(file);
  }

  public Organiser organiser() {
    return new Organiser(name, signing.verifyingKey());
  }
}
