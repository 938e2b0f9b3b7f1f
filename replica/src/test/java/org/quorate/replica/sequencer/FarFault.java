package org.quorate.replica.sequencer;

import java.util.List;

/** What may befall the replicas of a {@link FarBoard} that take no batches. */
enum FarFault {
  KILLED,
  PAUSED_FOR_3_S,
  CUT_OFF_FOR_3_S,
  SLOW_BY_40_MS,
  SLOW_BY_50_MS,
  SLOW_BY_110_MS,
  SLOW_BY_130_MS,
  SLOW_BY_390_MS,
  SLOW_BY_410_MS,
  /** Cut off for 400 ms, again and again, each time just after it has been forgiven. */
  FLAPPING,
  /** One after another, each for a second. */
  RESTARTED;

  void strike(Simulation world, List<Integer> replicas) {
    for (int replica : replicas) {
      SimNode node = world.replica(replica);
      switch (this) {
        case KILLED -> node.crash(true);
        case PAUSED_FOR_3_S -> node.pausedUntil = world.now + 3000;
        case CUT_OFF_FOR_3_S -> cutOff(world, node, 0, 3000);
        case SLOW_BY_40_MS -> node.lateMs = 40;
        case SLOW_BY_50_MS -> node.lateMs = 50;
        case SLOW_BY_110_MS -> node.lateMs = 110;
        case SLOW_BY_130_MS -> node.lateMs = 130;
        case SLOW_BY_390_MS -> node.lateMs = 390;
        case SLOW_BY_410_MS -> node.lateMs = 410;
        case FLAPPING -> {
          for (int time = 0; time < 10_000; time += 1700) {
            cutOff(world, node, time, 400);
          }
        }
        case RESTARTED -> {
          long time = 1500L * replicas.indexOf(replica);
          world.after(time, () -> node.crash(true));
          world.after(time + 1000, node::start);
        }
      }
    }
  }

  private static void cutOff(Simulation world, SimNode node, long afterMs, long forMs) {
    world.after(afterMs, () -> node.side = node.replica);
    world.after(afterMs + forMs, () -> node.side = 0);
  }
}
