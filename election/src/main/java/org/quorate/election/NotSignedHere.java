package org.quorate.election;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * A file that is whole in form, but is not signed for this election. In a folder that was copied
 * over an earlier election's, it is that election's. In a data folder it is damaged.
 */
public final class NotSignedHere extends IOException {
  private static final int HEADER_BYTES = 2;

  private NotSignedHere(String message, Throwable cause) {
    super(message, cause);
  }

  /** What to throw for bytes that did not decode, given a sample of their form. */
  static IOException orDamaged(Path file, byte[] bytes, byte[] form, IllegalArgumentException e) {
    return bytes.length == form.length
            && Arrays.equals(bytes, 0, HEADER_BYTES, form, 0, HEADER_BYTES)
        ? new NotSignedHere(file + " is not signed for this election", e)
        : new IOException(file + " is damaged: " + e.getMessage(), e);
  }
}
