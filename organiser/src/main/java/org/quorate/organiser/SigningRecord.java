package org.quorate.organiser;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.quorate.election.Fields;
import org.quorate.protocol.Manifest;
import org.quorate.tlog.Sha256;

/**
 * Keeps an authority from signing two drafts for one definition. A key that is on both rolls would
 * have the same standby masks in both elections, so that its two ballots could be compared.
 */
public final class SigningRecord {
  private static final String KIND = "signing-record";

  private SigningRecord() {}

  /**
   * Notes durably, beside the key file, that this draft is about to be signed, or refuses it.
   * Returns false if it was noted already.
   */
  public static boolean claim(Path keyFile, Manifest.Draft draft) throws IOException {
    Path file = Path.of(keyFile + ".signed").resolve(Summary.fingerprint(draft.definition()));
    byte[] hash = Sha256.of(draft.encode());
    if (!Files.exists(file)) {
      new Fields(KIND).put("draft", hash).writeSecret(file);
      return true;
    }
    if (!Arrays.equals(hash, Fields.read(file, fields -> fields.expect(KIND).get("draft")))) {
      throw new IllegalStateException(
          "these keys have signed this definition with another roll or other tables. Ask the"
              + " organiser to define the election again.");
    }
    return false;
  }
}
