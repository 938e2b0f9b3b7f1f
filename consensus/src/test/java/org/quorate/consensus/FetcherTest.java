package org.quorate.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FetcherTest {
  /** A time-out as long as faults can make it. The fetcher waits half of it for an answer. */
  private static final Timing SLOW = new Timing(10, 4_000, 100, 1_000, 500);

  private final Membership members = new Membership(4);
  private final int[] others = members.others(1);
  private final PeerStatuses peers = new PeerStatuses(members, SLOW);
  private final Pacemaker pacemaker = new Pacemaker(1, members, SLOW, peers);
  private final Fetcher fetcher =
      new Fetcher(others, new BlockTree(members, null), peers, pacemaker);
  private final BlockId absent = BlockId.dummy(1);

  @Test
  void aLongTimeoutIsNotWaitedOutForADeadSource() {
    for (int peer : others) {
      hear(peer, 0);
    }
    List<Integer> first = askedBetween(3_000, 3_500);
    assertEquals(1, first.size());
    int dead = first.getFirst();
    for (int peer : others) {
      if (peer != dead) {
        hear(peer, 3_500);
      }
    }
    long silentAt = pacemaker.silentAt(dead);
    assertEquals(4_000, silentAt);
    assertEquals(List.of(), askedBetween(3_500, silentAt));
    List<Integer> second = askedBetween(silentAt, silentAt + 1);
    assertEquals(1, second.size());
    assertNotEquals(first, second);
  }

  private void hear(int peer, long now) {
    peers.heard(peer, new Fetch(0, absent), now);
  }

  private List<Integer> askedBetween(long from, long to) {
    List<Integer> asked = new ArrayList<>();
    for (long now = from; now < to; now++) {
      Effects effects = new Effects(others);
      fetcher.want(absent, now, effects);
      effects.sends().forEach(send -> asked.add(send.to()));
    }
    return asked;
  }
}
