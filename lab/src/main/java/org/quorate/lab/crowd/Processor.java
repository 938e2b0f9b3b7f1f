package org.quorate.lab.crowd;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** One process's cores, which its threads share equally. */
final class Processor {
  private static final double MICROS = 1_000;

  /** A cold process starts at this share of its speed, and has it all after so many ms. */
  private static final double COLD = 0.15;

  private static final int WARM_AFTER = 30_000;

  private record Task(int cost, Runnable then) {}

  /** Some threads with one queue. */
  final class Strand {
    private final Queue<Task> tasks = new ArrayDeque<>();
    private final int threads;
    private double paid;
    private double left;

    private Strand(int threads) {
      this.threads = threads;
    }

    /** Runs {@code then} once so many microseconds of work are done. */
    void run(int cost, Runnable then) {
      if (!dead) {
        tasks.add(new Task(cost, then));
        stepSoon(0);
      }
    }

    private boolean isRunnable() {
      return left > 0.5 && !tasks.isEmpty();
    }

    /** Gives the part of the offer that it used. */
    private double work(double offer) {
      double had = Math.min(offer, left);
      paid += had;
      while (!tasks.isEmpty() && tasks.element().cost <= paid) {
        Task done = tasks.remove();
        paid -= done.cost;
        done.then.run();
      }
      double used = tasks.isEmpty() ? had - paid : had;
      paid = tasks.isEmpty() ? 0 : paid;
      left -= used;
      return used;
    }
  }

  final int cores;
  private final Crowd crowd;
  private final List<Strand> strands = new ArrayList<>();
  private final Runnable step = this::step;
  private boolean stepping;
  private int steppedAt = -1;
  private double budget;
  private int warmAt;

  /** As a multiple of the table's. */
  double speed = 1;

  /** How many pauses it is in. */
  int pauses;

  /** Milliseconds added to all that it sends. */
  int lag;

  boolean dead;

  /** Microseconds of work done. */
  double used;

  Processor(Crowd crowd, int cores) {
    this.crowd = crowd;
    this.cores = cores;
  }

  Strand strand(int threads) {
    strands.add(new Strand(threads));
    return strands.getLast();
  }

  void startCold() {
    warmAt = crowd.now() + WARM_AFTER;
  }

  /** The microseconds of the table that one core does in this millisecond. */
  double pace() {
    double cold = Math.max(0, warmAt - crowd.now()) / (double) WARM_AFTER;
    return pauses > 0 ? 0 : MICROS * speed * (1 - cold * (1 - COLD));
  }

  private void stepSoon(int delay) {
    if (!stepping) {
      stepping = true;
      crowd.time.after(delay, step);
    }
  }

  private void step() {
    if (dead) {
      return;
    }
    if (steppedAt != crowd.now()) {
      steppedAt = crowd.now();
      double pace = pace();
      budget = cores * pace;
      strands.forEach(strand -> strand.left = strand.threads * pace);
    }
    for (int threads; budget > 0.5 && (threads = runnable()) > 0; ) {
      double each = budget / threads;
      for (Strand strand : strands) {
        if (strand.isRunnable()) {
          double spent = strand.work(Math.min(budget, each * strand.threads));
          budget -= spent;
          used += spent;
        }
      }
    }
    stepping = false;
    for (Strand strand : strands) {
      if (!strand.tasks.isEmpty()) {
        stepSoon(1);
      }
    }
  }

  private int runnable() {
    int threads = 0;
    for (Strand strand : strands) {
      threads += strand.isRunnable() ? strand.threads : 0;
    }
    return threads;
  }
}
