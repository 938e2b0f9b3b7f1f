package org.quorate.operations;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.boardclient.health.UnfinishedStatus.NONE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.KnownBug;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.boardclient.health.UnfinishedStatus;
import org.quorate.operations.CastingPoll.Board;

/** How long the officer waits, on virtual time. Her limit is 300 s. */
final class WaitForMembersTest {
  private final List<String> said = new ArrayList<>();
  private long now;
  private int serversEach = 1;
  private Supplier<Board> board = () -> Board.RUNS;
  private Predicate<Peer> seals = _ -> true;

  @Test
  void anIdleElectionClosesAfterOneGapSinceAnOutageMayHaveJustEnded() throws Exception {
    assertEquals(12, secondsWaited(_ -> true, _ -> NONE));
  }

  @Test
  void threeSilentAuthoritiesAreNamedAndCostAGapEach() throws Exception {
    assertEquals(60, secondsWaited(at -> at.number() <= 4, _ -> NONE));
    assertEquals(
        "No answer from server 1 of authority 5, server 1 of authority 6, server 1 of authority 7.",
        said.getFirst());
  }

  @Test
  void membersGetTimeToPassEveryDeadFirstServer() throws Exception {
    serversEach = 2;
    assertEquals(108, secondsWaited(at -> at.index() == 1, _ -> NONE));
  }

  @Test
  void firstServersThatAnswerButCannotSealCostAGapEach() throws Exception {
    serversEach = 2;
    seals = at -> at.index() == 1;
    assertEquals(108, secondsWaited(_ -> true, _ -> NONE));
  }

  @Test
  void anAuthorityWithManyDeadServersCostsOneGap() throws Exception {
    serversEach = 30;
    assertEquals(36, secondsWaited(at -> at.number() > 1, _ -> NONE));
  }

  @Test
  void serversThatAreSwitchedOffDoNotUseUpHerLimit() throws Exception {
    serversEach = 30;
    assertEquals(192, secondsWaited(at -> at.index() == 0, _ -> NONE));
  }

  @Test
  void serversThatAreSwitchedOffCannotPreventTheClose() throws Exception {
    serversEach = 100;
    assertEquals(300, secondsWaited(at -> at.index() == 0, _ -> NONE));
  }

  @Test
  void aLineThatNeverEmptiesDelaysHerOnlyByTwiceItsWait() throws Exception {
    assertEquals(
        12 + 41, secondsWaited(_ -> true, j -> j == 2 ? new UnfinishedStatus(9, 20_000) : NONE));
    assertTrue(said.getFirst().endsWith("authority 2 has 9."), said.getFirst());
  }

  @Test
  void aMemberWhoseServerDiesIsWaitedForAtTheNext() throws Exception {
    IntFunction<UnfinishedStatus> moving =
        j ->
            j == 1
                ? new UnfinishedStatus(1, now + 1_000)
                : j == 2 && now > 130_000 && now < 170_000
                    ? new UnfinishedStatus(1, now - 130_000)
                    : NONE;
    // On her way she tries the two that were dead already.
    assertEquals(
        170, secondsWaited(at -> at.number() <= 5 && (at.number() > 1 || now < 100_000), moving));
  }

  @Test
  void liarsCannotExtendHerLimit() throws Exception {
    UnfinishedStatus lie = new UnfinishedStatus(Integer.MAX_VALUE, 1L << 48);
    assertEquals(300, secondsWaited(_ -> true, _ -> lie));
    assertTrue(said.getLast().startsWith("The time is up"), said.getLast());
  }

  @Test
  void floodedServersThatAnswerNowAndThenCannotPreventTheClose() throws Exception {
    assertEquals(301, secondsWaited(_ -> now % 7_000 == 0, _ -> new UnfinishedStatus(0, now)));
  }

  @Test
  void serversThatAreTooFullToAnswerAtFirstAreNotTakenForIdle() throws Exception {
    assertEquals(
        60,
        secondsWaited(_ -> now > 9_000, _ -> now < 60_000 ? new UnfinishedStatus(0, now) : NONE));
  }

  @Test
  void afterAnOutageMembersGetTheirNextTries() throws Exception {
    assertEquals(112, secondsWaited(_ -> now < 5_000 || now > 100_000, _ -> NONE));
  }

  @Test
  void tooFewAuthoritiesLeaveVotingOpen() {
    assertLeftOpen("needs 4 authorities, and this machine hears 3", at -> at.number() <= 3);
  }

  @Test
  void anOutageThatBeginsJustBeforeHerLimitLeavesVotingOpen() {
    assertLeftOpen("hears 0", _ -> now < 299_000);
  }

  @Test
  void anOutageThatEndsJustBeforeHerLimitLeavesVotingOpen() {
    assertLeftOpen("no time to try again", _ -> now > 295_000);
  }

  @Test
  void aBoardThatIsDownLeavesVotingOpen() {
    board = () -> Board.SILENT;
    assertLeftOpen("the board", _ -> true);
  }

  @Test
  void serversThatDoNotReachEachOtherLeaveVotingOpen() {
    seals = _ -> false;
    assertLeftOpen("no server reaches", _ -> true);
  }

  @Test
  void nobodyIsWaitedForOnceTheLogIsClosed() throws Exception {
    board = () -> now < 20_000 ? Board.RUNS : Board.CLOSED;
    assertEquals(20, secondsWaited(_ -> false, _ -> NONE));
  }

  private void assertLeftOpen(String why, Predicate<Peer> answers) {
    String message =
        assertThrows(
                IllegalStateException.class,
                () -> secondsWaited(answers, _ -> new UnfinishedStatus(1, now + 1_000)))
            .getMessage();
    assertTrue(message.contains(why), message);
    assertTrue(now >= 300_000 && now <= 308_000, "it ended at " + now);
  }

  private long secondsWaited(Predicate<Peer> answers, IntFunction<UnfinishedStatus> status)
      throws Exception {
    Set<Peer> listed =
        IntStream.range(0, 7 * serversEach)
            .mapToObj(i -> Peer.server(1 + i % 7, i / 7))
            .collect(Collectors.toSet());
    WaitForMembers.Nodes nodes =
        () -> {
          now += 500;
          assertTrue(now < 600_000, () -> "it never ends: " + said.getLast());
          Map<Peer, UnfinishedStatus> all = new HashMap<>();
          listed.stream().filter(answers).forEach(at -> all.put(at, status.apply(at.number())));
          return new CastingPoll.Round(
              listed,
              all,
              all.keySet().stream().filter(seals).collect(Collectors.toSet()),
              board.get());
        };
    new WaitForMembers(nodes, 4, () -> now, said::add).await(Duration.ofMinutes(5));
    return now / 1_000;
  }

  /** Until she is through, her server's answers are those of the liar below. */
  @Test
  void aMemberWhoReachesOnlyOneSlowServerIsWaitedFor() throws Exception {
    assertEquals(
        290,
        secondsWaited(
            _ -> true, j -> j == 1 && now < 290_000 ? new UnfinishedStatus(1, now) : NONE));
  }

  @Test
  @KnownBug(id = "B1301", failsWith = "one liar held it for 300 s")
  void oneLiarCannotUseUpHerLimit() throws Exception {
    long seconds = secondsWaited(_ -> true, j -> j == 1 ? new UnfinishedStatus(1, now) : NONE);
    assertTrue(seconds < 300, "one liar held it for " + seconds + " s");
  }
}
