package org.quorate.election.standing;

import java.util.HexFormat;
import java.util.regex.Pattern;
import org.quorate.group.VerifyingKey;

/** Someone who asks organisations to host votes, as her line names her. */
public record Organiser(String name, VerifyingKey key) {
  private static final String START = "quorate-organiser://";
  private static final Pattern FORM = Pattern.compile(START + "1/([0-9a-f]{64})" + Lines.END);

  public Organiser {
    Lines.requireName(name);
  }

  public static Organiser parse(String text) {
    return Lines.parse(
        text,
        FORM,
        START,
        parts ->
            new Organiser(
                Lines.name(parts.group(2)),
                VerifyingKey.decode(HexFormat.of().parseHex(parts.group(1)))),
        Organiser::line);
  }

  public String line() {
    return Lines.text(START + "1/" + HexFormat.of().formatHex(key.encode()), name);
  }
}
