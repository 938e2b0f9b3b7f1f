package org.quorate.voter.visit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.voter.visit.NodeConduct.REFUSES;
import static org.quorate.voter.visit.NodeConduct.STALL;
import static org.quorate.voter.visit.NodeConduct.WELL;
import static org.quorate.voter.visit.PlayedNodes.CLOSED;
import static org.quorate.voter.visit.PlayedNodes.RECEIPT;
import static org.quorate.voter.visit.PlayedVisit.GRACE;
import static org.quorate.voter.visit.PlayedVisit.NO;
import static org.quorate.voter.visit.PlayedVisit.YES;

import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.PlayedSite.Claim;
import org.quorate.voter.visit.PlayedSite.Serves;

/** The opening, the deadline, the grace period and the close. */
@Tag("simulator")
final class KnownHoursTest {
  private static final int DEADLINE = 200_000;

  private final PlayedVisit her = until(DEADLINE, 1);

  private static PlayedVisit until(int deadline, int seed) {
    PlayedVisit one = new PlayedVisit(seed);
    one.nodes.deadline = deadline;
    one.nodes.closedAt = (long) deadline + GRACE;
    return one;
  }

  @ParameterizedTest
  @CsvSource({
    "0, LIGHTS",
    "-3600000, LIGHTS",
    "3600000, LIGHTS",
    "0, REPLAYS",
    "0, FROZEN",
    "-3600000, NONE"
  })
  void aReaderWhoCameInTimeFinishesInTheGracePeriod(int clockError, Serves serves) {
    for (int seed = 0; seed < 100; seed++) {
      PlayedVisit one = until(DEADLINE, seed);
      one.clockError = clockError;
      one.site.serves = serves;
      one.nodes.conduct = (node, _) -> node.number() <= 3 ? STALL : WELL;
      one.pass(1_985L * seed);
      one.readAndCast(DEADLINE + 30_000 - (int) one.time, 5_000);
      one.finishBy(DEADLINE + 100_000, "seed " + seed);
      assertEquals(RECEIPT, one.verdict);
    }
  }

  @Test
  void readersSpreadTheirHellosOverTheLastMinute() {
    int[] inTens = new int[5];
    for (int seed = 0; seed < 500; seed++) {
      PlayedVisit one = until(DEADLINE, seed);
      one.arrive();
      one.pass(DEADLINE + 30_000);
      assertEquals(1, one.sent.size());
      inTens[(int) (one.sent.getFirst().at() - (DEADLINE - 60_000)) / 10_020]++;
    }
    IntStream.of(inTens).forEach(count -> assertEquals(100, count, 35));
  }

  @Test
  void oneWhoWasSealedLongBeforeCanStillChangeHerAnswersAfterTheDeadline() {
    her.arrive();
    her.review(YES);
    her.after(DEADLINE + 10_000, () -> her.cast(NO));
    her.finishBy(DEADLINE + 11_000, "her receipt");
    assertEquals(0, her.count(Ask.Hello.class));
  }

  @ParameterizedTest
  @EnumSource(names = {"LIGHTS", "NONE"})
  void aReaderWhoComesJustBeforeTheDeadlineTriesFourSealersInTime(Serves serves) {
    PlayedVisit late = until(1_000, 1);
    late.site.serves = serves;
    late.receiver = _ -> {};
    late.arrive();
    late.pass(999);
    assertEquals(4, late.count(Ask.Hello.class));
  }

  @Test
  void oneWhoIsKeptAtHomePastTheDeadlineIsNotRefused() {
    her.nodes.behind = _ -> 100_000;
    her.nodes.admitAll = true;
    her.pass(DEADLINE - 30_000);
    her.castAtOnce();
    her.pass(99_000);
    assertEquals(0, her.sent.size());
    her.finishBy(DEADLINE + 75_000, "her receipt");
    assertEquals(RECEIPT, her.verdict);
  }

  /** No honest server has a line, so none would admit her late. */
  @Test
  void liarsWhoseLightsAreAllThatSheSeesCannotKeepHerAtHomePastTheDeadline() {
    her.inOrderFrom(1).nodes.conduct =
        (node, _) -> node.number() <= 3 ? NodeConduct.BAD_RELAY : WELL;
    her.site.serves = Serves.WITHHOLDS;
    her.site.liarsClaim = Claim.DOOM;
    her.pass(DEADLINE - 5_000);
    her.castAtOnce();
    her.finishBy(DEADLINE + 5_000, "her receipt");
    assertEquals(RECEIPT, her.verdict);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void thatSheIsOutOfHoursTakesFourAuthorities(boolean early, boolean hasCast) {
    PlayedVisit one = until(early ? DEADLINE : -1, 1);
    one.nodes.opens = early ? 100_000 : -100_000;
    one.site.isQuiet = true;
    if (hasCast) {
      one.castAtOnce();
    } else {
      one.arrive();
    }
    one.awaitBy(() -> !one.told.isEmpty(), 2_000, "their word");
    assertEquals(4, one.sent.stream().limit(4).map(it -> it.request().to).distinct().count());
    one.pass(60_000);
    assertEquals(
        Set.of(early ? Delay.AUTHORITIES_SAY_EARLY : Delay.AUTHORITIES_SAY_CLOSED),
        Set.copyOf(one.told));
    assertTrue(hasCast ? one.sent.size() <= 20 : one.sent.size() == 4, one.sent.size() + " tries");
    if (hasCast || !early) {
      one.finishBy(early ? 113_000 : GRACE + 32_000, "her verdict");
      assertEquals(early ? RECEIPT : CLOSED, one.verdict);
    }
  }

  @Test
  void anExtensionInTheLightsSparesHerAHello() {
    her.firstDeadline = -10_000;
    her.readAndCast(25_000, 5_000);
    her.finishBy(31_000, "her receipt");
    assertEquals(0, her.count(Ask.Hello.class));
  }

  @Test
  void aReaderLearnsOfAnEarlyCloseByItsProof() {
    her.nodes.closedAt = 10_000;
    her.arrive();
    her.finishBy(31_000, "the close");
    assertEquals(CLOSED, her.verdict);
    assertEquals(1, her.sent.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenTheAuthoritiesAreSwitchedOffAReplicaProvesTheClose(boolean isPastGrace) {
    PlayedVisit one = until(isPastGrace ? -GRACE : DEADLINE, 1);
    one.nodes.closedAt = 0;
    one.nodes.conduct = (node, _) -> node.isAuthority() ? REFUSES : WELL;
    one.arrive();
    one.finishBy(isPastGrace ? 3_000 : 27_000, "the close");
    assertEquals(CLOSED, one.verdict);
  }
}
