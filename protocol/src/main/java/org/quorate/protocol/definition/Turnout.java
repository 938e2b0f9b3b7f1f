package org.quorate.protocol.definition;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How much voted.
 *
 * @param weight the sum of the ballots' weights
 * @param cast for each of the election's papers, the weight of the ballots that hold it
 */
public record Turnout(long ballots, long weight, List<Long> cast) {
  public Turnout {
    cast = List.copyOf(cast);
  }

  /** In an election of one paper, where every ballot has a weight of 1. */
  public static Turnout unweighted(long ballots) {
    return new Turnout(ballots, ballots, List.of(ballots));
  }

  public Turnout plus(Turnout other) {
    return new Turnout(
        ballots + other.ballots,
        weight + other.weight,
        IntStream.range(0, cast.size()).mapToObj(p -> cast.get(p) + other.cast.get(p)).toList());
  }
}
