package org.quorate.operations.closing;

import java.util.Base64;
import org.quorate.election.ElectionFolder;
import org.quorate.election.standing.ExtensionCall;
import org.quorate.protocol.roll.OfficeNote;

/** The office's signed wish for a later close, as one word for an operator's command line. */
public final class ExtensionRequest {
  private ExtensionRequest() {}

  /** {@code note} is the office's signature on an {@link ExtensionCall}. */
  public static String word(byte[] note) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(note);
  }

  /** Refuses it unless this election's office has signed it. */
  public static ExtensionCall verify(ElectionFolder election, String word) {
    try {
      byte[] note = Base64.getUrlDecoder().decode(word.replaceAll("\\s", ""));
      return ExtensionCall.decode(
          OfficeNote.verify(election.manifest(), election, OfficeNote.Use.EXTENSION_REQUEST, note)
              .body());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "this is no request from this election's office, or part of it is missing: "
              + e.getMessage(),
          e);
    }
  }
}
