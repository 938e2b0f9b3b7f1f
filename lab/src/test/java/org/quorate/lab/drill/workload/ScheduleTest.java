package org.quorate.lab.drill.workload;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.Workloads;
import org.quorate.lab.drill.workload.Arrival.Behaviour;

class ScheduleTest {
  private static final Workload WORKLOAD =
      Workloads.parse(
          """
          {'seed': 5, 'members': 80000, 'replicas': 4, 'yes_share': [0, 0.3, 1],
           'phases': [{'seconds': 20, 'from_per_s': 0, 'to_per_s': 4000},
                      {'seconds': 5, 'from_per_s': 0, 'to_per_s': 0},
                      {'seconds': 10, 'from_per_s': 2000, 'to_per_s': 2000}],
           'booth_zipf': 1.1, 'repeat_share': 0.05, 'repeat_zipf': 1.2, 'race_share': 0.02,
           'malformed_share': 0.03, 'abandon_share': 0.04, 'lost_reply_share': 0.01}""");
  private static final List<Arrival> ALL = Schedule.draw(WORKLOAD, 1, 1);
  private static final Set<Behaviour> FIRST_TIME =
      Set.of(Behaviour.VOTE, Behaviour.LOSE_REPLY, Behaviour.RACE, Behaviour.ABANDON);

  @Test
  void membersDrawTheirHasteTheirDistanceAndTheirSealer() {
    Workload mixed =
        Workloads.steady(
            1,
            10,
            """
            'voters': 'home', 'reading_s': 100, 'hasty_share': 0.2, 'sealer_zipf': 1,
            'round_trip_ms': 60, 'member_round_trip_ms': {'from': 20, 'to': 200}""");
    List<Integer> members = IntStream.range(0, 10_000).boxed().toList();
    assertEquals(
        2000, (double) members.stream().filter(i -> Schedule.isHasty(mixed, i)).count(), 150.0);
    var trips =
        members.stream()
            .mapToLong(i -> Schedule.roundTrip(mixed, i).toMillis())
            .summaryStatistics();
    assertEquals(List.of(20L, 200L), List.of(trips.getMin(), trips.getMax()));
    assertEquals(60, Schedule.roundTrip(mixed.with("member_round_trip_ms", null), 3).toMillis());
    // The first of seven ranks has 1 / (1 + 1/2 + .. + 1/7) of the draws.
    assertEquals(
        3857,
        (double)
            members.stream().filter(i -> Schedule.firstSealer(mixed, i).orElseThrow() == 1).count(),
        150.0);
    assertTrue(Schedule.firstSealer(WORKLOAD, 3).isEmpty());
  }

  @Test
  void thoseWhoStillReadLongAfterTheLastEventHurryAndNobodyElseDoes() {
    Workload open = Workloads.steady(20, 100, "'reading_s': 25");
    List<Arrival> slow = Schedule.draw(open.with("close_at_s", 1000), 1, 1);
    List<Arrival> hurried = Schedule.draw(open, 1, 1);

    for (int i = 0; i < slow.size(); i++) {
      assertEquals(
          Math.min(30_000_000, slow.get(i).castMicros()),
          Math.min(30_000_000, hurried.get(i).castMicros()));
    }
    assertTrue(slow.stream().anyMatch(a -> a.castMicros() > 100_000_000));
    assertTrue(hurried.stream().allMatch(a -> a.castMicros() < 40_000_000));
  }

  @Test
  void readingTimesAreLogNormalAndChangeNoArrival() {
    Workload quick = Workloads.steady(10, 2000, "");
    List<Arrival> readers =
        Schedule.draw(quick.with("reading_s", 60).with("close_at_s", 10_000), 1, 1);
    double[] seconds =
        readers.stream().mapToDouble(a -> (a.castMicros() - a.atMicros()) / 1e6).sorted().toArray();
    assertEquals(60, seconds[seconds.length / 2], 1);
    assertEquals(60 * Math.exp(0.5), seconds[(int) (seconds.length * 0.8413)], 2);
    assertEquals(
        Schedule.draw(quick, 1, 1).stream().map(Arrival::castMicros).toList(),
        readers.stream().map(Arrival::atMicros).toList());
  }

  @Test
  void arrivalsFollowThePhases() {
    assertAbout(10_000, firstTimers(0, 10));
    assertAbout(30_000, firstTimers(10, 20));
    assertEquals(0, firstTimers(20, 25));
    assertAbout(20_000, firstTimers(25, 35));
  }

  @Test
  void eachKindHasItsShare() {
    assertAbout(3000, count(a -> a.behaviour() == Behaviour.REPEAT));
    assertAbout(1200, count(a -> a.behaviour() == Behaviour.RACE));
    assertAbout(2400, count(a -> a.behaviour() == Behaviour.ABANDON));
    assertAbout(600, count(a -> a.behaviour() == Behaviour.LOSE_REPLY));
    assertAbout(600, count(a -> a.behaviour() == Behaviour.BAD_SHARE));
    double skew = (double) count(a -> a.booth() == 0) / count(a -> a.booth() == 1);
    assertEquals(Math.pow(2, 1.1), skew, 0.1);
  }

  @Test
  void membersComeOnceAndRepeatOnlyAfterVoting() {
    Map<Integer, Behaviour> first = new HashMap<>();
    int[] repeats = new int[WORKLOAD.members()];
    for (Arrival arrival : ALL) {
      if (FIRST_TIME.contains(arrival.behaviour())) {
        assertEquals(null, first.put(arrival.member(), arrival.behaviour()));
      } else if (arrival.behaviour() == Behaviour.REPEAT) {
        assertNotEquals(Behaviour.ABANDON, first.getOrDefault(arrival.member(), Behaviour.ABANDON));
        repeats[arrival.member()]++;
      }
    }
    assertTrue(Arrays.stream(repeats).max().orElseThrow() > 300, "a few repeat very often");
  }

  @Test
  void theSharesTogetherAreTheWhole() {
    List<Arrival> together =
        IntStream.rangeClosed(1, 3)
            .mapToObj(share -> Schedule.draw(WORKLOAD, share, 3))
            .flatMap(List::stream)
            .toList();
    assertEquals(ALL.size(), together.size());
    assertEquals(new HashSet<>(ALL), new HashSet<>(together));
  }

  @Test
  void answersFollowTheirSharesAndASecondBallotDiffers() {
    int yes = 0;
    for (int member = 0; member < 10_000; member++) {
      String answers = Schedule.answers(WORKLOAD, member);
      assertTrue(answers.matches("0[01]1"));
      assertNotEquals(answers, Schedule.secondAnswers(WORKLOAD, member));
      yes += answers.equals("011") ? 1 : 0;
    }
    assertAbout(3000, yes);
  }

  private static long firstTimers(long fromS, long toS) {
    return count(
        a ->
            FIRST_TIME.contains(a.behaviour())
                && a.atMicros() >= fromS * 1_000_000
                && a.atMicros() < toS * 1_000_000);
  }

  private static long count(Predicate<Arrival> test) {
    return ALL.stream().filter(test).count();
  }

  private static void assertAbout(double expected, long actual) {
    assertEquals(expected, (double) actual, 4 * Math.sqrt(expected));
  }
}
