package org.quorate.replica.whole;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.replica.whole.SimElection.REPLICAS;
import static org.quorate.replica.whole.SimElection.WORKERS;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;

/**
 * B2280. Replica 1 returns and lacks ballots, while replica 2 trickles its answers and the other
 * workers are down for a long time.
 */
public final class TricklerRun {
  private static final int OUTAGE_MS = 160_000;
  private static final int LIMIT_MS = 600_000;

  private final SimElection election;
  private final SimThreads threads;
  private final SimLinks links;
  private final List<SimProcess> processes = new ArrayList<>();
  private final List<Thread> closing = new ArrayList<>();
  private long tookMs;

  private TricklerRun(SimElection election, Path folder) throws ReflectiveOperationException {
    this.election = election;
    threads = new SimThreads(election.manifest().definition().opens().minusMillis(100));
    links = new SimLinks(threads, 1);
    for (int replica = 1; replica <= REPLICAS; replica++) {
      for (int worker = 0; worker <= WORKERS; worker++) {
        processes.add(new SimProcess(threads, links, election, folder, replica, worker));
      }
    }
  }

  /** Returns the milliseconds from the honest workers' return to replica 1's health. */
  public static long run(SimElection election, Path folder, int missed) throws Throwable {
    TricklerRun run = new TricklerRun(election, folder);
    try {
      run.threads.run(() -> run.play(missed));
      return run.tookMs;
    } finally {
      run.threads.stop(run::closeAll);
    }
  }

  private void play(int missed) {
    List<SimProcess> victim = processes.stream().filter(one -> one.replica == 1).toList();
    List<SimProcess> others =
        processes.stream().filter(one -> one.replica > 1 && one.worker > 0).toList();
    List<SimProcess> honest = others.stream().filter(one -> one.replica > 2).toList();
    SimVoters voters = new SimVoters(election, links.new Host(SimLinks.VOTERS, null), others);
    BooleanSupplier healthy =
        () -> victim.stream().filter(one -> one.worker > 0).allMatch(voters::isHealthy);

    processes.forEach(SimProcess::start);
    voters.vote(missed, election.ballots().get(missed), new Random(0));
    victim.forEach(one -> closing.add(one.crash(false)));
    for (int next = 0; next < missed; next++) {
      int member = next;
      threads.start(() -> voters.vote(member, election.ballots().get(member), new Random(member)));
    }
    threads.pause(3000);
    assertTrue(threads.holdsWithin(LIMIT_MS, () -> voters.waiting == 0), "a voter has no receipt");

    links.trickler = 2;
    honest.forEach(one -> closing.add(one.crash(false)));
    victim.forEach(SimProcess::start);
    threads.pause(OUTAGE_MS);
    assertFalse(healthy.getAsBoolean(), "it lacks nothing");
    honest.forEach(SimProcess::start);
    long back = threads.nanos;
    assertTrue(threads.holdsWithin(LIMIT_MS, healthy), "it stays unhealthy");
    tookMs = (threads.nanos - back) / 1_000_000;
  }

  private void closeAll() {
    processes.forEach(process -> closing.add(process.wipe()));
    assertTrue(
        threads.holdsWithin(20_000, () -> closing.stream().noneMatch(Thread::isAlive)),
        "a process does not stop");
  }
}
