package org.quorate.authority.line;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.authority.line.Rounds.Lane;
import org.quorate.authority.line.Rounds.Round;
import org.quorate.protocol.masking.CastingRequest.Step;

final class RoundsTest {
  private static final long HEAP = 256 << 20;

  private final Rounds<String, String> rounds = new Rounds<>(7, new BodyRoom(HEAP, 1 << 16));

  private boolean addFrame(int authority, String frame, int masks, boolean ahead) {
    return rounds.addFrame(authority, Collections.nCopies(masks, frame), ahead);
  }

  /** Its requests, and then a frame's name for each of its masks. */
  private List<String> wholeRound(long now) {
    Round<String, String> round = rounds.take(now);
    List<String> all = new ArrayList<>(round.requests);
    for (var pass = round.firstPass; !pass.isEmpty(); pass = rounds.nextPass(round, now)) {
      all.addAll(pass);
    }
    return all;
  }

  @Test
  void aLoneRequestDoesNotWaitButTheNextGathers() {
    assertEquals(Long.MAX_VALUE, rounds.dueAt(0));
    assertTrue(rounds.add(Lane.STARTED, "first", 0));
    assertTrue(rounds.dueAt(0) <= 100);
    assertEquals(List.of("first"), wholeRound(100));
    assertTrue(rounds.add(Lane.STARTED, "second", 0));
    assertEquals(104, rounds.dueAt(0));
    assertTrue(rounds.dueAt(Rounds.OPENS) <= 100);
  }

  @Test
  void membersWhoAreNotWaitingGatherForLonger() {
    assertTrue(rounds.add(Lane.AHEAD, "first", 0));
    assertEquals(List.of("first"), wholeRound(100));
    assertTrue(rounds.add(Lane.AHEAD, "second", 0));
    assertEquals(List.of(), wholeRound(179));
    assertEquals(List.of("second"), wholeRound(180));
  }

  @Test
  void theirFramesGatherTooAndDelayNobodyWhoWaits() {
    assertTrue(addFrame(1, "first", 1, true));
    assertEquals(List.of("first"), wholeRound(100));
    assertTrue(addFrame(1, "reading", 1, true));
    assertTrue(addFrame(1, "waiting", 1, false));
    assertTrue(addFrame(2, "reading too", 1, true));
    assertEquals(104, rounds.dueAt(0));
    assertEquals(List.of("waiting"), wholeRound(104));
    assertEquals(140, rounds.dueAt(0));
    assertEquals(List.of("reading", "reading too"), wholeRound(140).stream().sorted().toList());
  }

  @Test
  void aFloodOfFetchesNeitherDelaysNorRefusesACommitOrARespond() {
    for (boolean ahead : List.of(false, true)) {
      while (rounds.add(Lane.of(Step.MASK, ahead), "fetch", 0)) {}
      assertTrue(rounds.add(Lane.of(Step.COMMIT, ahead), "commit", 0));
      assertTrue(rounds.add(Lane.of(Step.RESPOND, false), "respond", 0));
      List<String> taken = wholeRound(0);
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
      assertTrue(wholeRound(0).contains("commit"));
    }
  }

  @Test
  void aBacklogOfFramesIsServedInOrderWhetherOrNotTheirMembersWait() {
    for (int i = 0; i < 6; i++) {
      assertTrue(addFrame(1, "frame " + i, 48, i % 2 == 1));
    }
    for (int i = 0; i < 6; i += 2) {
      List<String> two = new ArrayList<>(Collections.nCopies(48, "frame " + i));
      two.addAll(Collections.nCopies(48, "frame " + (i + 1)));
      assertEquals(two, wholeRound(0));
    }
  }

  @Test
  void aFloodOfFramesOrForgeriesGetsOnlyItsShare() {
    for (int i = 0; i < 256; i++) {
      assertTrue(addFrame(7, "flood", 48, i % 2 == 0));
      assertTrue(rounds.add(Lane.SUSPECT, "forgery", 0));
    }
    assertFalse(addFrame(7, "flood", 48, false));
    assertFalse(rounds.add(Lane.SUSPECT, "forgery", 0));
    assertTrue(addFrame(1, "honest", 48, false));
    List<String> taken = wholeRound(0);
    assertEquals(2 * 48, Collections.frequency(taken, "flood"));
    assertEquals(2, Collections.frequency(taken, "forgery"));
    assertEquals(48, Collections.frequency(taken, "honest"));
  }

  /**
   * B1522. The server has one thread, and takes 1 ms for a mask, as was seen with 120 questions.
   * The liars choose their frames' sizes and paths, and when to pause.
   */
  @Test
  void threePeersThatFloodAServerDoNotMakeItLateForTheOthers() {
    for (int seed = 0; seed < 50; seed++) {
      Random random = new Random(seed);
      Rounds<String, Boolean> server = new Rounds<>(7, new BodyRoom(HEAP, 1 << 16));
      int most = 1 + random.nextInt(8);
      int now = 0;
      int sentAt = 0;
      int owed = 0;
      Round<String, Boolean> round = server.take(now);
      for (List<Boolean> pass = round.firstPass; now < 20_000; ) {
        if (owed == 0 && random.nextBoolean()) {
          sentAt = now;
          for (int honest = 1; honest <= 4; honest++) {
            int masks = 1 + random.nextInt(12);
            owed += masks;
            assertTrue(
                server.addFrame(honest, Collections.nCopies(masks, true), random.nextBoolean()));
          }
        }
        for (int i = random.nextInt(most + 1); i > 0; i--) {
          List<Boolean> flood = Collections.nCopies(1 + random.nextInt(48), false);
          var _ = server.addFrame(5 + random.nextInt(3), flood, random.nextBoolean());
        }
        now += Math.max(1, pass.size());
        int wait = owed == 0 ? 0 : now - sentAt;
        assertTrue(wait < LingerRule.SHORT, "seed " + seed + ": a frame waits " + wait + " ms");
        owed -= Collections.frequency(pass, true);
        pass = server.nextPass(round, now);
        if (pass.isEmpty()) {
          round = server.take(now);
          pass = round.firstPass;
        }
      }
    }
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
    var _ = wholeRound(0);
    for (Lane lane : Lane.values()) {
      assertTrue(rounds.add(lane, "large", 1 << 16));
    }
  }
}
