package org.quorate.base;

/** Checks of arguments and of decoded values. */
public final class Require {
  private Require() {}

  /** Throws {@link Malformed} with the cause unless the condition holds. */
  public static void that(boolean condition, String cause) {
    if (!condition) {
      throw new Malformed(cause);
    }
  }
}
