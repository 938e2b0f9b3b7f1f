package org.quorate.consensus;

import java.util.Arrays;

/**
 * How long a sync takes at the slowest replica that the quickest quorum needs. Every vote waits for
 * a sync, during which its replica says nothing, so each wait of the {@link Pacemaker} allows for a
 * few of these.
 *
 * <p>Each replica reports its own disk. The f slowest reports are left out, so liars raise the pace
 * only when they are needed for a quorum, and could then stop the board anyway. Nothing is
 * remembered, so the pace falls as soon as the reports do.
 */
final class DiskPace {
  /** A replica may be unheard for this many of its own syncs, and still be there. */
  static final int SYNCS_OF_SILENCE = 3;

  private final int self;
  private final Membership members;
  private final PeerStatuses peers;
  private final long leastSilenceMs;
  private final long[] reports;
  private int ownMs;
  private long quorumMs;

  DiskPace(int self, Membership members, PeerStatuses peers, long leastSilenceMs) {
    this.self = self;
    this.members = members;
    this.peers = peers;
    this.leastSilenceMs = leastSilenceMs;
    reports = new long[members.size()];
  }

  void setOwn(int syncMs) {
    ownMs = syncMs;
  }

  /** With no quorum there, no wait can help, and the pace is that of its own disk. */
  void update(long now) {
    for (int replica = 1; replica <= members.size(); replica++) {
      long ms = replica == self ? ownMs : peers.syncMs(replica);
      boolean there =
          replica == self || now < peers.silentAt(replica, leastSilenceMs + SYNCS_OF_SILENCE * ms);
      reports[replica - 1] = there ? ms : Timing.NEVER;
    }
    Arrays.sort(reports);
    long needed = reports[members.quorum() - 1];
    quorumMs = needed == Timing.NEVER ? ownMs : needed;
  }

  long syncMs() {
    return quorumMs;
  }
}
