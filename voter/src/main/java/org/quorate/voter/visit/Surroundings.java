package org.quorate.voter.visit;

import java.util.List;
import org.quorate.boardclient.addresses.Peer;

/** All that a {@link Task} needs from outside. No method blocks, or calls the task back. */
public interface Surroundings extends Observer {
  /**
   * The numbers of an election that a member's decisions depend on.
   *
   * @param maxAbsent how many authorities' masks she may go without
   * @param faults how many replicas may lie
   * @param opens in ms since 1970
   * @param grace in ms
   */
  record Election(
      int authorities,
      int threshold,
      int maxAbsent,
      int replicas,
      int faults,
      long opens,
      long grace) {
    /** So many authorities include one that is honest and running. */
    int enough() {
      return Math.max(threshold, maxAbsent + 1);
    }
  }

  Election election();

  /** The latest deadline that she has the proof of, in ms since 1970. */
  long deadline();

  /** The numbers of an authority's servers, ascending. A {@link Peer}'s index is into this list. */
  List<Integer> servers(int authority);

  int workers(int replica);

  /** Her own clock, in ms since 1970. It may be wrong, but it never jumps. */
  long now();

  /** What she knows of her link's round trip, in ms. */
  int roundTrip();

  /** A random number from 0 to {@code bound - 1}. */
  int draw(int bound);

  /** Has {@link Task#wake} called at about this time, in place of any call asked for before. */
  void wakeAt(long time);

  /** Reads her file of lights from the site, and then calls {@link Task#lightsRead}. */
  void readLights();

  /**
   * Makes the request and checks its answer. It calls {@link Task#sent}, then perhaps {@link
   * Task#acked}, and then either {@link Task#lost}, or {@link Task#landed} and {@link
   * Task#answered}.
   */
  void send(Try request);

  /** She no longer wants that answer. */
  void cancel(Try request);

  /** She has left this session, so its secrets must go. */
  void forget(int session);

  /** In a device check, this session has stopped at its mark until she tests it or casts. */
  void marked(Peer sealer, int session);

  /** The task has ended with a ballot that she has checked and signed. Save it, then post it. */
  void made(byte[] ballot, Peer sealer);

  /** The task has ended with this verdict. */
  void settled(Verdict verdict);

  /** The task has ended: f + 1 replicas have no ballot of hers, and the board is open. */
  void notVoted();
}
