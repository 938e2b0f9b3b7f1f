package org.quorate.net.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.net.admission.WaitingLine.Waiter;

class WaitingLineTest {
  private static final int FLOOD = -1;
  private static final long EMPLOYER = 7;
  private static final long HOMES = 1_000_000;

  private long now;

  /** Lends every free seat, and begins each loan at once. */
  private List<Integer> seat(WaitingLine<Integer> line) {
    List<Integer> seated = new ArrayList<>();
    for (Waiter<Integer> next; (next = line.next(now)) != null; ) {
      line.seats.begun(next, now);
      seated.add(next.who);
    }
    return seated;
  }

  private List<Integer> seatAll(WaitingLine<Integer> line) {
    List<Integer> seated = new ArrayList<>();
    for (int turn = 0; turn < 1_000 && line.size() > 0; turn++, now += Seats.LOAN) {
      seated.addAll(seat(line));
    }
    return seated;
  }

  private Waiter<Integer> fromHome(WaitingLine<Integer> line, int member, boolean hasCast) {
    return line.join(member, HOMES + member, hasCast, now);
  }

  private static WaitingLine<Integer> line(int seats, int places) {
    return new WaitingLine<>(new Seats(seats, 1), places);
  }

  private static List<Integer> who(List<Waiter<Integer>> waiters) {
    return waiters.stream().map(waiter -> waiter.who).toList();
  }

  @Test
  void callersAreFewOnlyUpToOneRateHoweverManySeatsAreFree() {
    var line = new WaitingLine<Integer>(new Seats(64, 1_000), 100);
    int member = 0;
    for (; now < 20_000; now += 1_200 / WaitingLine.FEW_PER_SECOND) {
      fromHome(line, member++, false);
      seat(line);
      assertTrue(line.hasFewCallers(now), "at " + now);
    }
    for (; now < 30_000; now += 800 / WaitingLine.FEW_PER_SECOND) {
      fromHome(line, member++, false);
      seat(line);
    }
    assertFalse(line.hasFewCallers(now));
    assertTrue(line.hasFewCallers(now + 4_000));
  }

  @Test
  void membersGoInTheOrderOfTheirComingAndOneWhoLeftGetsNoSeat() {
    var line = line(2, 100);
    var waiters = IntStream.range(0, 6).mapToObj(i -> fromHome(line, i, false)).toList();
    assertTrue(line.hangUp(waiters.get(3), now));
    assertEquals(List.of(0, 1), seat(line));
    assertFalse(line.hangUp(waiters.get(0), now));
    assertEquals(List.of(2, 4, 5), seatAll(line));
  }

  @Test
  void aLoanEndsByTimeAloneFromWhenItsWorkIsDone() {
    var line = line(1, 100);
    fromHome(line, 0, false);
    fromHome(line, 1, false);
    Object first = Objects.requireNonNull(line.next(now));
    now += 5_000;
    assertNull(line.next(now));
    line.seats.begun(first, now);
    assertNull(line.next(now + Seats.LOAN - 1));
    now += Seats.LOAN;
    assertEquals(List.of(1), seat(line));
  }

  @Test
  void thoseWhoHavePressedCastPassOthersForEverySecondSeat() {
    var line = line(1, 100);
    IntStream.range(0, 8).forEach(i -> fromHome(line, i, i >= 4));
    assertEquals(List.of(4, 0, 5, 1, 6, 2, 7, 3), seatAll(line));
  }

  @Test
  void handshakesAfterCastNeedNoFreeSeatUpToOneASecondForEachSeat() {
    var line = line(12, 1_000);
    IntStream.range(0, 12).forEach(_ -> line.seats.hold());
    assertFalse(line.passesUnseated(fromHome(line, 0, false), now));
    int passed = 0;
    for (int member = 1; now < 10_000; member++, now += 20) {
      Waiter<Integer> waiter = fromHome(line, member, true);
      if (line.passesUnseated(waiter, now)) {
        line.seats.begun(waiter, now);
        passed++;
      }
      assertEquals(List.of(), seat(line));
    }
    assertEquals(120, passed, 15);
    assertEquals(501 - passed, line.size());
  }

  @Test
  void aSourceWithNoCreditGetsNoHandshakeWithoutASeat() {
    var line = line(12, 1_000);
    IntStream.range(0, 12).forEach(_ -> line.seats.hold());
    IntStream.range(0, 4).forEach(_ -> line.join(FLOOD, EMPLOYER, true, now));
    assertFalse(line.passesUnseated(line.join(FLOOD, EMPLOYER, true, now), now));
  }

  @Test
  void whenAllClaimToHavePressedCastTheOrderIsThatOfTheirComing() {
    var line = line(1, 100);
    IntStream.range(0, 6).forEach(i -> fromHome(line, i, true));
    assertEquals(List.of(0, 1, 2, 3, 4, 5), seatAll(line));
  }

  @Test
  void requestsStopTheLineButLatePostsLeaveOneSeatEveryTwoSeconds() {
    var line = line(4, 100);
    IntStream.range(0, 9).forEach(i -> fromHome(line, i, false));
    line.seats.setLatePosts(1_000);
    line.seats.hold();
    assertEquals(List.of(), seat(line));
    assertEquals(WaitingLine.LONGEST, line.waitMs(now));
    line.seats.release();
    assertEquals(List.of(0), seat(line));
    now += 1_999;
    assertEquals(List.of(), seat(line));
    now++;
    assertEquals(List.of(1), seat(line));
  }

  @Test
  void aFullLineRefusesTheNewestAndNobodyStaysPastTheLongestWait() {
    var line = line(0, 2);
    fromHome(line, 0, false);
    now = 1;
    fromHome(line, 1, false);
    fromHome(line, 2, true);
    assertEquals(List.of(2), who(line.trim(now)));
    assertEquals(List.of(), who(line.trim(WaitingLine.LONGEST)));
    assertEquals(List.of(0), who(line.trim(WaitingLine.LONGEST + 1)));
  }

  @Test
  void aSourceThatBringsNoMembersLosesItsPlacesFirstAndPassesNobody() {
    var line = line(1, 4);
    for (int i = 0; i < Sources.FIRST_CREDIT; i++) {
      line.join(FLOOD, 1, false, now);
      seatAll(line);
    }
    fromHome(line, 0, false);
    fromHome(line, 1, false);
    line.join(FLOOD, 1, true, now);
    line.join(FLOOD, 1, true, now);
    fromHome(line, 2, false);
    assertEquals(List.of(FLOOD), who(line.trim(now)));
    assertEquals(3, line.trustedSize());
    assertEquals(List.of(0, 1, FLOOD, 2), seatAll(line));
  }

  /** B2200. */
  @Test
  void aFloodThatHangsUpBeforeItsTurnRunsOutOfCredit() {
    var line = line(0, 100);
    for (int i = 0; i < Sources.FIRST_CREDIT; i++) {
      assertTrue(line.isTrusted(1));
      line.hangUp(line.join(FLOOD, 1, false, now), now);
    }
    assertFalse(line.isTrusted(1));
  }

  /** B2200. The lights would keep members at home for it, and the port would accept nobody. */
  @Test
  void aFloodThatHasYetToSpendItsCreditIsNoLongLineAndMakesWay() {
    var line = line(0, 100);
    IntStream.range(0, 100).forEach(_ -> line.join(FLOOD, 1, false, now));
    assertEquals(0, line.trustedSize());
    fromHome(line, 0, false);
    assertEquals(List.of(FLOOD), who(line.trim(now)));
  }

  /** If it did not, the reported wait would be zero, and they would go on dialling. */
  @Test
  void aSharedAddressWhoseMembersLeaveNineTriesInTenStillCountsInTheWait() {
    var line = line(1, 1_000);
    IntStream.range(0, 500).forEach(i -> line.join(i, EMPLOYER, false, now));
    for (int i = 0; i < 400; i++, now += Seats.LOAN) {
      assertEquals(List.of(i), seat(line));
      if (i % 10 == 9) {
        line.trust(EMPLOYER, now);
      }
      assertTrue(i < 9 || line.waitMs(now) > 5_000, i + ": " + line.waitMs(now));
    }
  }

  @Test
  void itRemembersOnlySoManySources() {
    var line = line(1, 10);
    for (int i = 0; i < 100_000; i++) {
      line.hangUp(fromHome(line, i, false), now);
    }
    assertTrue(line.sourcesRemembered() < 17_000, "" + line.sourcesRemembered());
  }

  @Test
  void whateverCallersDoEachLeavesOnceAndNoLoanIsMadeWithoutAFreeSeat() {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      var line = line(8, 50);
      List<Waiter<Integer>> joined = new ArrayList<>();
      Set<Integer> waiting = new HashSet<>();
      for (int step = 0; step < 5_000; step++, now += random.nextInt(seed + 2)) {
        joined.add(line.join(step, random.nextInt(1 + seed), random.nextBoolean(), now));
        waiting.add(step);
        var leaver = joined.get(random.nextInt(joined.size()));
        assertEquals(waiting.remove(leaver.who), line.hangUp(leaver, now));
        if (random.nextInt(50) == 0) {
          line.trust(random.nextInt(1 + seed), now);
        }
        int free = line.seats.count(now) - line.seats.taken(now);
        List<Integer> out = seat(line);
        assertTrue(out.size() <= free, "seed " + seed);
        out.addAll(who(line.trim(now)));
        out.forEach(one -> assertTrue(waiting.remove(one)));
        assertEquals(waiting.size(), line.size());
        assertTrue(line.trustedSize() <= line.size() && line.size() <= 50);
      }
    }
  }

  /** One core, which works through admitted members in order, each 200 ms after her handshake. */
  private final class Machine {
    final WaitingLine<Integer> line = line(64, 4_000);
    final List<Long> employersWaits = new ArrayList<>();
    final List<Long> homeWaits = new ArrayList<>();
    private final Queue<long[]> inHand = new ArrayDeque<>();
    private final Random random = new Random(1);
    private double work;
    private double idle;
    int served;
    int floodSeats;
    long slowestInHand;

    /** Rates are for each second. A third of the members come from one address. */
    void run(int seconds, int capacity, int members, int flood) {
      served = 0;
      floodSeats = 0;
      slowestInHand = 0;
      employersWaits.clear();
      homeWaits.clear();
      for (long until = now + 1_000L * seconds; now < until; now++) {
        if (random.nextInt(1_000) < members) {
          line.join(1, random.nextInt(3) == 0 ? EMPLOYER : HOMES + now, false, now);
        }
        for (int i = 0; i < flood / 1_000; i++) {
          line.join(FLOOD, 100 + random.nextInt(100), true, now);
        }
        idle += ((inHand.isEmpty() || work >= 1 ? 1 : 0) - idle) / 1_000;
        line.seats.setIdle(idle);
        admit();
        line.trim(now);
        for (work = Math.min(work + capacity / 1e3, 2);
            work >= 1 && !inHand.isEmpty() && inHand.element()[0] + 200 <= now;
            work--) {
          long[] done = inHand.remove();
          slowestInHand = Math.max(slowestInHand, now - done[0]);
          line.trust(done[1], now);
          line.seats.release();
          line.seats.served(now);
          served++;
        }
      }
    }

    private void admit() {
      for (Waiter<Integer> next; (next = line.next(now)) != null; ) {
        line.seats.begun(next, now);
        if (next.who == FLOOD) {
          floodSeats++;
        } else {
          (next.source == EMPLOYER ? employersWaits : homeWaits).add(now - next.since);
          line.seats.hold();
          inHand.add(new long[] {now, next.source});
        }
      }
    }
  }

  private static double mean(List<Long> waits) {
    return waits.stream().mapToLong(Long::longValue).average().orElseThrow();
  }

  @Test
  void theSeatsFollowAMachineThatStartsColdInABacklogAndThenWarmsAndSlows() {
    Machine machine = new Machine();
    machine.run(10, 15, 1_000, 0);
    assertTrue(machine.served >= 140 && machine.slowestInHand < 2_000, "" + machine.slowestInHand);
    machine.run(5, 600, 1_000, 0);
    machine.run(10, 600, 1_000, 0);
    assertTrue(machine.served >= 5_900 && machine.slowestInHand < 1_100, "" + machine.served);
    machine.run(15, 150, 1_000, 0);
    machine.run(10, 150, 1_000, 0);
    assertTrue(machine.served >= 1_480 && machine.slowestInHand < 1_100, "" + machine.served);
  }

  @Test
  void inAFloodOfTenTimesItsCapacityMembersKeepTheirRateAndAnEmployersWaitNoLonger() {
    Machine machine = new Machine();
    machine.run(15, 300, 250, 3_000);
    machine.run(10, 300, 250, 3_000);
    assertTrue(mean(machine.homeWaits) < 50, "" + mean(machine.homeWaits));
    assertTrue(mean(machine.employersWaits) < 50, "" + mean(machine.employersWaits));
    assertTrue(machine.line.waitMs(now) < 100, "the flood is no line to members");
    machine.run(20, 300, 450, 3_000);
    assertTrue(machine.served >= 5_800, "" + machine.served);
    assertTrue(machine.floodSeats <= machine.served / 2, "" + machine.floodSeats);
    assertEquals(mean(machine.homeWaits), mean(machine.employersWaits), 300);
    assertEquals(10_000, machine.line.waitMs(now), 1_500);
  }
}
