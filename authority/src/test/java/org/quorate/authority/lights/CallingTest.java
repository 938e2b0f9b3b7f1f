package org.quorate.authority.lights;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.authority.lights.CalledCrowd.Outcome;
import org.quorate.authority.lights.CalledCrowd.Phase;
import org.quorate.authority.lights.CalledCrowd.Server;
import org.quorate.protocol.lights.Light;

@Tag("simulator")
final class CallingTest {
  private static final Phase BEFORE = new Phase(10, 0.5);
  private static final Phase AFTER = new Phase(30, 0.3);

  private final Calling calling = new Calling(1, 7, 4);
  private long now;

  @ParameterizedTest
  @CsvSource({
    "1.3, 120, 1100",
    "1.3, 120, 5000",
    "3, 45, 1100",
    "3, 45, 3000",
    "3, 45, 5000",
    "10, 15, 1100",
    "10, 15, 3000"
  })
  void serversStayBusyAndNoLineOverflowsAfterTheFirstWave(double load, int seconds, int lag) {
    Outcome run =
        new CalledCrowd(1, 1, 1, lag - 1_000, lag).run(BEFORE, new Phase(seconds, load), AFTER);
    assertTrue(
        run.lowestUse() >= (lag <= 3_000 ? 0.99 : 0.85) && run.meanUse() >= 0.98, run.toString());
    assertTrue(run.laterLine() < 25_000, run.toString());
    assertTrue(run.dials() <= 1.05 && run.inOrder() >= 0.99, run.toString());
  }

  /** Whoever reloads in the line connects again, and one past 30 s is turned away. */
  @ParameterizedTest
  @CsvSource({"3, 45, 5000", "10, 15, 7000"})
  void aLargerCrowdWaitsAtHomeAndNotInTheLine(double load, int seconds, int meanLine) {
    Outcome run = new CalledCrowd(1, 1, 1, 100, 1_100).run(BEFORE, new Phase(seconds, load), AFTER);
    assertTrue(run.meanLine() < meanLine, run.toString());
  }

  @Test
  void lightsThatAreFiveSecondsLateHoldNobodyBelowCapacity() {
    assertEquals(0, new CalledCrowd(2, 1, 1, 4_000, 5_000).run(new Phase(60, 0.7)).longestAtHome());
  }

  /** Where whole authorities are unequal, the quicker ones finish first. */
  @ParameterizedTest
  @CsvSource({"3, 0.85, 0.98", "1, 0.4, 0.9"})
  void serversOfWhichSomeAreTwiceAsQuickServeInOrder(
      int serversEach, double lowestUse, double meanUse) {
    Outcome run =
        new CalledCrowd(3, serversEach, 2, 100, 1_100).run(BEFORE, new Phase(45, 3), AFTER);
    assertTrue(run.lowestUse() >= lowestUse && run.meanUse() >= meanUse, run.toString());
    assertTrue(run.dials() <= 1.01 && run.inOrder() >= 0.99, run.toString());
  }

  @Test
  void serversThatRestartInTurnDoNotCallTheWholeBacklog() {
    CalledCrowd crowd = new CalledCrowd(4, 1, 1, 100, 1_100);
    for (int j = 1; j <= 7; j++) {
      crowd.at(50 + 8 * j, j, Server::cutOff).at(55 + 8 * j, j, Server::restart);
    }
    assertNoFlood(crowd.run(BEFORE, new Phase(60, 3), AFTER));
  }

  @Test
  void norDoThreeThatWereCutOff() {
    CalledCrowd crowd = new CalledCrowd(5, 1, 1, 100, 1_100);
    for (int j = 1; j <= 3; j++) {
      crowd.at(60, j, Server::cutOff).at(90, j, Server::reconnect);
    }
    assertNoFlood(crowd.run(BEFORE, new Phase(60, 3), AFTER));
  }

  @Test
  void threeLiarsWhoCallEveryoneAndHaveRoomForThemKeepOnlyTheirShare() {
    CalledCrowd crowd = new CalledCrowd(6, 1, 1, 100, 1_100);
    for (int j = 1; j <= 3; j++) {
      crowd.at(0, j, server -> server.perSecond *= 20);
      crowd.at(0, j, server -> server.lie = real -> light(real.authority(), real.time(), 0, 0));
    }
    var _ = crowd.run(BEFORE, new Phase(45, 3), AFTER);
    int[] sealed = IntStream.rangeClosed(1, 7).map(j -> crowd.server(j, 1).sealed).toArray();
    double share = (double) IntStream.of(sealed).limit(3).sum() / IntStream.of(sealed).sum();
    assertEquals(3.0 / 7, share, 0.03);
  }

  @Test
  void itBeginsWhereTheOthersAreOnceItHasHeardThree() {
    List.of(2, 3).forEach(j -> calling.hear(j, light(j, 0, 9_000, 60_000), false, now));
    calling.advance(0, true, now);
    assertFalse(calling.hasBegun());
    calling.hear(4, light(4, 0, 9_000, 60_000), false, now);
    calling.advance(0, true, now);
    assertEquals(58_000, calling.behind());
  }

  /** B2521. It is busy with the others' masks from the moment that it is back. */
  @Test
  void oneThatWasAwayAndHasNoLineCallsAsFarAsTheOthersAtOnce() {
    pass(5_000, 0);
    now += 25_000;
    IntStream.rangeClosed(2, 5)
        .forEach(j -> calling.hear(j, light(j, now, 5_000, 3_000), false, now));
    calling.advance(0, false, now);
    assertEquals(3_000, calling.behind());
  }

  @Test
  void threeLiarsCannotHoldItsCallBack() {
    for (; now < 60_000; now += 500) {
      IntStream.rangeClosed(2, 7)
          .forEach(
              j ->
                  calling.hear(
                      j,
                      light(j, now, j > 4 ? 30_000 : 0, j > 4 ? Light.LONGEST : 0),
                      j <= 4,
                      now));
      calling.advance(0, true, now);
      assertEquals(0, calling.behind());
    }
  }

  @Test
  void afterAStallOfAnHourAnIdleServerCallsEveryoneWithinHalfAMinute() {
    pass(3_600_000, 30_000);
    assertTrue(calling.behind() > 3_500_000, calling.behind() + " ms");
    pass(30_000, 0);
    assertEquals(0, calling.behind());
  }

  /** All servers are alike. */
  private void pass(int time, int line) {
    for (long end = now + time; now < end; now += 500) {
      int behind = calling.hasBegun() ? calling.behind() : 0;
      IntStream.rangeClosed(2, 7)
          .forEach(j -> calling.hear(j, light(j, now, line, behind), line == 0, now));
      calling.advance(line, line == 0, now);
    }
  }

  private static void assertNoFlood(Outcome run) {
    assertTrue(run.lowestUse() >= 0.9 && run.laterLine() < 28_000, run.toString());
    assertTrue(run.dials() <= 1.1 && run.inOrder() >= 0.99, run.toString());
  }

  private static Light light(int authority, long time, int line, int behind) {
    return new Light(authority, 1, time, line, behind, 0, List.of(), 0, false, false);
  }
}
