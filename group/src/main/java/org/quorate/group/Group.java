package org.quorate.group;

/** Chooses the back end that does the arithmetic. */
public final class Group {
  private Group() {}

  /** Prepares the fastest back end. The scalar one needs nothing. */
  public static void warmUp() {}

  /** As {@link #warmUp}, without blocking. */
  public static void warmUpInBackground() {}

  /** Names the back end in use. */
  public static String backend() {
    return active().name;
  }

  static Backend<?> active() {
    return Backend.SCALAR;
  }

  static Backend<?> backendFor(int items) {
    return items > 1 ? active() : Backend.SCALAR;
  }
}
