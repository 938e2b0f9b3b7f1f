package org.quorate.replica.whole;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.replica.whole.SimElection.MEMBERS;
import static org.quorate.replica.whole.SimElection.REPLICAS;
import static org.quorate.replica.whole.SimElection.WORKERS;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.worker.Batch;
import org.quorate.replica.worker.PeerPorts;
import org.quorate.replica.worker.PeerProtocol;

/**
 * One seed's run: voting under random faults, then a healed board that must answer every voter, and
 * then a power cut that costs one disk and one bit, after which each replica alone must serve the
 * whole log. In a third of the runs each replica adds a worker for the voting, and gives it back at
 * the last receipt. In another third a quorum is put back from snapshots. Last, a bundle is
 * emptied, and one worker of each replica is switched off.
 */
public final class BoardRun {
  private static final int FAULTS_MS = 5000;

  /** Time for a voter to wait out several time-outs, and for a wiped replica to fetch the log. */
  private static final int HEALED_LIMIT_MS = 20_000;

  /** The last member never votes, so her spoiled ballot is never decided. */
  private static final int ABSTAINER = MEMBERS - 1;

  /** The members from here on vote once the board has healed. */
  private static final int LATECOMERS = ABSTAINER - 12;

  private final SimElection election;
  private final Random random;
  private final SimThreads threads;
  private final SimLinks links;
  private final List<SimProcess> processes = new ArrayList<>();
  private final List<SimProcess> workers = new ArrayList<>();
  private final List<Thread> closing = new ArrayList<>();
  private final SimVoters voters;

  /** The one replica that may lie and lose its disks. */
  private final int faulty;

  private final boolean goesBack;
  private boolean healed;

  private BoardRun(SimElection election, Path folder, long seed)
      throws ReflectiveOperationException {
    this.election = election;
    random = new Random(new SplittableRandom(seed).nextLong());
    threads = new SimThreads(election.manifest().definition().opens().minusMillis(100));
    links = new SimLinks(threads, seed);
    for (int replica = 1; replica <= REPLICAS; replica++) {
      for (int worker = 0; worker <= WORKERS + (seed % 3 == 2 ? 1 : 0); worker++) {
        processes.add(new SimProcess(threads, links, election, folder, replica, worker));
      }
    }
    processes.stream().filter(process -> process.worker > 0).forEach(workers::add);
    voters = new SimVoters(election, links.new Host(SimLinks.VOTERS, null), workers);
    faulty = 1 + random.nextInt(REPLICAS);
    goesBack = seed % 3 == 0;
    threads.files.onStep = this::crashIfDue;
  }

  /** Returns the run's trace, or throws {@link AssertionError} if any promise is broken. */
  public static long run(SimElection election, Path folder, long seed) throws Throwable {
    BoardRun run = new BoardRun(election, folder, seed);
    try {
      run.threads.run(run::run);
      return run.links.trace;
    } catch (AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    } finally {
      run.threads.stop(run::closeAll);
    }
  }

  private void run() {
    processes.stream().filter(one -> !one.isAdded()).forEach(SimProcess::start);
    threads.pause(1000);
    processes.forEach(SimProcess::start);
    links.liar = random.nextBoolean() ? faulty : -1;
    scheduleVoters();
    for (int faults = random.nextInt(4, 24); faults > 0; faults--) {
      after(random.nextInt(FAULTS_MS), this::fault);
    }
    threads.pause(FAULTS_MS);

    healed = true;
    links.cutOff.clear();
    links.loss = 0;
    links.jitterMs = 2;
    processes.forEach(process -> process.stepsToCrash = -1);
    processes.forEach(this::restart);
    await("a voter has no answer after healing", () -> voters.waiting == 0);
    awaitHealth();

    processes.forEach(SimProcess::takeSnapshot);
    IntStream.range(LATECOMERS, ABSTAINER).forEach(member -> vote(0, member, election.ballots()));
    threads.pause(1);
    await("a latecomer has no answer", () -> voters.waiting == 0);
    processes.stream().filter(SimProcess::isAdded).forEach(one -> closing.add(one.wipe()));
    processes.removeIf(SimProcess::isAdded);
    workers.removeIf(SimProcess::isAdded);
    if (goesBack) {
      putBackAQuorum();
    }

    SimProcess wiped = anyWorker();
    wiped.promised = 0;
    processes.forEach(one -> closing.add(one.equals(wiped) ? one.wipe() : one.crash(true)));
    rot(anyWorker());
    processes.forEach(this::restart);
    awaitHealth();
    processes.forEach(process -> links.cutOff.add(process.replica));
    workers.forEach(voters::checkLog);

    links.cutOff.clear();
    emptyBundle(firstOwner(1 + random.nextInt(REPLICAS)));
    IntStream.rangeClosed(1, REPLICAS)
        .forEach(replica -> closing.add(firstOwner(replica).crash(false)));
    workers.stream().filter(SimProcess::isUp).forEach(voters::checkLog);
  }

  /** Only one replica's workers remember the latecomers, until its sequencer is back too. */
  private void putBackAQuorum() {
    awaitHealth();
    int intact = faulty % REPLICAS + 1;
    for (SimProcess process : processes) {
      process.promised = process.replica == intact ? process.promised : 0;
      closing.add(process.replica == intact ? process.crash(true) : process.goBack());
    }
    processes.stream()
        .filter(one -> one.replica != intact || one.worker > 0)
        .forEach(this::restart);
    threads.pause(4000);
    workers.forEach(worker -> voters.checkNotDenied(worker, LATECOMERS));
    processes.forEach(this::restart);
    awaitHealth();
  }

  private SimProcess firstOwner(int replica) {
    return workers.get((replica - 1) * WORKERS + Endpoints.bundleOwner(replica, WORKERS, 0));
  }

  /** All restart, so that all move the batches that they still need at once. */
  private void emptyBundle(SimProcess worker) {
    processes.forEach(one -> closing.add(one.crash(false)));
    File bundle = worker.firstBundle().toFile();
    long whole = bundle.length();
    try {
      Files.write(bundle.toPath(), new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    processes.forEach(this::restart);
    await("a worker stays unhealthy", () -> voters.isHealthy(worker));
    assertEquals(whole, bundle.length(), "a worker is healthy with an empty bundle");
    awaitHealth();
  }

  /** Members come in groups, so that a run has few batches to sign. */
  private void scheduleVoters() {
    int time = 0;
    for (int member = 0; member < LATECOMERS; member++) {
      time = member % 12 == 0 ? random.nextInt(FAULTS_MS) : time;
      vote(time, member, election.ballots());
      if (random.nextInt(8) == 0) {
        vote(time, member, random.nextBoolean() ? election.rivals() : election.spoiled());
      }
    }
    vote(random.nextInt(FAULTS_MS), ABSTAINER, election.spoiled());
  }

  private void vote(int time, int member, List<byte[]> ballots) {
    Random own = new Random(random.nextLong());
    after(time, () -> voters.vote(member, ballots.get(member), own));
  }

  private void fault() {
    SimProcess any = processes.get(random.nextInt(processes.size()));
    switch (random.nextInt(14)) {
      case 0 -> {
        links.jitterMs = random.nextBoolean() ? 2 : 60;
        links.loss = random.nextInt(3) == 0 ? 0.05 : 0;
      }
      case 1, 2 -> {
        links.cutOff.add(any.replica);
        after(random.nextInt(2000), () -> links.cutOff.remove(any.replica));
      }
      case 3, 4 -> bounce(any, random.nextBoolean());
      case 5, 6 -> any.stepsToCrash = random.nextInt(8);
      case 7 -> processes.forEach(process -> bounce(process, true));
      case 8 -> harmFaulty(SimProcess::wipe);
      case 9, 10 -> rot(anyWorker());
      case 11 -> {
        processes.stream().filter(one -> one.replica == faulty).forEach(SimProcess::takeSnapshot);
        after(random.nextInt(2000), () -> harmFaulty(SimProcess::goBack));
      }
      case 12 -> harmFaulty(this::emptyAFile);
      default -> spreadSpoiled(anyWorker());
    }
  }

  private SimProcess anyWorker() {
    return workers.get(random.nextInt(workers.size()));
  }

  private void crashIfDue(Path file) {
    for (SimProcess process : processes) {
      if (file.startsWith(process.folder)
          && process.stepsToCrash >= 0
          && process.stepsToCrash-- == 0) {
        bounce(process, random.nextBoolean());
      }
    }
  }

  private void bounce(SimProcess process, boolean losePower) {
    closing.add(process.crash(losePower));
    restartSoon(process);
  }

  private Thread emptyAFile(SimProcess process) {
    Thread closes = process.crash(true);
    try {
      process.emptyAFile(random);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return closes;
  }

  /** {@code harm} stops a process, and returns the thread that closes it. */
  private void harmFaulty(Function<SimProcess, Thread> harm) {
    boolean whole = random.nextBoolean();
    for (SimProcess process : processes) {
      if (!healed && process.replica == faulty && (whole || random.nextBoolean())) {
        closing.add(harm.apply(process));
        restartSoon(process);
      }
    }
  }

  private void rot(SimProcess worker) {
    try {
      worker.rot(random);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The faulty replica asks a peer to vouch for a batch in which one ballot is false. */
  private void spreadSpoiled(SimProcess to) {
    Network own = links.new Host(faulty, election.keys().get(faulty - 1).tls().pin());
    Endpoint peer =
        new PeerPorts(election.manifest().definition(), faulty, own)
            .worker(to.replica, to.worker - 1, 0);
    Batch batch =
        Batch.of(faulty, 0, List.of(election.ballots().get(0), election.spoiled().get(ABSTAINER)));
    Request request = Request.post(PeerProtocol.VERIFY, batch.encode());
    assertNotEquals(
        200,
        own.send(peer, request, Duration.ofSeconds(1))
            .thenApply(Response::status)
            .exceptionally(_ -> 503)
            .join(),
        "a worker vouches for a false ballot");
  }

  private void restartSoon(SimProcess process) {
    after(
        random.nextInt(1500),
        () -> {
          if (!healed) {
            restart(process);
          }
        });
  }

  private void restart(SimProcess process) {
    process.start();
    if (process.worker > 0 && process.replica != faulty) {
      threads.start(() -> voters.checkSavedHead(process));
    }
  }

  /** A worker takes a moment to notice what it lacks, and to delete what it no longer needs. */
  private void awaitHealth() {
    threads.pause(4000);
    await("a worker stays unhealthy", () -> workers.stream().allMatch(voters::isHealthy));
  }

  private void await(String failure, BooleanSupplier condition) {
    assertTrue(threads.holdsWithin(HEALED_LIMIT_MS, condition), failure);
  }

  private void after(int millis, Runnable task) {
    threads.after(millis * 1_000_000L, task);
  }

  private void closeAll() {
    healed = true;
    processes.forEach(process -> closing.add(process.wipe()));
    await("a process does not stop", () -> closing.stream().noneMatch(Thread::isAlive));
  }
}
