package org.quorate.lab.drill.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** An authority or a replica, numbered from 1, or whichever replica leads when a fault starts. */
public record Target(Role role, int number) {
  /** The two kinds of organisation that run nodes. */
  public enum Role {
    AUTHORITY,
    REPLICA;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static final Target LEADER = new Target(Role.REPLICA, 0);

  public static Target authority(int number) {
    return new Target(Role.AUTHORITY, number);
  }

  public static Target replica(int number) {
    return new Target(Role.REPLICA, number);
  }

  @JsonCreator
  public static Target parse(String text) {
    if (text.equals("replica:leader")) {
      return LEADER;
    }
    if (!text.matches("(authority|replica):[1-9][0-9]{0,3}")) {
      throw new IllegalArgumentException(
          "the target is \""
              + text
              + "\"; write authority:N, replica:N (from 1) or replica:leader");
    }
    int number = Integer.parseInt(text.substring(text.indexOf(':') + 1));
    return text.startsWith("authority") ? authority(number) : replica(number);
  }

  public boolean isAuthority() {
    return role == Role.AUTHORITY;
  }

  /** A name that is safe for a file or a folder, such as {@code replica-3}. */
  public String fileName() {
    return role + "-" + number;
  }

  @JsonValue
  @Override
  public String toString() {
    return role + ":" + (number == 0 ? "leader" : number);
  }
}
