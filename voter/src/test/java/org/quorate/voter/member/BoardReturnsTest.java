package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.Beat;

/** B680: however long her gaps have grown, her saved ballot reaches a board that is back. */
final class BoardReturnsTest {
  private static final Verdict RECEIPT = new Verdict.Receipt(1, new byte[0], new byte[0]);

  private final ScriptedWorld world = new ScriptedWorld();
  private final Set<Ask> answered = new HashSet<>();

  /** The first three of each kind that she tries after the outage, which stay down. */
  private final Set<Peer> down = new HashSet<>();

  private Posting posting = Posting.through(world, new Standing(), 0, ScriptedWorld.CARRIERS);

  @ParameterizedTest
  @CsvSource({"20, false", "27, false", "63, false", "20, true", "27, true", "63, true"})
  void aCarrierHoldsHerWhileReplicasCatchUp(int outage, boolean reloaded) {
    if (reloaded) {
      posting = Posting.direct(world, new Standing(), 0, 1);
    }
    play(outage, this::refuseConnection);
    play(
        5,
        ask -> {
          if (isDown(ask)) {
            refuseConnection(ask);
          } else if (ask.to.isAuthority()) {
            hold(ask);
          } else {
            answer(ask, new Answer.Busy());
          }
        });
    play(1, this::serve);
    assertEquals(List.of(RECEIPT), world.ends);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 27, 63})
  void withNoAuthorityADeadReplicaCostsHerASecond(int outage) {
    play(outage, this::refuseConnection);
    play(
        5,
        ask -> {
          if (!ask.to.isAuthority()) {
            serve(ask);
          }
        });
    assertEquals(List.of(RECEIPT), world.ends);
  }

  @Test
  void onceACarrierHoldsHerSheKeepsToHerPace() {
    play(
        600,
        ask -> {
          if (ask.to.isAuthority()) {
            hold(ask);
          } else {
            refuseConnection(ask);
          }
        });
    assertEquals(List.of(), world.cancelled);
    assertAtMostAsks(73);
  }

  @Test
  void nodesThatAreBusyGetOneTryOfEachKindInAGap() {
    play(600, ask -> answer(ask, new Answer.Busy()));
    assertAtMostAsks(2 * 73);
  }

  @Test
  void silentNodesHoldSixCopiesAtMostAndReplicasTwo() {
    for (int second = 0; second < 60; second++) {
      play(1, _ -> {});
      List<Ask> open =
          world.asks.stream()
              .filter(ask -> ask.question instanceof Ask.Post && !world.cancelled.contains(ask))
              .toList();
      assertTrue(open.size() <= 6);
      assertTrue(open.stream().filter(ask -> !ask.to.isAuthority()).count() <= 2);
    }
  }

  @Test
  void aSealerThatReachesNoReplicaKeepsHerPostAndSheAsksOneAtOnce() {
    posting.wake();
    world.pass(0, posting);
    posting.beat(world.asks.getFirst(), new Beat(Beat.Cause.BOARD, Beat.NOT_MOVING));
    assertEquals(List.of(true, false), world.asks.stream().map(a -> a.to.isAuthority()).toList());
    assertEquals(List.of(), world.cancelled);
  }

  /** Shows the nodes each open request ten times a second. */
  private void play(int seconds, Consumer<Ask> nodes) {
    posting.wake();
    for (int step = 0; step < 10 * seconds; step++) {
      world.pass(100, posting);
      for (Ask ask : List.copyOf(world.asks)) {
        if (!answered.contains(ask) && !world.cancelled.contains(ask)) {
          nodes.accept(ask);
        }
      }
    }
  }

  private boolean isDown(Ask ask) {
    if (down.stream().filter(peer -> peer.isAuthority() == ask.to.isAuthority()).count() < 3) {
      down.add(ask.to);
    }
    return down.contains(ask.to);
  }

  /** A node that is down is silent. */
  private void serve(Ask ask) {
    if (!isDown(ask)) {
      answer(ask, new Answer.Settled(RECEIPT));
    }
  }

  private void hold(Ask ask) {
    posting.beat(ask, Beat.WORKING);
    posting.vouched(ask, Set.of(1, 2, 3, 4));
  }

  private void refuseConnection(Ask ask) {
    answer(ask, new Answer.Failed());
  }

  private void answer(Ask ask, Answer answer) {
    answered.add(ask);
    posting.answered(ask, answer);
  }

  private void assertAtMostAsks(int most) {
    assertTrue(world.asks.size() <= most, world.asks.size() + " requests");
  }
}
