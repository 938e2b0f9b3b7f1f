package org.quorate.lab.drill.workload;

import static java.util.Map.entry;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.workload.Fault.Kind;
import org.quorate.lab.drill.workload.Target.Role;
import org.quorate.lab.drill.workload.Workload.Phase;

/**
 * Draws a workload from a seed. Each has, in a random order, a time with no quorum, all replicas
 * killed at once, faults during a recovery, and f lying replicas with three lying authorities. It
 * then closes under load, amid more faults.
 *
 * <p>Any node may crash. Only f replicas, chosen once, ever lie or lose data, and at most three
 * authorities fail for good, since the promises assume no more.
 */
public final class RandomFaults {
  private static final List<Kind> CRASHES = List.of(Kind.KILL, Kind.PAUSE, Kind.ISOLATE);
  private static final int QUESTIONS = 18;
  private static final int LYING_AUTHORITIES = Workload.THRESHOLD - 1;

  /** Of a fault in a long run. */
  private static final double LONGEST_S = 15;

  private final SplittableRandom random;
  private final int replicas;
  private final List<Target> untrusted;
  private final List<Fault> faults = new ArrayList<>();

  private RandomFaults(long seed, int replicas) {
    this.random = new SplittableRandom(seed);
    this.replicas = replicas;
    this.untrusted = some(Role.REPLICA, (replicas - 1) / 3);
  }

  public static Workload draw(long seed, int replicas, double perSecond) {
    return new RandomFaults(seed, replicas).workload(seed, perSecond);
  }

  /**
   * For a long run: a fault every minute or so. Only f replicas and three authorities lie, are
   * killed or lose data, so the other processes last long enough to show a leak.
   */
  static List<Fault> spread(long seed, int replicas, double fromS, double toS) {
    return new RandomFaults(seed, replicas).spread(fromS, toS);
  }

  private List<Fault> spread(double fromS, double toS) {
    List<Target> frail = new ArrayList<>(untrusted);
    frail.addAll(some(Role.AUTHORITY, LYING_AUTHORITIES));
    double gap = Math.clamp((toS - fromS) / 8, LONGEST_S, 60);
    for (double at = fromS + gap; at < toS - LONGEST_S; at += gap * between(1, 1.5)) {
      double seconds = between(2, LONGEST_S);
      Target node = pick(frail);
      switch (random.nextInt(5)) {
        case 0 -> add(at, Kind.KILL, node, seconds);
        case 1 -> add(at, pick(List.of(Kind.WIPE, Kind.ROLLBACK)), node, seconds);
        case 2 -> lie(at, node, node.isAuthority() ? Lie.STALL : Lie.CENSOR, seconds);
        default -> {
          Role role = pick(List.of(Role.REPLICA, Role.AUTHORITY));
          for (Target any : some(role, random.nextInt(1, role.count(replicas) / 2 + 2))) {
            add(at, pick(List.of(Kind.PAUSE, Kind.ISOLATE)), any, seconds);
          }
        }
      }
    }
    return faults;
  }

  private Workload workload(long seed, double perSecond) {
    List<DoubleUnaryOperator> episodes =
        new ArrayList<>(
            List.of(this::noQuorum, this::allReplicasKilled, this::troubledRecovery, this::liars));
    Collections.shuffle(episodes, random);
    double at = between(3, 6);
    for (DoubleUnaryOperator episode : episodes) {
      at = tenths(episode.applyAsDouble(at) + between(1, 8));
    }
    double closeAt = tenths(at + between(3, 6));
    aroundClose(closeAt);
    double seconds = Math.ceil(closeAt + 2);
    faults.sort(Comparator.comparingDouble(Fault::atS));
    return WorkloadFile.of(
        Map.ofEntries(
            entry("name", "random-" + seed),
            entry("seed", seed),
            entry("members", (int) Math.ceil(seconds * perSecond * 1.1)),
            entry("replicas", replicas),
            entry(
                "yes_share",
                random.doubles(QUESTIONS).map(share -> Math.round(share * 100) / 100.0).toArray()),
            entry("phases", List.of(new Phase(seconds, perSecond, perSecond))),
            entry("booth_zipf", 1.1),
            entry("repeat_share", 0.03),
            entry("repeat_zipf", 1.2),
            entry("race_share", 0.005),
            entry("malformed_share", 0.005),
            entry("abandon_share", 0.01),
            entry("lost_reply_share", 0.005),
            entry("close_at_s", closeAt),
            entry("faults", faults)));
  }

  /** Each episode adds its faults from the given time, and returns the time at which it is over. */
  private double noQuorum(double at) {
    List<Target> down =
        random.nextInt(3) == 0
            ? some(Role.AUTHORITY, random.nextInt(Workload.THRESHOLD, Workload.AUTHORITIES + 1))
            : some(Role.REPLICA, random.nextInt(untrusted.size() + 1, replicas + 1));
    double seconds = between(3, 10);
    down.forEach(node -> add(at + between(0, 1), pick(CRASHES), node, seconds));
    return at + 1 + seconds;
  }

  private double allReplicasKilled(double at) {
    double seconds = between(0.5, 4);
    some(Role.REPLICA, replicas).forEach(node -> add(at, Kind.KILL, node, seconds + between(0, 1)));
    return at + 1 + seconds;
  }

  /** A replica and an authority return with old or empty disks, and are hit again meanwhile. */
  private double troubledRecovery(double at) {
    double end = at;
    for (Target node : List.of(pick(untrusted), some(Role.AUTHORITY, 1).getFirst())) {
      double away = between(1, 3);
      add(at, pick(List.of(Kind.WIPE, Kind.ROLLBACK)), node, away);
      double again = at + away + between(0.5, 4);
      add(again, pick(CRASHES), node, between(0.5, 2));
      add(again + between(0, 1), pick(CRASHES), Target.LEADER, between(0.5, 2));
      end = Math.max(end, again + 3);
    }
    return end;
  }

  private double liars(double at) {
    double seconds = between(6, 10);
    untrusted.forEach(node -> lie(at + between(0, 1), node, anyLie(node), seconds));
    for (Target node : some(Role.AUTHORITY, LYING_AUTHORITIES)) {
      lie(at + between(0, 1), node, pick(List.of(Lie.BAD_MASK, Lie.STALL)), seconds);
    }
    return at + 1 + seconds;
  }

  private void aroundClose(double closeAt) {
    for (Target node : some(Role.AUTHORITY, random.nextInt(1, LYING_AUTHORITIES + 1))) {
      double at = closeAt - between(0.2, 3);
      if (random.nextInt(3) == 0) {
        add(at, pick(CRASHES), node, random.nextBoolean() ? null : between(2, 5));
      } else {
        lie(at, node, random.nextBoolean() ? Lie.WRONG_SUM : anyLie(node), null);
      }
    }
    for (Target node : untrusted) {
      double at = closeAt - between(0, 2);
      if (random.nextBoolean()) {
        lie(at, node, anyLie(node), null);
      } else {
        add(at, pick(CRASHES), node, between(1, 4));
      }
    }
  }

  private void add(double at, Kind kind, Target node, @Nullable Double seconds) {
    Double age = kind == Kind.ROLLBACK ? between(1, 15) : null;
    faults.add(
        new Fault(
            tenths(at),
            kind,
            node,
            null,
            null,
            age,
            null,
            null,
            seconds == null ? null : tenths(seconds)));
  }

  private void lie(double at, Target node, Lie how, @Nullable Double seconds) {
    faults.add(Fault.lie(node, how).happened(node, tenths(at), seconds));
  }

  private Lie anyLie(Target node) {
    return pick(
        Arrays.stream(Lie.values())
            .filter(lie -> lie.isDrawn() && lie.suits(node.role()))
            .toList());
  }

  private List<Target> some(Role role, int count) {
    int all = role.count(replicas);
    List<Target> nodes =
        new ArrayList<>(IntStream.rangeClosed(1, all).mapToObj(n -> new Target(role, n)).toList());
    Collections.shuffle(nodes, random);
    return List.copyOf(nodes.subList(0, count));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private double between(double from, double to) {
    return tenths(random.nextDouble(from, to));
  }

  private static double tenths(double seconds) {
    return Math.round(seconds * 10) / 10.0;
  }
}
