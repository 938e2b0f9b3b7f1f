package org.quorate.base;

/** A bounded queue is full. The work was not started, and may be offered again. */
public final class Overloaded extends RuntimeException {
  public Overloaded(String queue) {
    super(queue + " is full; try again shortly", null, false, false);
  }
}
