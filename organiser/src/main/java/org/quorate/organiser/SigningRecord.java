package org.quorate.organiser;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.quorate.election.Fields;
import org.quorate.election.Sha256;
import org.quorate.protocol.Manifest;

/**
 * Keeps an authority from signing two manifests for one definition. Both elections would use the
 * same standby masks, and a member's two ballots would then give her shares away.
 */
public final class SigningRecord {
  private static final String KIND = "signing-record";

  private SigningRecord() {}

  /** Notes durably, beside the key file, that this draft is about to be signed, or refuses it. */
  public static void claim(Path keyFile, Manifest.Draft draft) throws IOException {
    Path file = Path.of(keyFile + ".signed").resolve(Summary.fingerprint(draft.definition()));
    byte[] hash = Sha256.digest().digest(draft.encode());
    if (!Files.exists(file)) {
      new Fields(KIND).put("draft", hash).writeSecret(file);
    } else if (!Arrays.equals(
        hash, Fields.read(file, fields -> fields.expect(KIND).get("draft")))) {
      throw new IllegalStateException(
          "these keys have signed this definition with another roll or other tables. Ask the"
              + " organiser to define the election again.");
    }
  }
}
