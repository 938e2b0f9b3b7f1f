package org.quorate.boardclient.reading;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.boardclient.reading.FakeReplica.POLICY;
import static org.quorate.boardclient.reading.FakeReplica.forked;
import static org.quorate.boardclient.reading.FakeReplica.honest;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.tlog.ForkEvidence;

class HeadTrackerTest {
  private final List<ForkEvidence> found = new CopyOnWriteArrayList<>();

  private HeadTracker track(FakeReplica... replicas) {
    return new HeadTracker(
        PublicRecord.of(List.of(replicas)),
        POLICY,
        new byte[0],
        FakeReplica.ROOM,
        evidence -> found.add(ForkEvidence.verify(evidence.encode(), POLICY)));
  }

  @Test
  void movesForwardOnlyAndOnlyToCertifiedHeads() throws IOException {
    FakeReplica replica = honest(1);
    HeadTracker tracker = track(replica);
    for (long size : new long[] {1, 255, 256, 257, 65_536, 66_000}) {
      replica.show(size, 2, 3, 4);
      assertEquals(size, tracker.refresh().size());
    }
    tracker.offer(honest(300).head);
    replica.show(66_001, 1, 2);
    assertThrows(BadRecordException.class, tracker::refresh);
    assertEquals(66_000, tracker.latest().orElseThrow().size());
    assertEquals(List.of(), found);
  }

  @ParameterizedTest
  @ValueSource(longs = {301, 512, 700, 701, 70_000})
  void aForkAtAnySizeNamesTheDoubleSigners(long otherSize) throws IOException {
    FakeReplica first = honest(700);
    FakeReplica second = forked(300, otherSize, 2, 3, 4);
    HeadTracker tracker = track(first, second);
    tracker.offer(first.head);
    tracker.offer(POLICY.open(second.head.note()));
    tracker.offer(POLICY.open(second.head.note()));
    assertEquals(1, found.size());
    assertEquals(Set.of(2, 3), found.getFirst().doubleSigners());
    assertTrue(tracker.fork().isPresent());
    assertEquals(first.head, tracker.latest().orElseThrow().head());
  }

  @Test
  void headsThatArriveTogetherAreStillCompared() throws IOException {
    for (int run = 0; run < 50; run++) {
      List<RecordSource> both = List.of(honest(40), forked(5, 41, 2, 3, 4));
      HeadTracker tracker =
          new HeadTracker(PublicRecord.of(both), POLICY, new byte[0], FakeReplica.ROOM, _ -> {});
      tracker.compareAll(both, List.of(), Duration.ofMinutes(1));
      assertEquals(Set.of(2, 3), tracker.fork().orElseThrow().doubleSigners());
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {15, 20, 25, 35})
  void aLoneHeadIsHeldAgainstAnEarlierHeadOfTheSameSigner(long size) throws IOException {
    FakeReplica replica = honest(20).show(20, 2, 3, 4);
    HeadTracker tracker = track(replica);
    tracker.refresh();
    replica.show(30, 1, 2, 3);
    tracker.refresh();
    tracker.compareWith(forked(10, size, 4));
    assertEquals(Set.of(4), found.getFirst().doubleSigners());
    assertFalse(tracker.fork().isPresent());
  }

  @Test
  void aQuickStaleReplicaDoesNotSetTheHeadWhenTheOthersAreSlow() throws IOException {
    FakeReplica.Fault slow =
        (path, right) -> {
          Thread.sleep(path.equals("checkpoint") ? 1500 : 0);
          return right;
        };
    HeadTracker tracker =
        track(honest(5), honest(9).with(slow), honest(9).with(slow), honest(9).with(slow));
    assertEquals(9, tracker.compareAll().size());
  }

  @Test
  void evidenceThatCouldNotBeKeptIsOfferedAgain() throws IOException {
    HeadTracker tracker =
        new HeadTracker(
            PublicRecord.of(List.of(honest(9))),
            POLICY,
            new byte[0],
            FakeReplica.ROOM,
            evidence -> {
              found.add(evidence);
              if (found.size() == 1) {
                throw new IllegalStateException("disk full");
              }
            });
    tracker.refresh();
    for (int i = 0; i < 3; i++) {
      tracker.offer(forked(5, 9, 2, 3, 4).head);
    }
    assertEquals(2, found.size());
  }

  @Test
  void aHeadWhoseTilesNobodyServesIsNotAccepted() throws IOException {
    HeadTracker tracker = track(honest(20));
    tracker.refresh();
    assertThrows(IOException.class, () -> tracker.offer(honest(30).head));
    assertEquals(20, tracker.latest().orElseThrow().size());
  }
}
