package org.quorate.authority.line;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class AwaitedPostsTest {
  private final AwaitedPosts posts = new AwaitedPosts();

  @Test
  void aPostIsLateAfterASecondAndUntilItsMemberLeaves() {
    posts.posting(0);
    posts.posting(0);
    assertEquals(0, posts.late(999));
    assertFalse(posts.isBoardStalled(999));
    assertEquals(2, posts.late(1_000));
    assertTrue(posts.isBoardStalled(1_000));
    assertEquals(7_000, posts.boardMs(7_000));
    posts.posted(0, false, 7_000);
    assertEquals(1, posts.late(7_000));
  }

  @Test
  void ballotsThatTheBoardWillNeverTakeStopCountingOnceALaterOneIsAnswered() {
    posts.posting(0);
    posts.posting(5_000);
    posts.posted(5_000, true, 5_300);
    assertEquals(0, posts.late(9_000));
    assertEquals(300, posts.boardMs(9_000));
    posts.posted(0, true, 9_000);
    assertEquals(0, posts.late(9_000));
    assertTrue(posts.boardMs(9_000) <= 300);
  }

  @Test
  void aSlowReceiptIsForgottenOnceQuickOnesFollow() {
    posts.posting(0);
    posts.posted(0, true, 900);
    for (int now = 1_000; now < 4_000; now += 100) {
      assertTrue(now > 1_900 || posts.boardMs(now) == 900);
      posts.posting(now);
      posts.posted(now, true, now + 50);
    }
    assertEquals(50, posts.boardMs(4_000));
  }
}
