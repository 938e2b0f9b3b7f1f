package org.quorate.election;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.base.Checksum;
import org.quorate.base.Require;
import org.quorate.protocol.definition.Manifest;

/**
 * Which of her signed deadlines an operator still stands by. Her counter holds the close back for
 * that one alone. It has one place, a {@link HoldFile}, so nothing has to order two copies.
 *
 * @param number how many she has given. It only keeps a late request from undoing a newer hold
 * @param until that deadline, or {@link #NONE}
 */
public record OperatorHold(long number, Instant until) {
  public static final Instant NONE = Instant.EPOCH;

  /** Before she has given one. Every deadline that her authority has signed then stands. */
  public static final OperatorHold UNSET = new OperatorHold(0, NONE);

  private static final String KIND = "quorate/hold/2 ";
  private static final Pattern FORM =
      Pattern.compile(KIND + "[0-9a-f]{64} ([0-9]{1,18}) ([0-9]{1,18}) [0-9a-f]{8}\n");

  public boolean isSet() {
    return number > 0;
  }

  public OperatorHold next(Instant other) {
    return new OperatorHold(number + 1, other);
  }

  public byte[] encode(Manifest manifest) {
    String line = KIND + manifest.idHex() + " " + number + " " + until.toEpochMilli();
    return "%s %08x\n".formatted(line, Checksum.of(line.getBytes(US_ASCII))).getBytes(US_ASCII);
  }

  /** Throws IllegalArgumentException unless it is whole, and for this election. */
  public static OperatorHold decode(Manifest manifest, byte[] bytes) {
    Matcher form = FORM.matcher(new String(bytes, US_ASCII));
    Require.that(form.matches(), "it is not a hold of a known version");
    OperatorHold hold =
        new OperatorHold(
            Long.parseLong(form.group(1)), Instant.ofEpochMilli(Long.parseLong(form.group(2))));
    Require.that(
        Arrays.equals(bytes, hold.encode(manifest)), "it is damaged, or is another election's");
    return hold;
  }
}
