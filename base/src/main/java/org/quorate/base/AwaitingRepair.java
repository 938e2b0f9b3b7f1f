package org.quorate.base;

/** Stored data is damaged. Whoever found that has logged it, and it can be read once repaired. */
public final class AwaitingRepair extends IllegalStateException {
  public AwaitingRepair(String message) {
    super(message);
  }
}
