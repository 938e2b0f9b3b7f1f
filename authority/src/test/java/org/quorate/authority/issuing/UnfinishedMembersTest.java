package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.quorate.boardclient.health.UnfinishedStatus;
import org.quorate.net.Heartbeats;
import org.quorate.net.Response;

/** Whom a server asks the officer to wait for. */
final class UnfinishedMembersTest {
  private static final Response OK = Response.ok(new byte[0]);

  private long now;
  private final UnfinishedMembers members = new UnfinishedMembers(() -> now);

  @Test
  void herWaitRunsOnWhileSheIsAwayAndBetweenHerSteps() {
    now = 20_000;
    step().answer(CastingSteps.FULL);
    pass(11_000);
    step().answer(OK);
    pass(1_000);
    HeldRequest post = request();
    members.post(7, post);
    pass(60_000);
    assertEquals(new UnfinishedStatus(1, 72_000), members.status());
    post.answer(OK);
    pass(0);
    assertEquals(UnfinishedStatus.NONE, members.status());
  }

  @Test
  void aForgeryInHerNameDoesNotEndHerWaitButHerLeavingDoes() {
    now = 20_000;
    HeldRequest hers = step();
    HeldRequest forged = step();
    forged.answer(Response.text(403, "not hers"));
    forged.hold.leave();
    pass(5_000);
    assertEquals(new UnfinishedStatus(1, 5_000), members.status());
    hers.hold.leave();
    pass(0);
    assertEquals(UnfinishedStatus.NONE, members.status());
  }

  /** B733. Of two copies of a logged ballot, the later displaces the earlier. */
  @Test
  void nobodyWaitsForAMemberWhoseBallotIsLogged() {
    now = 20_000;
    HeldRequest displaced = request();
    HeldRequest carried = request();
    members.post(7, displaced);
    members.post(7, carried);
    displaced.answer(Response.text(421, "not carried"));
    carried.answer(OK);
    pass(1_000);
    assertEquals(UnfinishedStatus.NONE, members.status());
  }

  @Test
  void thoseWhoCouldNotConnectHaveAGapInWhichToTryAgain() {
    now = 11_999;
    assertTrue(members.status().longestWaitMs() > now);
    now = 12_000;
    members.tidy(5, false, 0);
    assertEquals(UnfinishedStatus.NONE, members.status());
    members.tidy(6, true, 0);
    now += 11_999;
    assertTrue(members.status().longestWaitMs() >= 11_999);
    now++;
    assertEquals(UnfinishedStatus.NONE, members.status());
  }

  @Test
  void withThreeSitesSilentTheyHaveFiveGaps() {
    now = 20_000;
    members.tidy(1, true, 3);
    now += 59_999;
    assertTrue(members.status().longestWaitMs() >= 59_999);
    now++;
    assertEquals(UnfinishedStatus.NONE, members.status());
  }

  private HeldRequest step() {
    HeldRequest request = request();
    members.step(7, request);
    return request;
  }

  private static HeldRequest request() {
    return new HeldRequest(new Heartbeats(), false);
  }

  private void pass(long time) {
    now += time;
    members.tidy(0, false, 0);
  }
}
