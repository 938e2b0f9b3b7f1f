package org.quorate.authority.issuing;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.quorate.authority.issuing.OrderedMasks.Part;
import org.quorate.authority.line.BodyRoom;
import org.quorate.authority.line.Rounds;
import org.quorate.authority.line.Rounds.Lane;
import org.quorate.authority.line.Rounds.Round;

/**
 * Runs a server's {@link Rounds} on its arithmetic threads, and guards the opens that await one.
 */
final class WorkLoop implements AutoCloseable {
  private final Rounds<Job, Part> rounds;
  private final IntUnaryOperator admissible;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition due = lock.newCondition();

  /** When an idle thread will next look by itself. Only one keeps that watch. */
  private long watchedUntil = Long.MAX_VALUE;

  private boolean closed;
  private int threadCount;
  private int idleThreads;

  /** {@code admissible} is as {@link FrontDoor#admissible}. */
  WorkLoop(int authorities, BodyRoom room, IntUnaryOperator admissible) {
    this.rounds = new Rounds<>(authorities, room);
    this.admissible = admissible;
  }

  void start(int threads, Consumer<List<Job>> serve, Consumer<List<Part>> issue) {
    tell(() -> threadCount = threads);
    for (int i = 0; i < threads; i++) {
      Thread.ofPlatform().daemon().name("cast-" + i).start(() -> run(serve, issue));
    }
  }

  /** False if the lane is full. */
  boolean add(Lane lane, Job job) {
    return queue(() -> rounds.add(lane, job, job.bytes()));
  }

  /** False if that authority has far too many masks waiting. */
  boolean addFrame(OrderedMasks frame, boolean ahead) {
    List<Part> parts = frame.parts();
    return queue(() -> rounds.addFrame(frame.sender, parts, ahead));
  }

  <T> T ask(Supplier<T> question) {
    lock.lock();
    try {
      return question.get();
    } finally {
      lock.unlock();
    }
  }

  /** How many members this thread's round lets in. Call it within {@link #ask}. */
  int opens() {
    return Rounds.opens(idleThreads);
  }

  /** The share of its threads that have nothing to do at this moment. */
  double idleShare() {
    return ask(() -> (double) idleThreads / threadCount);
  }

  /** Makes a change that may let members in. */
  void tell(Runnable change) {
    lock.lock();
    try {
      change.run();
      wakeIfDue();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      due.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private boolean queue(BooleanSupplier add) {
    lock.lock();
    try {
      boolean added = !closed && add.getAsBoolean();
      wakeIfDue();
      return added;
    } finally {
      lock.unlock();
    }
  }

  private void wakeIfDue() {
    long at = dueAt();
    if (at < watchedUntil) {
      watchedUntil = at;
      due.signal();
    }
  }

  private static long millis() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }

  private long dueAt() {
    return rounds.dueAt(admissible.applyAsInt(Rounds.OPENS));
  }

  private void run(Consumer<List<Job>> serve, Consumer<List<Part>> issue) {
    try {
      while (true) {
        Round<Job, Part> round;
        lock.lock();
        try {
          idleThreads++;
          if (!awaitRound()) {
            return;
          }
          idleThreads--;
          round = rounds.take(millis());
          // Members who await a round are this thread's to let in.
          watchedUntil = rounds.dueAt(0);
          if (watchedUntil != Long.MAX_VALUE) {
            due.signal();
          }
        } finally {
          lock.unlock();
        }
        serve.accept(round.requests);
        for (List<Part> pass = round.firstPass; !pass.isEmpty(); pass = nextPass(round)) {
          issue.accept(pass);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private List<Part> nextPass(Round<Job, Part> round) {
    lock.lock();
    try {
      return rounds.nextPass(round, millis());
    } finally {
      lock.unlock();
    }
  }

  /** False once it is closed. */
  private boolean awaitRound() throws InterruptedException {
    while (!closed) {
      long at = dueAt();
      long now = millis();
      if (at <= now) {
        return true;
      }
      watchedUntil = at;
      if (at == Long.MAX_VALUE) {
        due.await();
      } else {
        var _ = due.await(at - now, TimeUnit.MILLISECONDS);
      }
    }
    return false;
  }
}
