package org.quorate.replica.whole;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.quorate.boardclient.posting.BallotPoster;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.Receipt;

/** B1792. A burst of members cast on links of 1 Mbit/s, and every replica may crash meanwhile. */
public final class ThinLinksRun {
  private static final int VOTERS = 300;
  private static final int SEALERS = 3;
  private static final int BITS_PER_SECOND = 1_000_000;
  private static final int LIMIT_MS = 400_000;

  /** A worker says 503 after holding a post for 10 s. */
  private static final Duration POST_TIMEOUT = Duration.ofSeconds(12);

  private final SimElection election;
  private final SimThreads threads;
  private final SimLinks links;
  private final Random random;
  private final List<SimProcess> processes = new ArrayList<>();
  private final List<SimProcess> workers = new ArrayList<>();
  private final List<Thread> closing = new ArrayList<>();
  private final List<Long> receiptsAt = new ArrayList<>();
  private long since;

  private ThinLinksRun(SimElection election, Path folder, long seed)
      throws ReflectiveOperationException {
    this.election = election;
    random = new Random(seed);
    threads = new SimThreads(election.manifest().definition().opens().minusSeconds(5));
    links = new SimLinks(threads, seed);
    links.uplinks = new SimUplinks(threads, BITS_PER_SECOND);
    for (int replica = 1; replica <= election.keys().size(); replica++) {
      processes.add(new SimProcess(threads, links, election, folder, replica, 0));
      processes.add(new SimProcess(threads, links, election, folder, replica, 1));
      workers.add(processes.getLast());
    }
  }

  /**
   * Returns the milliseconds from the board's return, or from the burst, to each later receipt.
   *
   * @param crashAfterMs from the burst, or 0 for no crash
   * @param sealed whether sealers post the ballots, or each member her own
   */
  public static long[] run(
      SimElection election, Path folder, long seed, int crashAfterMs, boolean sealed)
      throws Throwable {
    ThinLinksRun run = new ThinLinksRun(election, folder, seed);
    try {
      run.threads.run(() -> run.play(crashAfterMs, sealed));
      System.out.println("bytes between replicas: " + run.links.uplinks.sent);
      return run.receiptsAt.stream()
          .filter(at -> at > run.since)
          .mapToLong(at -> (at - run.since) / 1_000_000)
          .toArray();
    } finally {
      run.threads.stop(run::closeAll);
    }
  }

  private void play(int crashAfterMs, boolean sealed) {
    processes.forEach(SimProcess::start);
    threads.pause(5000);
    castAlone(VOTERS, new Random(0));
    receiptsAt.clear();
    List<BallotPoster> sealers =
        IntStream.range(0, SEALERS)
            .mapToObj(one -> new BallotPoster(election.manifest(), outside(), one))
            .toList();
    restartTheClock();
    for (int next = 0; next < VOTERS; next++) {
      int member = next;
      Random own = new Random(random.nextLong());
      threads.after(
          random.nextLong(1_000_000_000),
          sealed
              ? () ->
                  note(member, sealers.get(member % SEALERS).post(member, ballot(member)).join())
              : () -> castAlone(member, own));
    }
    if (crashAfterMs > 0) {
      threads.pause(crashAfterMs);
      processes.forEach(process -> closing.add(process.crash(true)));
      threads.pause(2000);
      processes.forEach(SimProcess::start);
      restartTheClock();
    }
    assertTrue(
        threads.holdsWithin(LIMIT_MS, () -> receiptsAt.size() == VOTERS),
        () -> receiptsAt.size() + " have receipts, after " + links.uplinks.sent);
  }

  private void restartTheClock() {
    since = threads.nanos;
    links.uplinks.sent.clear();
  }

  private Network outside() {
    return links.new Host(SimLinks.VOTERS, null);
  }

  private byte[] ballot(int member) {
    return election.ballots().get(member);
  }

  private void castAlone(int member, Random own) {
    Network home = outside();
    Request post = Request.post("/ballots", ballot(member));
    while (true) {
      Response answer =
          home.send(workers.get(own.nextInt(workers.size())).publicPort(), post, POST_TIMEOUT)
              .exceptionally(_ -> Response.busy(POST_TIMEOUT))
              .join();
      if (answer.status() != 503) {
        note(member, answer);
        return;
      }
      threads.pause(500L + own.nextInt(1000));
    }
  }

  private void note(int member, Response answer) {
    Receipt.verify(answer.body(), ballot(member), election.manifest().policy());
    receiptsAt.add(threads.nanos);
  }

  private void closeAll() {
    processes.forEach(process -> closing.add(process.wipe()));
    assertTrue(
        threads.holdsWithin(20_000, () -> closing.stream().noneMatch(Thread::isAlive)),
        "a process does not stop");
  }
}
