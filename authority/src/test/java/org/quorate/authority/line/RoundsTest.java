package org.quorate.authority.line;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.authority.line.Rounds.Lane;
import org.quorate.authority.line.escrow.LingerRule;
import org.quorate.base.testing.KnownBug;
import org.quorate.protocol.masking.CastingRequest.Step;

final class RoundsTest {
  private static final long HEAP = 256 << 20;

  private final Rounds<String> rounds = new Rounds<>(7, new BodyRoom(HEAP, 1 << 16));

  @Test
  void aLoneRequestDoesNotWaitButTheNextGathers() {
    assertEquals(Long.MAX_VALUE, rounds.dueAt(0));
    assertTrue(rounds.add(Lane.STARTED, "first", 0));
    assertTrue(rounds.dueAt(0) <= 100);
    assertEquals(List.of("first"), rounds.take(100));
    assertTrue(rounds.add(Lane.STARTED, "second", 0));
    assertEquals(104, rounds.dueAt(0));
    assertTrue(rounds.dueAt(Rounds.OPENS) <= 100);
  }

  @Test
  void membersWhoAreNotWaitingGatherForLonger() {
    assertTrue(rounds.add(Lane.AHEAD, "first", 0));
    assertEquals(List.of("first"), rounds.take(100));
    assertTrue(rounds.add(Lane.AHEAD, "second", 0));
    assertEquals(List.of(), rounds.take(139));
    assertEquals(List.of("second"), rounds.take(140));
  }

  @Test
  void theirFramesGatherWithThemAndDelayNobodyWhoWaits() {
    assertTrue(rounds.addFrame(1, "first", 1, true));
    assertEquals(List.of("first"), rounds.take(100));
    assertTrue(rounds.addFrame(1, "reading", 1, true));
    assertTrue(rounds.addFrame(1, "waiting", 1, false));
    assertTrue(rounds.addFrame(2, "reading too", 1, true));
    assertEquals(104, rounds.dueAt(0));
    assertEquals(List.of("waiting"), rounds.take(104));
    assertEquals(140, rounds.dueAt(0));
    assertEquals(List.of("reading", "reading too"), rounds.take(140));
  }

  @Test
  void aFloodOfFetchesNeitherDelaysNorRefusesACommitOrARespond() {
    for (boolean ahead : List.of(false, true)) {
      while (rounds.add(Lane.of(Step.MASK, ahead), "fetch", 0)) {}
      assertTrue(rounds.add(Lane.of(Step.COMMIT, ahead), "commit", 0));
      assertTrue(rounds.add(Lane.of(Step.RESPOND, false), "respond", 0));
      List<String> taken = rounds.take(0);
      assertTrue(taken.containsAll(List.of("commit", "respond")));
      assertEquals(3 * Rounds.OPENS, Collections.frequency(taken, "fetch"));
      assertTrue(taken.size() <= 100, "a commit waits behind " + taken.size());
    }
  }

  @Test
  void noCommitQueuesBehindOpens() {
    for (boolean ahead : List.of(false, true)) {
      while (rounds.add(Lane.of(Step.OPEN, ahead), "open", 0)) {}
      assertTrue(rounds.add(Lane.of(Step.COMMIT, ahead), "commit", 0));
      assertTrue(rounds.take(0).contains("commit"));
    }
  }

  @Test
  void aBacklogOfFramesIsServedInOrderWhetherOrNotTheirMembersWait() {
    for (int i = 0; i < 6; i++) {
      assertTrue(rounds.addFrame(1, "frame " + i, 48, i % 2 == 1));
    }
    for (int i = 0; i < 6; i += 2) {
      assertEquals(List.of("frame " + i, "frame " + (i + 1)), rounds.take(0));
    }
  }

  @Test
  void aFloodOfFramesOrForgeriesGetsOnlyItsShare() {
    for (int i = 0; i < 256; i++) {
      assertTrue(rounds.addFrame(7, "flood", 48, i % 2 == 0));
      assertTrue(rounds.add(Lane.SUSPECT, "forgery", 0));
    }
    assertFalse(rounds.addFrame(7, "flood", 48, false));
    assertFalse(rounds.add(Lane.SUSPECT, "forgery", 0));
    assertTrue(rounds.addFrame(1, "honest", 48, false));
    List<String> taken = rounds.take(0);
    assertEquals(2, Collections.frequency(taken, "flood"));
    assertEquals(2, Collections.frequency(taken, "forgery"));
    assertTrue(taken.contains("honest"));
  }

  /** A frame waits for the round in progress and its own. A core was seen to make 2 masks a ms. */
  @Test
  @KnownBug(id = "B1522", failsWith = "an honest frame waits")
  void threePeersThatFloodAServerDoNotMakeItLateForTheOthers() {
    for (int i = 0; i < 24; i++) {
      assertTrue(rounds.addFrame(5 + i % 3, "flood", 47, false));
    }
    int frames = Collections.frequency(rounds.take(0), "flood");
    assertTrue(rounds.addFrame(2, "honest", 1, false));
    frames += Collections.frequency(rounds.take(1), "flood");
    int wait = 47 * frames / 2;
    assertTrue(wait < LingerRule.SHORT, "an honest frame waits " + wait + " ms");
  }

  /** B954. */
  @Test
  void aLaneHoldsLargeRequestsByTheirBytesUntilARoundTakesThem() {
    for (Lane lane : Lane.values()) {
      long bytes = 0;
      while (rounds.add(lane, "large", 1 << 16)) {
        bytes += 1 << 16;
      }
      assertTrue(bytes <= HEAP / 16, lane + " holds " + bytes);
    }
    var _ = rounds.take(0);
    for (Lane lane : Lane.values()) {
      assertTrue(rounds.add(lane, "large", 1 << 16));
    }
  }
}
