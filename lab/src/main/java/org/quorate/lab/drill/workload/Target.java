package org.quorate.lab.drill.workload;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An authority or a replica, numbered from 1, or whichever replica leads when a fault starts. */
public record Target(Role role, int number) {
  /** The two kinds of organisation that run nodes. */
  public enum Role {
    AUTHORITY,
    REPLICA;

    /** How many there are in a drill with this many replicas. */
    public int count(int replicas) {
      return this == REPLICA ? replicas : Workload.AUTHORITIES;
    }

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
              + "\"; write authority:N, replica:N, site:N (from 1) or replica:leader");
    }
    int number = Integer.parseInt(text.substring(text.indexOf(':') + 1));
    return text.startsWith("authority") ? authority(number) : replica(number);
  }

  /**
   * The organisations that a workload's text names. Site N is authority N with replica N, whichever
   * of them exist. Of a site's two, only one that can tell the lie {@code how} is meant.
   */
  static List<Target> parseAll(String text, int replicas, @Nullable Lie how) {
    if (!text.matches("site:[1-9][0-9]{0,3}")) {
      Target target = parse(text);
      requireAtMost(target.role.toString(), target.number, target.role.count(replicas));
      return List.of(target);
    }
    int site = Integer.parseInt(text.substring(text.indexOf(':') + 1));
    requireAtMost("site", site, Math.max(replicas, Workload.AUTHORITIES));
    List<Target> there =
        Stream.of(authority(site), replica(site))
            .filter(target -> site <= target.role.count(replicas))
            .toList();
    List<Target> able = there.stream().filter(one -> how == null || how.suits(one.role)).toList();
    return able.isEmpty() ? there : able;
  }

  private static void requireAtMost(String what, int number, int last) {
    if (number > last) {
      throw new IllegalArgumentException(
          "there is no %s:%d; the last is %s:%d".formatted(what, number, what, last));
    }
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
