package org.quorate.boardclient.health;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Objects;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.quorate.protocol.definition.Parameters;

/**
 * What an authority's server says of its line of members at {@code /line}. Nothing signs it, so it
 * is for display only.
 *
 * @param waiting members that it holds in its line
 * @param longestWaitMs the longest wait so far, at home and in the line
 * @param quotedWaitMs the wait of a member who comes now, likewise, or -1 if the line stands still
 * @param shortOf empty with no line. Otherwise "cpu", "authorities" if masks are not coming, or
 *     "board" if receipts are not coming
 * @param silent the authorities that it finds silent
 * @param unreached those that have not answered it for 10 s, while voting has not ended
 */
public record LineStatus(
    int waiting,
    long longestWaitMs,
    long quotedWaitMs,
    String shortOf,
    boolean shortOfSockets,
    List<Integer> silent,
    List<Integer> unreached,
    Load load) {
  public static final String PATH = "/line";
  public static final LineStatus NONE = new LineStatus(0, 0, 0, "", false, List.of(), List.of());

  /** A line is taken to move at a twentieth of the crowd's speed at least. */
  private static final int FASTEST_GROWTH = 950;

  /**
   * How hard it is working.
   *
   * @param busy the percentage of its cores that it uses
   * @param receiptMs how long receipts lately took
   * @param growth the ms by which the quoted wait has lately grown in a second. It may be negative
   */
  public record Load(int busy, int receiptMs, int growth) {}

  public LineStatus(
      int waiting,
      long longestWaitMs,
      long quotedWaitMs,
      String shortOf,
      boolean shortOfSockets,
      List<Integer> silent,
      List<Integer> unreached) {
    this(
        waiting,
        longestWaitMs,
        quotedWaitMs,
        shortOf,
        shortOfSockets,
        silent,
        unreached,
        new Load(0, 0, 0));
  }

  public LineStatus with(Load other) {
    return new LineStatus(
        waiting, longestWaitMs, quotedWaitMs, shortOf, shortOfSockets, silent, unreached, other);
  }

  /**
   * The ms that it takes to serve the members who came in a span. The quoted wait is such a span.
   * While it grows by 2/3 s in a second, each second serves the members of 1/3 s.
   */
  public static long timeToServe(long spanMs, int growth) {
    return spanMs * 1000 / (1000 - Math.clamp(growth, 0, FASTEST_GROWTH));
  }

  public LineStatus {
    Objects.requireNonNull(shortOf);
    Objects.requireNonNull(load);
    silent = List.copyOf(silent);
    unreached = List.copyOf(unreached);
  }

  /** A sealer can finish no ballot without the masks of enough authorities. */
  public Health health(Parameters parameters) {
    return unreached.size() <= parameters.maxAbsent()
        ? Health.READY
        : Health.of(
            NodeFault.Kind.FEW_AUTHORITIES,
            "it cannot seal ballots, since these authorities do not answer it: "
                + unreached.stream().limit(32).map(String::valueOf).collect(joining(" ")));
  }
}
