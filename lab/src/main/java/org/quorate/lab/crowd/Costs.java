package org.quorate.lab.crowd;

/**
 * Microseconds of one warm core. They divide up a profile of real servers, which spent 3.3 to 4.7
 * ms on a ballot. The journal says where each comes from.
 */
final class Costs {
  static final int ACCEPT = 60;
  static final int HANDSHAKE = 350;
  static final int CLOSE = 40;

  /** Reading a member's request, and writing its answer. */
  static final int REQUEST = 110;

  static final int BEAT = 12;

  /** Verifying another sealer's ballot, in a small batch. */
  static final int VERIFY = 175;

  static final int TICKET = 40;
  static final int SIGNATURE = 60;
  static final int SESSION = 500;
  static final int COMMIT = 170;
  static final int RESPOND = 170;
  static final int MASK = 115;

  /**
   * What any escrow adds to a commit, and what each slot adds. Both are in their measured
   * proportion to a mask: three slots cost as much as 3.2.
   */
  static final int ESCROW = 200;

  static final int ESCROW_SLOT = 55;

  /** Waking a thread, and a batch's fixed arithmetic. */
  static final int ROUND = 100;

  /** A frame and its answer, at each end. */
  static final int FRAME = 50;

  /** Each job in a frame and its note, at each end. */
  static final int CARRY = 15;

  /** A sealer's exchange with a replica. */
  static final int BOARD = 150;

  static final int TICK = 30;

  private Costs() {}

  /** What a ballot costs all authorities together when every batch is full and nobody waits. */
  static int ballot(int authorities) {
    int connection = ACCEPT + HANDSHAKE + CLOSE + 5 * REQUEST + TICKET;
    int session = 3 * SIGNATURE + SESSION + COMMIT + RESPOND + BOARD;
    return connection + session + authorities * MASK + 2 * (authorities - 1) * CARRY;
  }
}
