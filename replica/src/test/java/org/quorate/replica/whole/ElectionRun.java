package org.quorate.replica.whole;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Assertions;
import org.quorate.base.Json;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.operations.ClusterStatus;
import org.quorate.operations.StatusProbe;
import org.quorate.voter.casting.VotingClient;
import org.quorate.voter.visit.Verdict;

/**
 * One seed's whole election, with real authorities, members' clients and operators' commands. In
 * each spell of crashes and one-way cuts, {@code status} must pass exactly when a member gets a
 * receipt and enough counters can read the board. Even seeds restore the board. Some authorities
 * then sign a later deadline, amid faults. The close must come, not before its time, and give one
 * tally.
 */
public final class ElectionRun {
  private static final int SPELLS = 3;

  /** Longer than any node takes to notice a fault. */
  private static final int SETTLING_MS = 15_000;

  /** A member who has no receipt by then counts as not served. */
  private static final int PATIENCE_MS = 20_000;

  /** Counters that have restarted wait 30 s before the close, and may do so again to open. */
  private static final int HEALED_LIMIT_MS = 90_000;

  private final SimElection election;
  private final Path folder;
  private final long seed;
  private final Random random;
  private final SimThreads threads;
  private final SimLinks links;
  private final Network outside;
  private final List<SimProcess> processes = new ArrayList<>();
  private final List<SimAuthority> authorities = new ArrayList<>();
  private final List<Integer> parties = new ArrayList<>();
  private final List<Thread> closing = new ArrayList<>();
  private final List<String> faults = new ArrayList<>();
  private VotingClient client;
  private int members;
  private long yes;

  private ElectionRun(SimElection election, Path folder, long seed) throws Exception {
    this.election = election;
    this.folder = folder;
    this.seed = seed;
    random = new Random(new SplittableRandom(seed).nextLong());
    threads = new SimThreads(election.manifest().definition().opens().minusMillis(100));
    links = new SimLinks(threads, seed);
    outside = links.new Host(SimLinks.VOTERS, null);
    for (int replica = 1; replica <= SimElection.REPLICAS; replica++) {
      parties.add(replica);
      for (int worker = 0; worker <= SimElection.WORKERS; worker++) {
        processes.add(new SimProcess(threads, links, election, folder, replica, worker));
      }
    }
    for (int j = 1; j <= election.manifest().definition().authorities().size(); j++) {
      authorities.add(new SimAuthority(threads, links, election, folder, j));
      parties.add(authorities.getLast().party);
    }
  }

  /** Throws {@link AssertionError} if any promise is broken. */
  public static void run(SimElection election, Path folder, long seed) throws Throwable {
    ElectionRun run = new ElectionRun(election, folder, seed);
    try {
      run.threads.run(() -> Assertions.assertDoesNotThrow(run::play));
    } catch (AssertionError e) {
      throw new AssertionError("seed " + seed + ", " + run.faults + ": " + e.getMessage(), e);
    } finally {
      run.threads.stop(run::closeAll);
    }
  }

  private void play() throws Exception {
    client = new VotingClient(election.manifest(), outside, 1, new Random(random.nextLong()));
    heal();
    threads.pause(1000);
    awaitReceipt(vote());
    for (int spell = 0; spell < SPELLS; spell++) {
      compareStatusWithAVote();
    }
    if (seed % 2 == 0) {
      loseAllReplicasButOneAndRestore();
    }
    extendAndClose();
    for (SimAuthority authority : authorities) {
      await("no tally comes", () -> result(authority).isPresent());
      Outcome result = result(authority).orElseThrow();
      assertEquals(members, result.ballots(), "the ballots counted");
      assertEquals(List.of(yes), result.yes(), "the tally");
      assertEquals(result(authorities.getFirst()).orElseThrow().closeRoot(), result.closeRoot());
    }
  }

  private void compareStatusWithAVote() {
    harm();
    threads.pause(SETTLING_MS);
    List<String> problems = status().problems();
    CompletableFuture<Verdict> verdict = vote();
    boolean served = threads.holdsWithin(PATIENCE_MS, verdict::isDone);
    // Counters report a stopped board too, which must not hide a wrong word on voting.
    assertEquals(
        problems.stream().allMatch(problem -> problem.startsWith("The count needs")),
        served,
        "whether she is served, where status says " + problems);
    assertEquals(
        problems.isEmpty(),
        served && enoughCanCount(),
        "whether the count can go on, where status says " + problems);
    heal();
    awaitReceipt(verdict);
    await("status fails a healed election", () -> status().problems().isEmpty());
  }

  private boolean enoughCanCount() {
    return authorities.stream()
            .filter(SimAuthority::isUp)
            .filter(
                one ->
                    processes.stream()
                        .anyMatch(to -> !links.barred.contains(List.of(one.party, to.replica))))
            .count()
        >= election.manifest().definition().threshold();
  }

  private void loseAllReplicasButOneAndRestore() throws Exception {
    faults.add("restore");
    // A restore rightly refuses if the last receipt has not reached the replica that is left.
    threads.pause(SETTLING_MS);
    int kept = 1 + random.nextInt(SimElection.REPLICAS);
    processes.stream().filter(one -> one.replica != kept).forEach(one -> closing.add(one.wipe()));
    heal();
    threads.pause(5000);
    closing.addAll(new SimRestore(election, links, folder).run(processes));
    heal();
    awaitReceipt(vote());
  }

  private void extendAndClose() throws Exception {
    Instant closes = election.manifest().definition().closes();
    Instant later = closes.plusSeconds(90);
    pauseUntil(closes.minusSeconds(60));
    harm();
    int signers = 0;
    for (SimAuthority authority : authorities) {
      if (random.nextBoolean()) {
        faults.add("authority " + authority.number + " extends");
        authority.extend(later);
        signers++;
      }
    }
    assertTrue(threads.clock.instant().isBefore(closes), "the commands outlast the deadline");
    pauseUntil(closes.plusSeconds(random.nextInt(-5, 45)));
    heal();
    if (signers >= election.manifest().definition().threshold()) {
      pauseUntil(closes.plusSeconds(50));
      awaitReceipt(vote());
      pauseUntil(later);
    }
    threads.pause(random.nextInt(8000));
    harm();
    threads.pause(random.nextInt(40_000));
    heal();
  }

  private void harm() {
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      int party = any(parties);
      switch (random.nextInt(5)) {
        case 0 -> {
          SimProcess one = any(processes);
          faults.add("process " + one.worker + " of " + one.replica + " crashes");
          closing.add(one.crash(random.nextBoolean()));
        }
        case 1 -> {
          faults.add(party + " loses power");
          processes.stream()
              .filter(one -> one.replica == party)
              .forEach(one -> closing.add(one.crash(true)));
          authorities.stream()
              .filter(one -> one.party == party)
              .forEach(one -> closing.add(one.crash(true)));
        }
        case 2 -> bar(List.of(party), parties);
        case 3 -> bar(parties, List.of(party));
        default -> bar(List.of(party), List.of(any(parties)));
      }
    }
  }

  private void bar(List<Integer> callers, List<Integer> called) {
    faults.add(callers + " cannot call " + called);
    for (int from : callers) {
      called.stream().filter(to -> to != from).forEach(to -> links.barred.add(List.of(from, to)));
    }
  }

  private <T> T any(List<T> all) {
    return all.get(random.nextInt(all.size()));
  }

  private void heal() {
    faults.add("healed at " + threads.nanos / 1_000_000_000 + " s");
    links.barred.clear();
    authorities.forEach(SimAuthority::start);
    processes.forEach(process -> process.startOn(UnaryOperator.identity()));
  }

  private CompletableFuture<Verdict> vote() {
    boolean answer = random.nextBoolean();
    yes += answer ? 1 : 0;
    return client.vote(
        election.local().credentials().credential(members++), new boolean[] {answer});
  }

  private void awaitReceipt(CompletableFuture<Verdict> verdict) {
    await("a member has no answer after healing", verdict::isDone);
    assertInstanceOf(Verdict.Receipt.class, verdict.join());
  }

  private ClusterStatus status() {
    return new StatusProbe(election.manifest(), outside).ask(threads.clock.instant());
  }

  private Optional<Outcome> result(SimAuthority authority) {
    return Optional.of(
            outside.send(authority.port(), Request.get("/result"), Duration.ofSeconds(5)).join())
        .filter(reply -> reply.status() == 200)
        .map(reply -> Json.read(reply.body(), Outcome.class))
        .filter(outcome -> outcome.state() == Outcome.State.FINAL);
  }

  private void pauseUntil(Instant time) {
    threads.pause(Duration.between(threads.clock.instant(), time).toMillis());
  }

  private void await(String failure, BooleanSupplier condition) {
    assertTrue(
        threads.holdsWithin(HEALED_LIMIT_MS, condition),
        () -> failure + ": " + status().problems());
  }

  private void closeAll() {
    client.close();
    processes.forEach(process -> closing.add(process.wipe()));
    authorities.forEach(authority -> closing.add(authority.crash(false)));
    await("a process does not stop", () -> closing.stream().noneMatch(Thread::isAlive));
  }
}
