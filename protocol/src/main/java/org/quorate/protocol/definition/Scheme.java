package org.quorate.protocol.definition;

import org.quorate.base.Malformed;
import org.quorate.protocol.encoding.Sizes;

/** How a ballot carries an absent authority's share, and the limits that follow from that. */
public enum Scheme {
  /** Versions 1 and 2: under a standby mask, to which the authority's table commits. */
  STANDBY {
    @Override
    int digitBits(int rollSize, Sections sections) {
      return bitLength(rollSize);
    }

    @Override
    int widestPacking(int digitBits, int answers) {
      return Math.min(answers, STANDBY_LANE_BITS / digitBits);
    }

    @Override
    int defaultPacking(int digitBits, int answers) {
      return widestPacking(digitBits, answers);
    }

    // Every slot is fresh in the largest.
    @Override
    int maxBallotBytes(int authorities, int threshold, int lanes, int responses) {
      int proof = 4 * Sizes.POINT + (responses + 3) * Sizes.SCALAR;
      return FRAME + authorities * (FRESH_SLOT + lanes * Sizes.SCALAR) + proof;
    }
  },

  /** Version 3: encrypted to the authority's escrow key. */
  ESCROW {
    @Override
    int digitBits(int rollSize, Sections sections) {
      long weight = sections.totalWeight();
      if (bitLength(weight) > ESCROW_LANE_BITS) {
        throw new Malformed(
            "the weights add up to 2^" + ESCROW_LANE_BITS + " or more: scale them down");
      }
      return bitLength(weight);
    }

    @Override
    int widestPacking(int digitBits, int answers) {
      return ESCROW_LANE_BITS / digitBits;
    }

    @Override
    int defaultPacking(int digitBits, int answers) {
      return Math.max(QUICK_LANE_BITS / digitBits, Math.min(2, widestPacking(digitBits, answers)));
    }

    // One slot is in escrow in the largest, if any may be.
    @Override
    int maxBallotBytes(int authorities, int threshold, int lanes, int responses) {
      int shares = (authorities - threshold + 1) * lanes * Sizes.SCALAR;
      int proof = 3 * Sizes.POINT + (responses + 2) * Sizes.SCALAR;
      int allFresh = FRAME + authorities * FRESH_SLOT + Sizes.HASH + shares + proof;
      int link = (lanes + 2) * Sizes.POINT + (lanes + 1) * Sizes.SCALAR;
      return authorities == threshold ? allFresh : allFresh - FRESH_SLOT + 1 + link;
    }
  };

  /** A lane's sum stays below 2^252, and so below the group's order. */
  private static final int STANDBY_LANE_BITS = 252;

  /** A lane's sum is opened as a point, and a search must find it. */
  private static final int ESCROW_LANE_BITS = 52;

  /** A search of this range takes no time worth a larger ballot. */
  private static final int QUICK_LANE_BITS = 30;

  /** A ballot's header, session, seal and signature. */
  private static final int FRAME =
      Sizes.HEADER + Integer.BYTES + 1 + Sizes.POINT + 2 * Sizes.SIGNATURE;

  private static final int FRESH_SLOT = 1 + Sizes.SERIAL + Sizes.POINT + Sizes.SIGNATURE;

  /** The scheme of a definition's version. */
  public static Scheme of(int version) {
    return version < 3 ? STANDBY : ESCROW;
  }

  /** How many standby tables an election has. */
  public int tables(int authorities) {
    return this == STANDBY ? authorities : 0;
  }

  /** The size of each authority's part of the manifest: its table's root, or its escrow key. */
  int partBytes() {
    return this == STANDBY ? Sizes.HASH : EscrowKey.BYTES;
  }

  /** b: a width that no count can overflow. */
  abstract int digitBits(int rollSize, Sections sections);

  abstract int widestPacking(int digitBits, int answers);

  abstract int defaultPacking(int digitBits, int answers);

  abstract int maxBallotBytes(int authorities, int threshold, int lanes, int responses);

  private static int bitLength(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
