package org.quorate.host;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.host.Need.Reason;

/** Four hosts of sixty votes, by a played clock. A vote is ready once it runs at all of them. */
class PlacesTest {
  private static final Duration LEASE = Duration.ofMinutes(10);
  private static final int HOSTS = 4;
  private static final int VOTES = 60;
  private static final int PLACES = 8;

  private long now = Asked.NOW.toEpochMilli();
  private final List<List<Places.Place>> hosts = new ArrayList<>();
  private final boolean[][] runs = new boolean[HOSTS][VOTES];
  private final Set<Integer> withDuty = new HashSet<>();
  private final Set<Integer> everReady = new HashSet<>();
  private int mostRunning;

  PlacesTest() {
    for (int host = 0; host < HOSTS; host++) {
      Places places = new Places(new Places.Size(PLACES, 2), LEASE, () -> now);
      hosts.add(IntStream.range(0, VOTES).mapToObj(v -> places.add("" + v, () -> {})).toList());
    }
  }

  private Places.Place at(int host, int vote) {
    return hosts.get(host).get(vote);
  }

  private boolean isReady(int vote) {
    return IntStream.range(0, HOSTS).allMatch(host -> runs[host][vote]);
  }

  private int running(int host) {
    return (int) IntStream.range(0, VOTES).filter(vote -> runs[host][vote]).count();
  }

  private void pass(int seconds, IntConsumer eachSecond) {
    for (int second = 0; second < seconds; second++, now += 1000) {
      eachSecond.accept(second);
      for (int vote = 0; vote < VOTES; vote++) {
        for (int host = 0; host < HOSTS; host++) {
          Need need = at(host, vote).ownNeed().orElse(null);
          for (int other = 0; other < HOSTS && need != null; other++) {
            if (other != host) {
              at(other, vote).hear(Need.decode(need.encode()));
            }
          }
        }
      }
      for (int host = 0; host < HOSTS; host++) {
        for (int vote = 0; vote < VOTES; vote++) {
          runs[host][vote] = at(host, vote).review(withDuty.contains(vote));
        }
        mostRunning = Math.max(mostRunning, running(host));
      }
      for (int vote = 0; vote < VOTES; vote++) {
        for (int host = 0; host < HOSTS && isReady(vote); host++) {
          everReady.add(vote);
          at(host, vote).report(false);
        }
      }
    }
  }

  private void pass(int seconds) {
    pass(seconds, _ -> {});
  }

  private void member(int host, int vote) {
    at(host, vote).prove();
    assertTrue(at(host, vote).ask());
  }

  private void strangers(int second) {
    for (int vote = 1; vote < VOTES; vote++) {
      if ((vote + second) % 5 == 0) {
        var _ = at(vote % HOSTS, vote).ask();
      }
    }
  }

  @Test
  void aRequestKeepsItAwakeEverywhereForOneLease() {
    assertTrue(at(0, 0).ask());
    pass(30);
    now += LEASE.toMillis() - 32_000;
    pass(1);
    assertTrue(isReady(0));
    pass(2);
    assertEquals(0, running(0) + running(1));
  }

  @Test
  void aPartnersWordIsBoundedAndNeverPassedOn() {
    long far = now + Duration.ofDays(9).toMillis();
    at(0, 0).hear(new Need(Reason.MEMBERS, Integer.MAX_VALUE, now, far, far));
    pass(1);
    assertEquals(List.of(1, 0), List.of(running(0), running(1)));
    now += LEASE.toMillis();
    pass(1);
    assertEquals(0, running(0));
  }

  @Test
  void aClockThatIsSetBackDoesNotKeepItAwake() {
    member(0, 0);
    pass(2);
    now -= Duration.ofDays(2).toMillis();
    pass(10);
    now += LEASE.toMillis();
    pass(1);
    assertEquals(0, running(0) + running(1));
  }

  @Test
  void strangersWakeFewVotesAndAllInTurnAndDelayNoMember() {
    pass(30, this::strangers);
    member(1, 0);
    pass(1, this::strangers);
    assertTrue(isReady(0));
    // Her session outlasts them, though she asks for nothing while she reads.
    pass(
        420,
        second -> {
          strangers(second);
          assertTrue(isReady(0), "at second " + second);
        });
    assertEquals(VOTES, everReady.size());
    assertTrue(mostRunning <= PLACES + HOSTS + 1, "" + mostRunning);
  }

  @Test
  void strangersCannotPassOnAMembersStanding() {
    member(0, 0);
    for (int minute = 0; minute < 32; minute++) {
      var _ = at(minute % HOSTS, 0).ask();
      pass(2);
      now += 58_000;
    }
    assertFalse(at(1, 0).isProvenWithin(Duration.ofMinutes(30)));
  }

  @Test
  void votesThatAreAskedForAtDifferentHostsWakeInOneOrder() {
    Random random = new Random(1);
    for (int vote = 0; vote < VOTES; vote++, now += random.nextInt(3)) {
      member(random.nextInt(HOSTS), vote);
    }
    pass(1);
    assertTrue(mostRunning <= 4, "" + mostRunning);
    pass(VOTES / 2 + 1);
    assertEquals(VOTES, everReady.size());
    assertTrue(mostRunning <= 2 * PLACES + 2, "" + mostRunning);
    pass(10);
    assertTrue(running(0) <= PLACES);
  }

  @Test
  void votesThatCloseTogetherTakeTurnsWhateverStrangersDo() {
    IntStream.range(0, 12).forEach(withDuty::add);
    pass(
        300,
        second -> {
          strangers(second);
          withDuty.removeAll(everReady);
        });
    assertEquals(Set.of(), withDuty);
    assertTrue(mostRunning <= PLACES + 2 * HOSTS, "" + mostRunning);
  }
}
