package org.quorate.protocol.escrow.sums;

import java.util.stream.IntStream;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.encoding.Sizes;

/**
 * The most that an election's count can grow to: every band has a ballot with each authority's slot
 * in escrow, no sections are merged, and every authority opens.
 *
 * @param sums the bytes of heap for the public sums and one authority's private ones
 * @param openings the bytes of all the openings
 * @param ofOneEntry the most that one ballot or opening adds to those
 * @param counts how many numbers the result has
 */
public record CountSize(long sums, long openings, long ofOneEntry, long counts) {
  /** A decoded commitment, and the objects around it and around the lanes. */
  private static final long SLOT_BYTES = 512;

  /** A decoded scalar in a list. */
  private static final long PRIVATE_LANE_BYTES = 56;

  public static CountSize of(Parameters parameters) {
    int authorities = parameters.authorities();
    int widest = parameters.shapes().stream().mapToInt(BallotShape::lanes).max().orElseThrow();
    return new CountSize(
        IntStream.range(0, parameters.sections().bands().size())
            .mapToLong(b -> band(parameters.shapeOfBand(b).lanes(), authorities, authorities))
            .sum(),
        authorities * EscrowOpening.maxBytesOfAllParts(parameters),
        Math.max(
            band(widest, authorities, parameters.maxAbsent()), EscrowOpening.maxBytes(parameters)),
        (long) parameters.shapes().size()
            * (parameters.answers() + parameters.sections().papers().size()));
  }

  /** The most bytes that so many entries add up to. */
  public long ofRange(int entries) {
    return Math.min(sums + openings, entries * ofOneEntry);
  }

  private static long band(int lanes, long slots, long inEscrow) {
    long lane = slots * Sizes.SCALAR + inEscrow * 2 * Sizes.POINT + PRIVATE_LANE_BYTES;
    return (slots + 1) * SLOT_BYTES + lanes * lane;
  }
}
