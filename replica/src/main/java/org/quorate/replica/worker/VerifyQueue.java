package org.quorate.replica.worker;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import org.quorate.base.Overloaded;
import org.quorate.replica.worker.Admission.Candidate;
import org.quorate.replica.worker.Admission.Verdict;

/**
 * A worker's one queue for verifying, so that voters' ballots and peers' batches share threads and
 * vector lanes. A run starts when there is enough to fill the lanes, or when something is due:
 * voters' ballots at the next {@link BatchPace}, and a peer's batch after a moment's wait for
 * others. It waits a little longer while another run is under way. Voters and peers take turns, and
 * so do the peers among themselves. Callers bound what they submit. Futures complete on the queue's
 * threads.
 */
final class VerifyQueue implements AutoCloseable {
  /** Beyond this many ballots a run is hardly cheaper for each, so none waits for more. */
  private static final int FULL = 48;

  /** A run stops growing here, and leaves the rest to another thread. */
  private static final int MOST = 96;

  /** The batches of one beat arrive within about this time. */
  private static final long LINGER_NANOS = 1_000_000;

  /** The same while a run is under way: about the time that it takes. */
  private static final long BUSY_LINGER_NANOS = 4_000_000;

  /** A ballot that waits this long past its beat would be sooner at a replica across the world. */
  private static final long BEHIND_NANOS = 100_000_000;

  /** The origin of this worker's own entries. Replicas count from 1. */
  private static final int VOTERS = 0;

  private record Job(
      List<Candidate> candidates, CompletableFuture<Verdict> verdict, long cameNanos) {}

  /** Runs are numbered as they start. */
  private record Run(long number, List<Job> jobs, boolean own) {}

  private final Function<List<Candidate>, List<Verdict>> judge;
  private final BatchPace beat;
  private final ObjLongConsumer<Candidate> admit;
  private final Runnable send;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition changed = lock.newCondition();
  private final ArrayDeque<Job> own = new ArrayDeque<>();

  /** The jobs of each replica that has any. The one whose turn it is comes first. */
  private final SequencedMap<Integer, ArrayDeque<Job>> peers = new LinkedHashMap<>();

  private boolean lastRunWasOwn;
  private int peerEntries;
  private long peersSince;

  /** Whether voters' entries wait for the beat at {@link #beatAt}, here or in the sender. */
  private boolean beatWanted;

  private long beatAt;

  /** Whether a beat has come, whose batch goes once no run up to {@link #beatsRun} is left. */
  private boolean sending;

  private long beatsRun;
  private final NavigableSet<Long> ownRuns = new TreeSet<>();
  private long runsStarted;
  private int running;

  /** Whether a thread will wake by itself at {@link #watchedUntil}, so that the others need not. */
  private boolean watched;

  private long watchedUntil;
  private boolean closed;

  /**
   * Starts the threads.
   *
   * @param admit takes a voter's entry for the next batch, with the time when it came
   * @param send sends that batch
   */
  VerifyQueue(
      int threads,
      Function<List<Candidate>, List<Verdict>> judge,
      BatchPace beat,
      ObjLongConsumer<Candidate> admit,
      Runnable send) {
    this.judge = judge;
    this.beat = beat;
    this.admit = admit;
    this.send = send;
    for (int i = 0; i < threads; i++) {
      Thread.ofPlatform().daemon().name("verify-" + i).start(this::work);
    }
  }

  /** Judges a voter's entry. If it is admitted, it goes off in this worker's next batch. */
  CompletableFuture<Verdict> submitOwn(Candidate candidate) {
    return submit(VOTERS, List.of(candidate));
  }

  /** Judges a peer's batch, which is as bad as its worst entry. */
  CompletableFuture<Verdict> submitPeers(int origin, List<Candidate> batch) {
    return submit(origin, batch);
  }

  /** How many voters' entries have not been started. */
  int ownWaiting() {
    lock.lock();
    try {
      return own.size();
    } finally {
      lock.unlock();
    }
  }

  /** Whether the board is busy, and a voter's entry has waited too long for its run. */
  boolean isBehind(long now) {
    lock.lock();
    try {
      return beat.isBusy()
          && !own.isEmpty()
          && now - own.getFirst().cameNanos() > beat.periodMs() * 1_000_000L + BEHIND_NANOS;
    } finally {
      lock.unlock();
    }
  }

  private CompletableFuture<Verdict> submit(int origin, List<Candidate> candidates) {
    Job job = new Job(candidates, new CompletableFuture<>(), System.nanoTime());
    lock.lock();
    try {
      if (closed) {
        return CompletableFuture.failedFuture(new Overloaded("the verifier"));
      }
      long now = System.nanoTime();
      if (origin == VOTERS) {
        own.add(job);
        beatAt = beatWanted ? beatAt : now + beat.nanosToNext(Instant.now());
        beatWanted = true;
      } else {
        peersSince = peers.isEmpty() ? now : peersSince;
        peers.computeIfAbsent(origin, _ -> new ArrayDeque<>()).add(job);
        peerEntries += candidates.size();
      }
      signalIfNeeded(now);
      return job.verdict();
    } finally {
      lock.unlock();
    }
  }

  /** Wakes a thread only if none would wake in time by itself. */
  private void signalIfNeeded(long now) {
    long wait = nanosUntilDue(now);
    if (wait != Long.MAX_VALUE && (!watched || watchedUntil - now > Math.max(0, wait))) {
      changed.signal();
    }
  }

  private long nanosUntilDue(long now) {
    return Math.min(nanosUntilOwnDue(now), nanosUntilPeersDue(now));
  }

  private long nanosUntilOwnDue(long now) {
    return own.size() >= FULL ? 0 : sending || !beatWanted ? Long.MAX_VALUE : beatAt - now;
  }

  private long nanosUntilPeersDue(long now) {
    long linger = beat.periodMs() == 0 ? 0 : running > 0 ? BUSY_LINGER_NANOS : LINGER_NANOS;
    return peers.isEmpty() ? Long.MAX_VALUE : peerEntries >= FULL ? 0 : peersSince + linger - now;
  }

  private void work() {
    try {
      while (true) {
        Run run = take();
        if (!run.jobs().isEmpty()) {
          judge(run);
        }
        if (end(run)) {
          send.run();
        }
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private Run take() throws InterruptedException {
    lock.lock();
    try {
      long now = awaitDue();
      boolean isOwn = nanosUntilPeersDue(now) > 0 || (!lastRunWasOwn && nanosUntilOwnDue(now) <= 0);
      lastRunWasOwn = isOwn;
      List<Job> jobs = new ArrayList<>();
      int entries = 0;
      while (!(isOwn ? own.isEmpty() : peers.isEmpty()) && entries < MOST) {
        jobs.add(isOwn ? own.remove() : takeFromNextPeer());
        entries += jobs.getLast().candidates().size();
      }
      running++;
      long number = ++runsStarted;
      if (isOwn) {
        ownRuns.add(number);
        if (!sending && now - beatAt >= 0) {
          sending = true;
          beatsRun = number;
          beatWanted = !own.isEmpty();
          beatAt = now + beat.nanosToNext(Instant.now());
        }
      } else {
        peerEntries -= entries;
      }
      signalIfNeeded(now);
      return new Run(number, jobs, isOwn);
    } finally {
      lock.unlock();
    }
  }

  private Job takeFromNextPeer() {
    Map.Entry<Integer, ArrayDeque<Job>> next = peers.pollFirstEntry();
    Job job = next.getValue().remove();
    if (!next.getValue().isEmpty()) {
      peers.putLast(next.getKey(), next.getValue());
    }
    return job;
  }

  private long awaitDue() throws InterruptedException {
    while (true) {
      long now = System.nanoTime();
      long wait = nanosUntilDue(now);
      if (wait <= 0) {
        return now;
      } else if (closed && wait == Long.MAX_VALUE) {
        throw new InterruptedException();
      } else if (wait == Long.MAX_VALUE || (!closed && watched && watchedUntil - now <= wait)) {
        changed.await();
      } else {
        long until = now + wait;
        watched = true;
        watchedUntil = until;
        changed.awaitNanos(wait);
        watched &= watchedUntil != until;
      }
    }
  }

  /** Tells whether this was the last run that the beat's batch waited for. */
  private boolean end(Run run) {
    lock.lock();
    try {
      running--;
      ownRuns.remove(run.number());
      boolean last = sending && ownRuns.floor(beatsRun) == null;
      sending &= !last;
      return last;
    } finally {
      lock.unlock();
    }
  }

  private void judge(Run run) {
    try {
      List<Verdict> verdicts =
          judge.apply(run.jobs().stream().flatMap(job -> job.candidates().stream()).toList());
      int at = 0;
      for (Job job : run.jobs()) {
        int end = at + job.candidates().size();
        Verdict worst =
            verdicts.subList(at, end).stream()
                .max(Comparator.comparing(Verdict::kind))
                .orElseThrow();
        if (run.own() && worst.admitted()) {
          admit.accept(job.candidates().getFirst(), job.cameNanos());
        }
        job.verdict().complete(worst);
        at = end;
      }
    } catch (RuntimeException e) {
      run.jobs().forEach(job -> job.verdict().completeExceptionally(e));
    }
  }

  /** Refuses new entries. Those already accepted are still judged. */
  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      changed.signalAll();
    } finally {
      lock.unlock();
    }
  }
}
