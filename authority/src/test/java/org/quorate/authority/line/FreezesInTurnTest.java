package org.quorate.authority.line;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.masking.RelayFrame;

/** Seven relays in virtual time, of which each is paused or cut off for a moment. See B2120. */
@Tag("simulator")
final class FreezesInTurnTest {
  private static final List<Integer> ALL = RelayFixture.ALL;
  private static final int THRESHOLD = 4;

  /** A paused site gets all that was sent meanwhile. One that is cut off never does. */
  private record Freeze(int site, int from, int to, boolean isPause) {}

  private static final List<Freeze> FREEZES =
      List.of(
          new Freeze(2, 20_000, 22_000, true),
          new Freeze(6, 21_700, 24_100, false),
          new Freeze(4, 23_400, 24_900, true),
          new Freeze(1, 25_100, 27_800, true),
          new Freeze(7, 26_800, 28_600, false),
          new Freeze(3, 28_500, 30_700, true),
          new Freeze(5, 30_200, 32_700, false));

  private record Event(long at, long number, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::number));
  private final Map<Integer, Site> sites = new HashMap<>();
  private SplittableRandom random = new SplittableRandom(0);
  private long now;
  private long scheduled;
  private int oneWay;
  private int lineAfterFreeze;

  private int delivered;
  private int unwitnessed;
  private long longest;

  /** How often a reply named a site that its author had seen well for two seconds. */
  private int wronglyNamed;

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "2, 1, 1500", "3, 30, 0", "4, 30, 1500"})
  void everyDeliveryIsQuickAndHasItsWitnesses(int seed, int oneWay, int lineAfterFreeze) {
    random = new SplittableRandom(seed);
    this.oneWay = oneWay;
    this.lineAfterFreeze = lineAfterFreeze;
    ALL.forEach(j -> sites.put(j, new Site(j)));
    for (Site site : sites.values()) {
      site.after(random.nextInt(CastingLimits.TICK), site::tick);
      site.after(0, site::admit);
    }
    while (now < 45_000) {
      Event next = events.remove();
      now = next.at;
      next.action.run();
    }
    String seen =
        "%d delivered, %d without witnesses, the slowest in %d ms, %d wrong names"
            .formatted(delivered, unwitnessed, longest, wronglyNamed);
    assertTrue(delivered > 25_000, seen);
    assertEquals(0, unwitnessed, seen);
    assertEquals(0, wronglyNamed, seen);
    assertTrue(longest < 1_000, seen);
  }

  /** A job is the time at which it was ordered, and a note is the list of its names. */
  private final class Site implements Relay.Effects<Integer, Long> {
    final int self;
    final Freeze freeze;
    final Detector<Integer> detector;
    final Relay<Integer, Long> relay;

    Site(int self) {
      this.self = self;
      freeze = FREEZES.stream().filter(one -> one.site == self).findFirst().orElseThrow();
      LingerRule rule = new LingerRule(THRESHOLD, THRESHOLD);
      detector = new Detector<>(self, ALL.size(), THRESHOLD, THRESHOLD, random);
      relay = new Relay<>(detector, ALL.size(), THRESHOLD, rule, this);
      ALL.forEach(j -> detector.setServers(j, List.of(j)));
    }

    boolean isFrozen() {
      return now >= freeze.from && now < freeze.to;
    }

    /** It cannot see that another's freeze has ended before its own has. */
    boolean maySuspect(Freeze theirs) {
      int seenOver =
          freeze.from < theirs.to + 2_000 && freeze.to > theirs.to ? freeze.to : theirs.to;
      return now >= theirs.from && now < seenOver + 2_000;
    }

    void after(long delay, Runnable action) {
      long at = now + delay;
      boolean waits = freeze.isPause && at >= freeze.from && at < freeze.to;
      events.add(new Event(waits ? freeze.to + random.nextInt(80) : at, scheduled++, action));
    }

    void tick() {
      relay.tick(now >= freeze.to && now < freeze.to + lineAfterFreeze, now);
      after(CastingLimits.TICK, this::tick);
    }

    void admit() {
      if (!isFrozen()) {
        var _ = relay.place(now, ALL, Order.Kind.SESSION);
        relay.flush(now);
      }
      after(random.nextInt(1, 18), this::admit);
    }

    void carry(Site to, Runnable arrival) {
      if (to.equals(this)) {
        after(0, arrival);
      } else if (!isFrozen()) {
        to.after(
            oneWay,
            () -> {
              if (!to.isFrozen()) {
                arrival.run();
              }
            });
      }
    }

    @Override
    public void send(Relay.Frame<Integer, Long> frame) {
      Site to = sites.get(frame.link.authority);
      boolean[] ended = {false};
      Runnable answer =
          () -> {
            List<Integer> names = to.detector.reportedTo(self);
            wronglyNamed +=
                (int) names.stream().filter(j -> !to.maySuspect(sites.get(j).freeze)).count();
            byte[] note = new byte[1];
            names.forEach(j -> note[0] |= (byte) (1 << j));
            var reply = new RelayFrame.Reply(names, Collections.nCopies(frame.jobs().size(), note));
            to.carry(
                this,
                () -> {
                  ended[0] = true;
                  relay.answered(frame, reply, now);
                });
          };
      carry(to, () -> to.after(random.nextInt(2, 25), answer));
      after(
          CastingLimits.GIVE_UP,
          () -> {
            if (!ended[0]) {
              relay.failed(frame, false);
            }
          });
    }

    @Override
    public void masked() {}

    @Override
    public void deliver(Long ordered, SortedMap<Integer, byte[]> notes, List<Integer> leftOut) {
      if (ordered < freeze.from && now >= freeze.from) {
        // Her sealer froze, so she has gone elsewhere.
        return;
      }
      delivered++;
      longest = Math.max(longest, now - ordered);
      List<Integer> lacking = new ArrayList<>();
      for (int j : ALL) {
        long named = notes.values().stream().filter(note -> (note[0] >> j & 1) != 0).count();
        // The sealer is a witness to whatever it does not deliver.
        boolean bySealer = (notes.get(self)[0] >> j & 1) != 0;
        if (!notes.containsKey(j) && named + (bySealer ? 0 : 1) < THRESHOLD) {
          lacking.add(j);
        }
      }
      unwitnessed += lacking.isEmpty() ? 0 : 1;
    }
  }
}
