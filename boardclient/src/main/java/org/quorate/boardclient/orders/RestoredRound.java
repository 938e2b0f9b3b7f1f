package org.quorate.boardclient.orders;

import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.base.Require;
import org.quorate.protocol.definition.Manifest;

/**
 * The highest round that a replica has been restored to. Each counter keeps it for the replica
 * whose key calls.
 */
public final class RestoredRound {
  /**
   * A counter answers a GET with it, or with 0 if it has none, and takes a POST of a higher one.
   */
  public static final String PATH = "/restored-round";

  private static final Pattern FORMAT =
      Pattern.compile("quorate/restored/1 ([0-9a-f]{64}) ([0-9]{1,18})\n");

  private RestoredRound() {}

  public static byte[] encode(Manifest manifest, long round) {
    return ("quorate/restored/1 " + manifest.idHex() + " " + round + "\n")
        .getBytes(StandardCharsets.US_ASCII);
  }

  /** Gives 0 for another election's. Throws IllegalArgumentException if it is damaged. */
  public static long decode(Manifest manifest, byte[] bytes) {
    Matcher note = FORMAT.matcher(new String(bytes, StandardCharsets.US_ASCII));
    Require.that(note.matches(), "it is not the note of a restore");
    return note.group(1).equals(manifest.idHex()) ? Long.parseLong(note.group(2)) : 0;
  }
}
