package org.quorate.drill.workload;

/** One scheduled visit to a booth, in microseconds from the start of the load. */
public record Arrival(long atMicros, Behaviour behaviour, int member, int booth) {
  /** What the visitor does. */
  public enum Behaviour {
    VOTE,
    LOSE_REPLY,
    RACE,
    ABANDON,
    REPEAT,
    BAD_PROOF,
    BAD_SHARE,
    BAD_SIGNATURE
  }
}
