package org.quorate.net;

/** This program's release. Nodes of different releases cannot work together. */
public final class Release {
  public static final String NUMBER = "0.7.0";

  private static final String HEADER = "quorate-release";

  private Release() {}

  /** Names this release in a node's report of itself. */
  public static Response stamp(Response report) {
    return report.withHeader(HEADER, NUMBER);
  }

  public static boolean stamped(Response report) {
    return NUMBER.equals(report.headers().get(HEADER));
  }
}
