package org.quorate.lab.independent;

import static org.quorate.lab.independent.LiveElection.both;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Strikes drawn sets of nodes while members vote, at the close and during the count. */
final class RandomOutages {
  private static final int ROUNDS_OF_STOPS = 6;
  private static final List<Outage> LATER_ROUNDS =
      List.of(Outage.CUT_OFF, Outage.CALLS_LOST, Outage.WIPED, Outage.CALLS_LOST, Outage.WIPED);
  private static final int ROUNDS_OF_THE_COUNT = 3;

  private final Random random;

  /** From the close on, one round's outages overlap the next one's. */
  private final Map<Machine, Outage> inForce = new LinkedHashMap<>();

  RandomOutages(long seed) {
    random = new Random(seed);
  }

  void play(LiveElection e) throws Exception {
    for (int round = 0; round < ROUNDS_OF_STOPS; round++) {
      whileVoting(e, drawNodes(e), random.nextBoolean() ? Outage.PAUSED : Outage.KILLED);
    }
    for (Outage outage : LATER_ROUNDS) {
      whileVoting(e, drawNodes(e), outage);
    }
    e.awaitMinimumTurnout();
    // The officer's order needs a board. Too few authorities are left for a ballot, so the command
    // would otherwise wait for the members, and then leave voting open.
    end(e, e.manifest.definition().faults(), () -> e.close(Closings.ORDER + " --now"));
  }

  /** The deadline passes with the first of the count's outages in force. */
  void atTheDeadline(LiveElection e) throws Exception {
    end(e, 2, () -> Closings.sleepUntil(e.seen.mayClose));
  }

  private static void whileVoting(LiveElection e, List<Machine> struck, Outage outage)
      throws Exception {
    if (outage.cutsLinks()) {
      e.voters.arriving(false);
      Outage.makeCuttable(e, struck);
    }
    outage.strike(e, struck);
    e.voters.arriving(false);
    Comparison comparison = new Comparison(e);
    comparison.awaitNotice(outage == Outage.WIPED ? struck : List.of());
    comparison.whileVoting(struck, outage);
    outage.mend(e, struck);
    comparison.awaitAllWell();
    e.voters.arriving(true);
    e.awaitReceipts("with every node back");
  }

  /** So many authorities are out at the close that the count is still to come in later rounds. */
  private void end(LiveElection e, int replicasOut, LiveElection.Interlude close) throws Exception {
    e.voters.arriving(false);
    List<Map<Machine, Outage>> rounds = new ArrayList<>();
    rounds.add(
        drawOutages(
            both(draw(e.replicas(), 0, replicasOut), draw(e.authorities(), Scenario.THRESHOLD, 5)),
            null));
    Machine mayBeWiped = draw(e.replicas(), 1, 1).getFirst();
    for (int round = 0; round < ROUNDS_OF_THE_COUNT; round++) {
      rounds.add(drawOutages(drawNodes(e), mayBeWiped));
    }
    for (Map<Machine, Outage> round : rounds) {
      Outage.makeCuttable(
          e,
          round.entrySet().stream()
              .filter(one -> one.getValue().cutsLinks())
              .map(Map.Entry::getKey)
              .toList());
    }
    Comparison comparison = new Comparison(e);
    for (int round = 0; round < rounds.size(); round++) {
      List<Machine> started = changeTo(e, rounds.get(round));
      if (round == 0) {
        e.voters.rush(100, Duration.ofSeconds(1));
        close.run();
      }
      comparison.awaitNotice(started);
      comparison.afterVoting(inForce);
    }
    changeTo(e, Map.of());
    comparison.awaitAllWell();
  }

  /** Strikes before it mends, and returns the nodes that it has started. */
  private List<Machine> changeTo(LiveElection e, Map<Machine, Outage> next) throws Exception {
    List<Machine> started = new ArrayList<>();
    inForce.values().removeIf(Outage.WIPED::equals);
    for (var one : next.entrySet()) {
      if (inForce.putIfAbsent(one.getKey(), one.getValue()) == null) {
        one.getValue().strike(e, List.of(one.getKey()));
        if (one.getValue() == Outage.WIPED) {
          started.add(one.getKey());
        }
      }
    }
    for (Machine machine : e.machines) {
      Outage over = next.containsKey(machine) ? null : inForce.remove(machine);
      if (over != null) {
        over.mend(e, List.of(machine));
      }
      if (over == Outage.KILLED) {
        started.add(machine);
      }
    }
    return started;
  }

  /** Only one replica may be wiped, since a second could be before the first has joined. */
  private Map<Machine, Outage> drawOutages(List<Machine> some, @Nullable Machine mayBeWiped) {
    Map<Machine, Outage> drawn = new LinkedHashMap<>();
    for (Machine machine : some) {
      boolean wipes =
          mayBeWiped != null && (machine.role.equals("authority") || machine.equals(mayBeWiped));
      List<Outage> kinds =
          Stream.of(Outage.values()).filter(kind -> wipes || kind != Outage.WIPED).toList();
      drawn.put(machine, kinds.get(random.nextInt(kinds.size())));
    }
    return drawn;
  }

  private List<Machine> drawNodes(LiveElection e) {
    return both(draw(e.replicas(), 0, 2), draw(e.authorities(), 0, Scenario.THRESHOLD));
  }

  private List<Machine> draw(List<Machine> from, int least, int most) {
    List<Machine> all = new ArrayList<>(from);
    Collections.shuffle(all, random);
    return all.subList(0, least + random.nextInt(most - least + 1));
  }
}
