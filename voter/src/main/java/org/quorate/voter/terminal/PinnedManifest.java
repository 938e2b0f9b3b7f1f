package org.quorate.voter.terminal;

import java.io.IOException;
import java.util.HexFormat;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.Entry;

/** Gets the manifest from anywhere, trusting nothing but the election id. */
public final class PinnedManifest {
  private PinnedManifest() {}

  /**
   * Reads {@code manifest} from a folder or an address, such as that of the voting page.
   *
   * @throws IllegalArgumentException if it has another id, or a wrong signature
   */
  public static Manifest load(String folderOrUrl, String idHex) throws IOException {
    if (!idHex.matches("\\p{XDigit}{64}")) {
      throw new IllegalArgumentException(
          "the election id is 64 hexadecimal digits; copy all of it from the election's notice");
    }
    try (PublicRecord source = PublicRecord.at(folderOrUrl)) {
      return Manifest.decode(
          source.read("manifest", Entry.MAX_BYTES), HexFormat.of().parseHex(idHex));
    }
  }
}
