package org.quorate.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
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

  @Test
  void aTimeoutThatHasShrunkSinceTheQuestionIsNotWaitedOut() {
    pacemaker.setWorking(true, -1_000_000);
    for (int round = 1; round <= 8; round++) {
      pacemaker.gaveUp(new Round(round, members), 0);
    }
    assertEquals(64_000, pacemaker.timeout());
    Arrays.stream(others).forEach(peer -> hear(peer, 5_000));
    assertEquals(1, askedBetween(0, 1_000).size());
    pacemaker.committed(1_000);
    assertEquals(1, askedBetween(1_000, 3_000).size());
  }

  @Test
  void theChunkShrinksWhileAnswersAreLateAndGrowsAgainWithPromptOnes() {
    List<Integer> kibibytes = new ArrayList<>();
    for (long now = 0; kibibytes.size() < 16; now++) {
      Effects effects = new Effects(others);
      for (int peer : others) {
        hear(peer, now);
      }
      fetcher.want(absent, now, effects);
      for (var send : effects.sends()) {
        int chunk = ((Fetch) send.message()).chunkBytes();
        kibibytes.add(chunk >> 10);
        if (kibibytes.size() == 8) {
          Arrays.stream(others).filter(peer -> peer != send.to()).forEach(fetcher::claimAnswer);
        }
        if (kibibytes.size() >= 8 && fetcher.claimAnswer(send.to())) {
          fetcher.accept(send.to(), List.of(new Block(1, BlockId.GENESIS, new byte[chunk])), now);
        }
      }
    }
    assertEquals(
        List.of(256, 128, 64, 32, 16, 8, 4, 4, 4, 8, 16, 32, 64, 128, 256, 256), kibibytes);
  }

  @Test
  void theChunkGrowsAgainOnALinkThatIsLongAndNotThin() {
    assertEquals(256, kibibytesAfterAnOutage(_ -> 1_100));
  }

  @Test
  void onAThinLinkItSettlesWhereAnAnswerStillComesInTime() {
    int kibibytes = kibibytesAfterAnOutage(chunk -> chunk / 64);
    assertTrue(kibibytes >= 64 && kibibytes < 125, kibibytes + " KiB at 512 kbit/s");
  }

  /** Eight questions are lost, and then each of 30 is answered so many milliseconds later. */
  private int kibibytesAfterAnOutage(IntUnaryOperator delayOfChunk) {
    int chunk = 0;
    for (long now = 0, asked = 0; asked < 38; now++) {
      Effects effects = new Effects(others);
      for (int peer : others) {
        hear(peer, now);
      }
      fetcher.want(absent, now, effects);
      for (var send : effects.sends()) {
        chunk = ((Fetch) send.message()).chunkBytes();
        if (++asked > 8) {
          now += delayOfChunk.applyAsInt(chunk);
          Arrays.stream(others).forEach(fetcher::claimAnswer);
          fetcher.accept(send.to(), List.of(new Block(1, BlockId.GENESIS, new byte[chunk])), now);
        }
      }
    }
    return chunk >> 10;
  }

  private void hear(int peer, long now) {
    peers.heard(peer, new Fetch(0, absent, 1), now);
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
