package org.quorate.authority.line;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.line.LingerRule.LONG;
import static org.quorate.authority.line.LingerRule.SHORT;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.masking.RelayFrame;

/** The relay, under the rule of version 3. */
final class LingerRuleTest extends RelayFixture {
  /** A probe's gap and two ticks, by which the measure of lateness lags. */
  private static final int LAG = 200;

  @ParameterizedTest
  @CsvSource({"false, false, " + SHORT, "true, true, " + LONG, "true, false, " + SHORT})
  void sheWaitsOneLingerForTheLastNotes(boolean hadLine, boolean theyAnswerProbes, int linger) {
    relay.tick(hadLine, now);
    var _ = relay.place("hers", ALL, Order.Kind.SESSION);
    relay.flush(now);
    for (long end = now + linger; now < end; pass(50, j -> j <= 4, _ -> List.of())) {
      answerProbes(theyAnswerProbes);
    }
    assertEquals(1, masked);
    assertEquals(List.of(), notes());
    pass(LAG, j -> j <= 4);
    // Her first notes named nobody, so they were ordered again.
    answer(j -> j <= 4, _ -> List.of(5, 6, 7));
    assertEquals(List.of(List.of(1, 2, 3, 4)), notes());
  }

  @ParameterizedTest
  @CsvSource({"false, false, " + SHORT, "true, false, " + SHORT, "true, true, " + LONG})
  void notesThatNameTheLastOnesDoNotShortenHerLinger(
      boolean hadLine, boolean theyAnswerProbes, int linger) {
    relay.tick(hadLine, now);
    order();
    for (long end = now + linger; now < end; pass(50, j -> j <= 4)) {
      answerProbes(theyAnswerProbes);
    }
    assertEquals(List.of(), notes());
    pass(LAG, j -> j <= 4);
    assertEquals(List.of(List.of(1, 2, 3, 4)), notes());
  }

  @Test
  void anAuthorityThatIsLateOnlyHereIsLeftToHerHelpersSoon() {
    order();
    pass(SHORT + LingerRule.AGREEMENT + LAG, j -> j != 7, _ -> List.of());
    order();
    answer(j -> j != 7, _ -> List.of());
    assertEquals(Collections.nCopies(2, ALL.subList(0, 6)), notes());
  }

  /** B2821. Crowded servers would not name it yet, so her helpers could only add to its load. */
  @ParameterizedTest
  @CsvSource({"900, 7", "1500, 6"})
  void oneThatIsSlowAtItsWorkIsAwaitedAsLongAsACrowdedServerWould(int delay, int notesGiven) {
    Map<Object, Long> sentAt = new HashMap<>();
    for (int slowBy = 0; now < 6_000; now += 50, slowBy = Math.min(delay, slowBy + 25)) {
      order();
      answer(j -> j != 7, _ -> List.of());
      for (var frame : List.copyOf(sent)) {
        if (now - sentAt.computeIfAbsent(frame, _ -> now) >= slowBy) {
          sent.remove(frame);
          List<byte[]> notes = Collections.nCopies(frame.jobs().size(), new byte[1]);
          relay.answered(frame, new RelayFrame.Reply(List.of(), notes), now);
        }
      }
      relay.tick(false, now);
    }
    assertEquals(ALL.subList(0, notesGiven), notes().getLast());
  }

  @Test
  void notesNameAnAuthorityOnlyWhileItHasLatelyBeenALingerBehind() {
    pass(LAG, _ -> true);
    pass(SHORT, j -> j != 7);
    assertEquals(List.of(), detector.reportedTo(2));
    pass(2 * LAG, j -> j != 7);
    assertEquals(List.of(7), detector.reportedTo(2));
    pass(LONG + LAG, _ -> true);
    assertEquals(List.of(), detector.reportedTo(2));
  }

  @Test
  void anAuthorityThatKeepsOnlyFetchesUnansweredHoldsUpNoHelper() {
    for (int round = 1; round <= 5; round++) {
      IntStream.range(0, 100).forEach(_ -> relay.place("fetch", List.of(7), Order.Kind.FETCH));
      for (long end = now + 2 * LONG; now < end; ) {
        sent.removeIf(frame -> !frame.jobs().isEmpty());
        pass(50, _ -> true);
      }
      assertEquals(100 * round, delivered.size());
    }
  }

  @Test
  void nobodyLingersForAnAuthorityThatIsLateAlreadyUntilItHasCaughtUp() {
    pass(LAG, _ -> true);
    pass(SHORT + LAG, j -> j != 7);
    order();
    answer(j -> j != 7, _ -> List.of(7));
    assertEquals(List.of(ALL.subList(0, 6)), notes());

    pass(LAG, _ -> true);
    order();
    answer(j -> j != 7, _ -> List.of(7));
    answer(_ -> true, _ -> List.of());
    assertEquals(List.of(ALL.subList(0, 6), ALL), notes());
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, " + LingerRule.AGREEMENT})
  void anAuthorityThatRefusesEveryFrameDelaysHerOneLinger(boolean isNamed, int more) {
    pass(LAG, _ -> true);
    order();
    for (long end = now + SHORT + more + LAG; now < end; now += 50) {
      answer(j -> j != 7, _ -> isNamed ? List.of(7) : List.of());
      List.copyOf(sent).forEach(frame -> relay.failed(frame, false));
      sent.clear();
      relay.tick(false, now);
    }
    assertEquals(List.of(ALL.subList(0, 6)), notes());
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "false, " + LingerRule.AGREEMENT})
  void anAuthorityWhoseManyServersAnswerOnlyProbesDelaysHerOneLinger(boolean isNamed, int more) {
    detector.setServers(7, IntStream.range(100, 220).boxed().toList());
    order();
    for (; now < SHORT + more + LAG; now += 50) {
      answer(j -> j != 7, _ -> isNamed ? List.of(7) : List.of());
      for (var probe : List.copyOf(sent)) {
        if (probe.jobs().isEmpty()) {
          sent.remove(probe);
          relay.answered(probe, new RelayFrame.Reply(List.of(), List.of()), now);
        }
      }
      relay.tick(false, now);
    }
    assertEquals(List.of(new Delivered(ALL.subList(0, 6), List.of())), delivered);
  }

  /** Its frames are lost, and never fail. */
  @Test
  void aSealerThatWasCutOffHoldsNobodyOnceItsLinksReturn() {
    pass(LAG, _ -> true);
    order();
    pass(3_000, j -> j == 1);
    sent.removeIf(frame -> frame.link.authority != 1);
    for (int members = 1; members <= 80; members++) {
      order();
      pass(100, _ -> true);
      assertTrue(delivered.size() >= members, "member " + members + " is held");
    }
    assertEquals(Collections.nCopies(81, ALL), notes());
    assertEquals(List.of(), detector.reported());
  }

  @Test
  void timeInWhichAllAreSlowIsNoLinger() {
    order();
    pass(10_000, _ -> false);
    pass(100, j -> j <= 4 && now == 10_000);
    assertEquals(List.of(), notes());
    answer(_ -> true, _ -> List.of());
    assertEquals(List.of(ALL), notes());
  }

  @Test
  void theLingerGrowsWhileTheQuickestAreSlowThemselvesAndThenShrinks() {
    pass(LAG, _ -> true);
    order();
    pass(1_000, _ -> false);
    pass(2 * LONG, j -> j <= 4);
    assertEquals(List.of(), notes());
    pass(20_000, _ -> true);
    order();
    pass(SHORT + LAG, j -> j <= 4);
    assertEquals(List.of(ALL, List.of(1, 2, 3, 4)), notes());
  }

  @Test
  void theSealersOwnNoteIsAlwaysWaitedFor() {
    order();
    pass(10_000, j -> j != 1);
    assertEquals(List.of(), notes());
  }

  @Test
  void aPausedAuthorityIsSentFewFramesAndNoOrderThatWasDelivered() {
    for (; now < 5_000; now++) {
      order();
      answer(j -> j != 7, _ -> List.of(7));
      if (now % 50 == 0) {
        relay.tick(false, now);
      }
    }
    assertEquals(5_000, delivered.size());
    assertTrue(sent.size() <= 128, sent.size() + " frames");
    answer(_ -> true, _ -> List.of());
    relay.tick(false, now);
    assertEquals(List.of(), sent.stream().flatMap(frame -> frame.jobs().stream()).toList());
  }

  @Test
  void aNoteFromAnAuthorityThatFailedATrialNeitherCountsNorIsDelivered() {
    List.of(2, 3, 4).forEach(j -> detector.gaveBadMask(j, 0));
    order();
    pass(LONG, j -> j <= 6, _ -> List.of(2, 3, 4));
    assertEquals(List.of(), notes());
    answer(_ -> true, _ -> List.of(2, 3, 4));
    assertEquals(List.of(List.of(1, 5, 6, 7)), notes());
  }

  @Test
  void itIsDeliveredIfTooFewNotesNameItSinceSheWouldOnlyFetchIt() {
    detector.gaveBadMask(2, 0);
    order();
    answer(_ -> true, j -> j == 1 ? List.of(2) : List.of());
    assertEquals(List.of(ALL), notes());
  }

  /** It may have been mended since, and is distrusted for a minute. */
  @Test
  void itIsDeliveredIfTooFewOthersAnswer() {
    detector.gaveBadMask(2, 0);
    order();
    pass(LONG + LAG, j -> j <= 4);
    assertEquals(List.of(List.of(1, 2, 3, 4)), notes());
  }

  /** As when her keys are malformed. */
  @Test
  void anOrderThatCanNoLongerGetEnoughNotesEndsAtOnce() {
    order();
    for (var frame : List.copyOf(sent).subList(0, 4)) {
      relay.answered(frame, new RelayFrame.Reply(List.of(), List.of(new byte[0])), now);
    }
    assertEquals(List.of(List.of()), notes());
    assertEquals(1, masked);
  }

  /** An authority that answers its probes and not her order is slow, and has not stopped. */
  private void answerProbes(boolean theyDo) {
    for (var probe : List.copyOf(sent)) {
      if (theyDo && probe.jobs().isEmpty() && probe.link.authority > 4) {
        sent.remove(probe);
        relay.answered(probe, new RelayFrame.Reply(List.of(), List.of()), now);
      }
    }
  }

  /** Those that answer name those that do not. */
  private void pass(int time, IntPredicate answers) {
    pass(time, answers, _ -> ALL.stream().filter(j -> !answers.test(j)).toList());
  }

  private List<List<Integer>> notes() {
    return delivered.stream().map(Delivered::notes).toList();
  }
}
