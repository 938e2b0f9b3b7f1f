package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.lab.drill.LoadClock;
import org.quorate.voter.casting.Prepared;
import org.quorate.voter.visit.Verdict;

/** Her Cast lies so far in the past that the reloads that are due all happen at once. */
class ReloaderTest {
  private static final byte[] BALLOT = {1, 2, 3};
  private static final Prepared MADE = new Prepared.Ballot(BALLOT, Peer.server(1, 0));

  private final List<String> events = new ArrayList<>();
  private final List<CompletableFuture<Prepared>> making = new ArrayList<>();
  private final List<CompletableFuture<Verdict>> posting = new ArrayList<>();
  private final Reloader reloader =
      new Reloader(
          new LoadClock(Instant.now().minusSeconds(41)),
          () -> events.add("reload"),
          () -> begin("make", making),
          made -> {
            assertEquals(MADE, made);
            return begin("post through the sealer", posting);
          },
          ballot -> {
            assertArrayEquals(BALLOT, ballot);
            return begin("post", posting);
          });

  @Test
  void withNoBallotSheStartsAgainAndTheOldPagesStop() {
    var outcome = reloader.cast(0, begin("make", making));
    assertEquals(List.of("make", "reload", "make", "reload", "make"), events);
    assertEquals(
        List.of(true, true, false), making.stream().map(CompletableFuture::isCancelled).toList());
    making.getLast().complete(MADE);
    assertEquals("post through the sealer", events.getLast());
    assertFalse(outcome.isDone());
    posting.getLast().completeExceptionally(new IllegalStateException("the client failed"));
    assertTrue(outcome.isCompletedExceptionally());
  }

  @Test
  void withASavedBallotShePostsItAndMakesNoOther() {
    var outcome = reloader.cast(0, CompletableFuture.completedFuture(MADE));
    assertEquals(List.of("post through the sealer", "reload", "post", "reload", "post"), events);
    assertEquals(
        List.of(true, true, false), posting.stream().map(CompletableFuture::isCancelled).toList());
    assertFalse(outcome.isDone());
    outcome.cancel(false);
  }

  private <T> CompletableFuture<T> begin(String event, List<CompletableFuture<T>> steps) {
    events.add(event);
    steps.add(new CompletableFuture<>());
    return steps.getLast();
  }
}
