package org.quorate.lab.independent;

import static org.quorate.lab.independent.LiveElection.both;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.quorate.net.Response;

/** Scenarios in which processes stop, or their clocks go wrong. */
final class NodeFaults {
  private NodeFaults() {}

  /** With 10 replicas. */
  static void crashes(LiveElection e) throws Exception {
    List<Machine> tolerated = both(e.replicas(1, 2, 3), e.authorities(1, 2, 3));
    e.kill(tolerated);
    e.awaitReceipts("with 3 of each killed");
    e.kill(e.replicas(4));
    e.withoutQuorum(() -> Thread.sleep(4000));
    e.start(tolerated);
    e.awaitReceipts("after a time with 4 replicas killed");
    e.start(e.replicas(4));
    e.awaitHealthy(e.machines);

    List<Machine> paused = both(e.replicas(5, 7, 9), e.authorities(4, 5, 6));
    e.each(paused, Machine::pause);
    e.awaitReceipts("with 3 of each paused");
    List<Machine> more = both(e.replicas(10), e.authorities(7));
    e.each(e.replicas(10), Machine::pause);
    e.withoutQuorum(
        () -> {
          Thread.sleep(2000);
          e.each(e.authorities(7), Machine::pause);
          Thread.sleep(3000);
        });
    e.each(both(paused, more), Machine::resume);
    e.awaitReceipts("after a time with 4 of each paused");

    e.kill(e.machines);
    e.withoutQuorum(() -> Thread.sleep(1000));
    e.start(e.machines);
    e.awaitReceipts("after every node was killed");
    e.awaitHealthy(e.machines);

    e.kill(tolerated);
    e.close();
    e.kill(both(e.replicas(4, 5), e.authorities(4, 5)));
    e.start(e.machines.stream().filter(machine -> !machine.isStarted()).toList());
  }

  /**
   * Each node's clock in turn is a day fast, which is past the deadline, and then a day slow, which
   * is before the opening. A replica and an authority are wrong together.
   */
  static void clocks(LiveElection e) throws Exception {
    for (Duration shift : List.of(Duration.ofDays(1), Duration.ofDays(-1))) {
      for (int j = 1; j <= Scenario.AUTHORITIES; j++) {
        List<Machine> wrong = both(e.authorities(j), e.replicas((j - 1) % 4 + 1));
        setClocks(e, wrong, shift);
        Thread.sleep(shift.isNegative() ? 1000 : 2500);
        if (j == 4) {
          e.kill(wrong);
          e.start(wrong);
          e.awaitReceipts("with " + wrong + " restarted and wrong by " + shift);
          awaitClocks(e, wrong, shift);
        }
        setClocks(e, wrong, Duration.ZERO);
      }
      e.awaitHealthy(e.machines);
      e.awaitReceipts("after every clock was wrong by " + shift);
    }
    // Only a quorum of replicas' clocks, all wrong at once, may close it.
    List<Machine> most = both(e.authorities(), e.replicas(1, 2));
    setClocks(e, most, Duration.ofDays(1));
    Thread.sleep(3000);
    setClocks(e, most, Duration.ZERO);
    // Those that are left are all needed, so none may have stopped serving for good.
    for (var down : List.of(e.authorities(1, 2, 3), e.authorities(5, 6, 7))) {
      e.each(down, Machine::pause);
      e.awaitReceipts("without " + down);
      e.each(down, Machine::resume);
    }
    e.close();
  }

  private static void setClocks(LiveElection e, List<Machine> some, Duration shift)
      throws Exception {
    e.each(some, machine -> machine.setClock(shift));
    awaitClocks(e, some, shift);
  }

  /** A replica tells its time. An authority puts its own in the ticket of a greeting. */
  private static void awaitClocks(LiveElection e, List<Machine> some, Duration shift)
      throws Exception {
    for (Machine machine : some) {
      e.await(
          machine + " is ahead by " + shift,
          () -> {
            long due = System.currentTimeMillis() + shift.toMillis();
            return Math.abs(timeAt(e, machine) - due) < 60_000;
          });
    }
  }

  /** It is 0 if the node does not say. */
  private static long timeAt(LiveElection e, Machine machine) {
    if (machine.role.equals("authority")) {
      Response greeting = e.headPoller.get(machine, "/hello/0");
      return greeting.status() == 200 ? ByteBuffer.wrap(greeting.body()).getLong(3) : 0;
    }
    String time = e.headPoller.field(machine, "/status", "time_ms");
    return time.isEmpty() ? 0 : Long.parseLong(time);
  }
}
