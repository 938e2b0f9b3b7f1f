package org.quorate.organiser.operators;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.client.health.UnfinishedStatus.NONE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.client.health.UnfinishedStatus;
import org.quorate.client.member.Peer;

/** How long the officer waits, on virtual time. Her limit is 300 s. */
final class WaitForMembersTest {
  private final List<String> said = new ArrayList<>();
  private long now;

  @Test
  void anIdleElectionClosesInASecondThoughThreeAreSilent() throws Exception {
    assertEquals(1, secondsWaited(j -> j <= 4, _ -> NONE));
    assertEquals(List.of(), said);
  }

  @Test
  void aLineThatNeverEmptiesDelaysHerOnlyByTwiceItsWait() throws Exception {
    assertEquals(
        41, secondsWaited(_ -> true, j -> j == 2 ? new UnfinishedStatus(9, 20_000) : NONE));
    assertTrue(said.getFirst().endsWith("authority 2 has 9."), said.getFirst());
  }

  @Test
  void aMemberWhoseServerDiesIsWaitedForAtTheNext() throws Exception {
    IntFunction<UnfinishedStatus> moving =
        j ->
            j == 1
                ? new UnfinishedStatus(1, now + 1_000)
                : j == 2 && now > 10_000 && now < 50_000
                    ? new UnfinishedStatus(1, now - 10_000)
                    : NONE;
    assertEquals(50, secondsWaited(j -> j > 1 || now < 3_000, moving));
  }

  @Test
  void liarsCannotExtendHerLimit() throws Exception {
    UnfinishedStatus lie = new UnfinishedStatus(Integer.MAX_VALUE, 1L << 48);
    assertEquals(300, secondsWaited(_ -> true, _ -> lie));
    assertTrue(said.getLast().startsWith("The time is up"), said.getLast());
  }

  @Test
  void serversThatAreTooFullToAnswerAtFirstAreNotTakenForIdle() throws Exception {
    assertEquals(
        60,
        secondsWaited(_ -> now > 9_000, _ -> now < 60_000 ? new UnfinishedStatus(0, now) : NONE));
  }

  @Test
  void silenceCostsHerOneGapAndIsSaid() throws Exception {
    assertEquals(12, secondsWaited(_ -> false, _ -> NONE));
    assertTrue(said.getLast().startsWith("Too few authorities answer"), said.getLast());
  }

  private long secondsWaited(IntPredicate answers, IntFunction<UnfinishedStatus> status)
      throws Exception {
    WaitForMembers.Servers servers =
        () -> {
          now += 500;
          Map<Peer, UnfinishedStatus> all = new HashMap<>();
          IntStream.rangeClosed(1, 7)
              .filter(answers)
              .forEach(j -> all.put(Peer.server(j, 0), status.apply(j)));
          return all;
        };
    new WaitForMembers(servers, 4, () -> now, said::add).await(Duration.ofMinutes(5));
    return now / 1_000;
  }
}
