package org.quorate.setup;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.quorate.net.Endpoint;
import org.quorate.net.Pin;

/**
 * One line that lets one party join.
 *
 * @param role authority, replica, officer or registrar
 * @param token names the party's seat, and proves that it is hers
 */
public record Invitation(Endpoint coordinator, String role, String token) {
  public static final String REGISTRAR = "registrar";
  static final String AUTHORITY = "authority";
  static final String REPLICA = "replica";
  static final String OFFICER = "officer";

  private static final Pattern FORM =
      Pattern.compile(
          "quorate://([\\w.:\\[\\]-]{1,260}:\\d{1,5})/(authority|replica|officer|registrar)/([0-9a-f]{64})/([0-9a-f]{32})(?![0-9a-f])");

  /** Takes it out of any text, even if a mail program has broken its line. */
  public static Invitation parse(String text) {
    Matcher parts = FORM.matcher(text);
    if (!parts.find() && !parts.reset(text.replaceAll("[\\h\\v\\p{Cf}>]", "")).find()) {
      throw new IllegalArgumentException(
          "this is not a whole invitation. Copy all of the line that starts with quorate://.");
    }
    return new Invitation(
        new Endpoint(parts.group(1), new Pin(parts.group(3))), parts.group(2), parts.group(4));
  }

  public boolean isForNode() {
    return role.equals(AUTHORITY) || role.equals(REPLICA);
  }

  public String text() {
    return "quorate://%s/%s/%s/%s"
        .formatted(coordinator.address(), role, coordinator.pin().hex(), token);
  }

  @Override
  public String toString() {
    return "Invitation[" + role + "]";
  }
}
