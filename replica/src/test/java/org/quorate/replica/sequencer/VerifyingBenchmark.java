package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.quorate.consensus.Timing;
import org.quorate.replica.acks.BatchCertifier;
import org.quorate.replica.acks.BatchCertifier.Actions;
import org.quorate.replica.acks.BatchCertifier.Ask;

/**
 * Prints how ten real {@link BatchCertifier}s share out scarce CPU, in simulated time. Seven
 * origins take 9,000 ballots a second, 60 ms of round trip apart, until three fall silent and the
 * other four take it all. Each replica verifies in order of arrival, at a speed up to a quarter off
 * the mean, and pauses for up to 60 ms every second.
 */
public final class VerifyingBenchmark {
  private static final int RATE = 9000;
  private static final int BEAT_MS = 32;
  private static final int DELAY_MS = 30;
  private static final int FAULT_AT_MS = 10_000;
  private static final int END_MS = 30_000;
  private static final int MOST_UNCERTIFIED = 2048;
  private static final Set<Integer> FAILING = Set.of(2, 5, 7);

  private record Posted(BatchHeader header, long at) {}

  private final Simulation time;
  private final List<Machine> machines = new ArrayList<>();
  private final List<Long> waits = new ArrayList<>();
  private int members;
  private long verified;
  private long certified;

  private VerifyingBenchmark(long seed, int meanPerSecond) {
    time = new Simulation(new Random(seed), 10, Timing.DEFAULT, Map.of());
    List<Integer> ranks = new ArrayList<>(List.of(-3, -2, -1, 0, 1, 2, 3));
    Collections.shuffle(ranks, time.random);
    for (int replica = 1; replica <= 10; replica++) {
      double off = FAILING.contains(replica) ? 0 : ranks.removeLast() / 12.0;
      machines.add(new Machine(replica, meanPerSecond * (1 + off) / 1000));
    }
  }

  public static void main(String[] args) {
    System.out.println(
        "verifications a second at a replica: from the fault on, for each seed,"
            + " p50/p99 to a certificate, ballots a second, and verifications of each");
    for (int speed : List.of(9000, 7000, 6000, 5500, 4500)) {
      System.out.print(speed + ":");
      for (long seed = 1; seed <= 3; seed++) {
        System.out.print(new VerifyingBenchmark(seed, speed).run());
      }
      System.out.println();
    }
  }

  private String run() {
    for (int at = 0; at < END_MS; at += BEAT_MS) {
      machines.forEach(Machine::beat);
      time.runFor(BEAT_MS);
    }
    Collections.sort(waits);
    return "  %4d/%4d %4d %.2f"
        .formatted(
            waits.get(waits.size() / 2),
            waits.get(waits.size() * 99 / 100),
            certified * 1000 / (END_MS - FAULT_AT_MS),
            (double) verified / certified);
  }

  private boolean inFault() {
    return time.now >= FAULT_AT_MS;
  }

  private final class Machine {
    private final int replica;
    private final double perMs;
    private final BatchCertifier<Posted> certifier;
    private double busyUntil;
    private int uncertified;
    private long wakeAt = Timing.NEVER;

    Machine(int replica, double perMs) {
      this.replica = replica;
      this.perMs = perMs;
      certifier = new BatchCertifier<>(replica, Collections.nCopies(10, 1), FakeKeys::checkAcks);
    }

    boolean isSilent() {
      return inFault() && FAILING.contains(replica);
    }

    void beat() {
      if (time.random.nextInt(1000) < BEAT_MS) {
        busyUntil = Math.max(busyUntil, (double) time.now) + time.random.nextInt(60);
      }
      int count = RATE * BEAT_MS / 1000 / (inFault() ? 4 : 7);
      if (replica <= 7 && !isSilent() && uncertified < MOST_UNCERTIFIED) {
        Posted batch =
            new Posted(
                new BatchHeader(replica, 0, LocalBoard.ballots(members, members + count)),
                time.now);
        members += count;
        uncertified += count;
        verify(batch, () -> act(certifier.start(batch, batch.header(), time.now)));
      }
    }

    private void verify(Posted batch, Runnable then) {
      int count = batch.header().items().size();
      verified += inFault() ? count : 0;
      busyUntil = Math.max(busyUntil, (double) time.now) + count / perMs;
      time.at((long) busyUntil, then);
    }

    private void act(Actions<Posted> actions) {
      actions.asks().forEach(this::send);
      if (actions.wakeAt() < wakeAt) {
        wakeAt = Math.max(actions.wakeAt(), time.now + 1);
        time.at(wakeAt, this::wake);
      }
    }

    private void wake() {
      if (wakeAt == time.now) {
        wakeAt = Timing.NEVER;
        act(certifier.tick(time.now));
      }
    }

    private void send(Ask<Posted> ask) {
      Machine peer = machines.get(ask.replica() - 1);
      Runnable answer = () -> time.after(DELAY_MS, () -> signed(ask));
      if (ask.replica() == replica) {
        time.after(1, () -> signed(ask));
      } else if (peer.isSilent()) {
        time.after(2000, () -> act(certifier.answered(ask, null, time.now)));
      } else {
        time.after(DELAY_MS, ask.verify() ? () -> peer.verify(ask.batch(), answer) : answer);
      }
    }

    private void signed(Ask<Posted> ask) {
      BatchHeader header = ask.batch().header();
      byte[] signature = FakeKeys.ack(ask.replica(), header.digest(), ask.verify()).signature();
      Actions<Posted> actions = certifier.answered(ask, signature, time.now);
      if (actions.certifiedInMs().isPresent()) {
        certifier.drop(header::equals);
        uncertified -= header.items().size();
        if (inFault()) {
          certified += header.items().size();
          waits.add(time.now - ask.batch().at());
        }
      }
      act(actions);
    }
  }
}
