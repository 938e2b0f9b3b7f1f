package org.quorate.lab.drill.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.Words;
import org.quorate.lab.drill.workload.Target.Role;

/** The ways in which a drill's node can lie. */
public enum Lie {
  BAD_MASK(Role.AUTHORITY),
  WRONG_SUM(Role.AUTHORITY),
  STALL(Role.AUTHORITY),
  BAD_RELAY(Role.AUTHORITY),
  FALSE_SILENCE(Role.AUTHORITY),
  EQUIVOCATE(Role.REPLICA),
  CENSOR(Role.REPLICA),
  WITHHOLD(Role.REPLICA),
  ECHO(Role.REPLICA),
  BAD_PARENT(Role.REPLICA),
  SLOW_LEADER(Role.REPLICA),
  ENDLESS_BEATS(null),
  TRICKLE(null),
  LARGE_ANSWERS(null),
  MANY_SERVERS(Role.AUTHORITY),
  JUNK_BATCHES(Role.REPLICA),
  ROSY_LIGHT(Role.AUTHORITY),
  GRIM_LIGHT(Role.AUTHORITY),
  EARLY_LIGHT(Role.AUTHORITY);

  /** Null if any node can tell it. */
  private final @Nullable Role role;

  Lie(@Nullable Role role) {
    this.role = role;
  }

  @Nullable Role role() {
    return role;
  }

  boolean suits(Role teller) {
    return role == null || role == teller;
  }

  /** Random schedules draw no later lies, so that a seed keeps its schedule. */
  boolean isDrawn() {
    return compareTo(SLOW_LEADER) <= 0;
  }

  @JsonValue
  @Override
  public String toString() {
    return Words.of(this);
  }
}
