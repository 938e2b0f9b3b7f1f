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
    List<Integer> unreached) {
  public static final String PATH = "/line";

  public LineStatus {
    Objects.requireNonNull(shortOf);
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
