package org.quorate.replica.worker;

/**
 * How many of the ballots from one source reach the log through another replica. A voter's rare
 * second post costs little. But if a replica or a sealer posts all that it sees to every replica,
 * each of those ballots would be verified, sent and stored n times.
 */
final class Echoes {
  /** The score is the weighted echoes less the other ballots, kept between 0 and this. */
  private static final int MOST = 64;

  private static final int SUSPECT = 32;

  private final int echoWeight;
  private int score;
  private int counted;

  Echoes() {
    this(1);
  }

  private Echoes(int echoWeight) {
    this.echoWeight = echoWeight;
  }

  /**
   * The record that new connections share. An echo counts twice in it: a replica that races one
   * other wins half of the ballots, so equal weights would never show that race.
   */
  static Echoes ofStrangers() {
    return new Echoes(2);
  }

  synchronized void count(boolean echo) {
    score = Math.clamp(score + (echo ? (long) echoWeight : -1L), 0, MOST);
    counted = Math.min(MOST, counted + 1);
  }

  /**
   * Only a source's first few count against other new ones, so that one source cannot slow them.
   */
  synchronized boolean isNew() {
    return counted < SUSPECT / 4;
  }

  /** Whether enough have been counted to judge the source by itself. */
  synchronized boolean isKnown() {
    return counted == MOST;
  }

  synchronized boolean isSuspect() {
    return score >= SUSPECT;
  }
}
