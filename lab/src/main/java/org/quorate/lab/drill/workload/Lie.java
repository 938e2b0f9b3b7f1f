package org.quorate.lab.drill.workload;

import com.fasterxml.jackson.annotation.JsonValue;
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
  SLOW_LEADER(Role.REPLICA);

  private final Role role;

  Lie(Role role) {
    this.role = role;
  }

  /** The role that can tell this lie. */
  public Role role() {
    return role;
  }

  @JsonValue
  @Override
  public String toString() {
    return Words.of(this);
  }
}
