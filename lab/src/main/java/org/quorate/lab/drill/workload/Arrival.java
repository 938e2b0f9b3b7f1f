package org.quorate.lab.drill.workload;

/**
 * One scheduled visit. She arrives and presses Cast at these microseconds from the load's start.
 */
public record Arrival(long atMicros, long castMicros, Behaviour behaviour, int member, int booth) {
  /** What the visitor does. */
  public enum Behaviour {
    VOTE,
    LOSE_REPLY,
    RACE,
    AMEND,
    ABANDON,
    REPEAT,
    BAD_PROOF,
    BAD_SHARE,
    BAD_SIGNATURE
  }
}
