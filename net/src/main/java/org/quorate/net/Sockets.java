package org.quorate.net;

/** How much room this process has for strangers' connections, on all its public ports. */
public final class Sockets {
  private Sockets() {}

  /** The most strangers' connections that it takes. */
  public static int limit() {
    return (int) ConnectionLimit.PUBLIC.most();
  }

  /** The strangers' connections that it has. */
  public static int open() {
    return ConnectionLimit.PUBLIC.open();
  }

  /** True a little before idle connections are closed for room. */
  public static boolean areShort() {
    return ConnectionLimit.PUBLIC.isShort();
  }
}
