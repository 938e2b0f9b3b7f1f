package org.quorate.protocol.definition;

import org.quorate.protocol.encoding.Entry;
import org.quorate.protocol.encoding.Sizes;

/**
 * The numbers that fix the shape of a ballot.
 *
 * @param authorities n
 * @param threshold t, how many authorities finish the count
 * @param layout the questions, as bits
 * @param answersPerLane how many answers share one polynomial
 * @param members the roll's size
 * @param version the definition's
 */
public record Parameters(
    int authorities,
    int threshold,
    BallotLayout layout,
    int answersPerLane,
    int members,
    int version) {
  /** Every ballot has a slot for each authority, so its cost grows with their number. */
  public static final int MAX_AUTHORITIES = 32;

  /** Each question costs two fixed-base tables in every process. */
  public static final int MAX_QUESTIONS = 256;

  /** A lane's sum stays below 2^252, and so below the group's order. */
  static final int LANE_BITS = 252;

  public Parameters {
    within(authorities, 2, MAX_AUTHORITIES, "the number of authorities");
    within(threshold, 2, authorities, "the threshold");
    within(members, 1, Integer.MAX_VALUE, "the number of members");
    within(answersPerLane, 1, widestPacking(members, layout.answers()), "answers per lane");
    int bytes =
        ballotBytes(authorities, Math.ceilDiv(layout.answers(), answersPerLane), layout.sent());
    if (bytes > Entry.MAX_BYTES) {
      throw new IllegalArgumentException(
          "a ballot would take %d bytes and a log entry holds %d: raise answers per lane"
              .formatted(bytes, Entry.MAX_BYTES));
    }
  }

  /** The shape of a new election, whose questions take yes or no. */
  public Parameters(
      int authorities, int threshold, int questions, int answersPerLane, int members) {
    this(
        authorities,
        threshold,
        BallotLayout.plain(questions),
        answersPerLane,
        members,
        Definition.VERSION);
  }

  /**
   * How many slots may be other than fresh. From version 2, t stay fresh, so that one honest
   * authority's serial always makes the standby masks new.
   */
  public int maxStandby() {
    return version == 1 ? threshold - 1 : Math.min(threshold - 1, authorities - threshold);
  }

  /** How many pads make a standby mask. */
  public int pads() {
    return version == 1 ? 1 : 3;
  }

  /** The most answers that fit in a lane, which is the default. */
  public static int widestPacking(int members, int answers) {
    return Math.min(answers, LANE_BITS / digitBits(Math.max(1, members)));
  }

  /** b: the smallest width with 2^b above the roll's size, so that no count carries. */
  public int digitBits() {
    return digitBits(members);
  }

  /** How many bits are packed and counted. A question of yes or no is one. */
  public int answers() {
    return layout.answers();
  }

  public int lanes() {
    return Math.ceilDiv(answers(), answersPerLane);
  }

  /** The size of a ballot whose slots are all fresh. Any other is smaller. */
  public int maxBallotBytes() {
    return ballotBytes(authorities, lanes(), layout.sent());
  }

  public int checkAuthority(int authority) {
    return within(authority, 1, authorities, "an authority's number");
  }

  public int checkMember(int member) {
    return within(member, 0, members - 1, "a member's index");
  }

  public static int within(int value, int least, int most, String name) {
    if (value < least || value > most) {
      throw new IllegalArgumentException(
          name + " must be from " + least + " to " + most + ", not " + value);
    }
    return value;
  }

  private static int digitBits(int members) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(members);
  }

  private static int ballotBytes(int authorities, int lanes, int responses) {
    int heading = Sizes.HEADER + Integer.BYTES + 1 + Sizes.POINT;
    int slot = 1 + Sizes.SERIAL + Sizes.POINT + Sizes.SIGNATURE + lanes * Sizes.SCALAR;
    int proof = 4 * Sizes.POINT + (responses + 3) * Sizes.SCALAR;
    return heading + authorities * slot + proof + 2 * Sizes.SIGNATURE;
  }
}
