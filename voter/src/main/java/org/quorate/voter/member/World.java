package org.quorate.voter.member;

import java.util.random.RandomGenerator;

/** All that an {@link Errand} needs of the world. No method blocks, or calls the errand back. */
public interface World extends Observer {
  /**
   * The numbers of an election that a member's decisions depend on.
   *
   * @param maxAbsent how many authorities she may go without
   * @param faults how many replicas may lie
   */
  record Sizes(int authorities, int threshold, int maxAbsent, int replicas, int faults) {}

  Sizes sizes();

  /** Milliseconds since 1970. */
  long now();

  /** Has {@link Errand#wake} called at about this time, in place of any call asked for before. */
  void wakeAt(long time);

  RandomGenerator random();

  /** What she knows of her link, in milliseconds. */
  int roundTrip();

  /** The length of the ballot that she posts, or 0 where uploads take no time. */
  default int ballotBytes() {
    return 0;
  }

  long opens();

  /** The latest deadline that she has proof of. */
  long deadline();

  /** When the grace period ends, as far as she has proof. */
  long votingEnds();

  int servers(int authority);

  int workers(int replica);

  /**
   * Makes the request and checks its answer. It tells the errand {@link Errand#sent}, each {@link
   * Errand#beat}, {@link Errand#landed} and at last {@link Errand#answered}.
   */
  void send(Ask ask);

  /** She no longer wants that answer. */
  void cancel(Ask ask);

  /** She has left this session, so its secrets must go. */
  void forget(int session);

  /** The errand has ended with a ballot that she has checked and signed. */
  void made(byte[] ballot, Carriers carriers);

  /** The errand has ended with this verdict. */
  void settled(Verdict verdict);

  /** The errand has ended: f + 1 replicas have no ballot of hers, and the board is open. */
  void notVoted();
}
