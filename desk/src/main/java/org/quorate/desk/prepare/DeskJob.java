package org.quorate.desk.prepare;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.quorate.election.Progress;
import org.quorate.setup.Operator;

/**
 * One step at work in the background. A page takes the place of a command's terminal. Thread-safe.
 */
public final class DeskJob implements Operator {
  private static final int MOST_LINES = 300;

  /** Each is the key of its words. */
  public enum State {
    RUNNING,
    ASKING,
    DONE,
    PARTLY_DONE,
    FAILED,
    STOPPED
  }

  /**
   * What a page shows.
   *
   * @param note how far it has come, or else its question or the cause of its failure
   */
  public record View(State state, List<String> lines, String note) {}

  /** Ends a step that has done some of its work. */
  static final class PartlyDone extends IllegalStateException {
    PartlyDone(String whyNotAll) {
      super(whyNotAll);
    }
  }

  interface Work {
    void run(DeskJob job) throws IOException, InterruptedException;
  }

  private final List<String> lines = new ArrayList<>();
  private final Thread thread;
  private State state = State.RUNNING;
  private String note = "";
  private boolean stopping;
  private Runnable stop;
  private Consumer<State> onEnd = _ -> {};

  DeskJob(Work work) {
    thread = Thread.ofPlatform().daemon().name("desk-job").unstarted(() -> run(work));
    stop = thread::interrupt;
  }

  void start() {
    thread.start();
  }

  private void run(Work work) {
    try {
      work.run(this);
      end(State.DONE, "");
    } catch (IOException
        | UncheckedIOException
        | InterruptedException
        | IllegalArgumentException
        | IllegalStateException e) {
      // A file's failure has only the path as its message, and the cause as its class.
      end(
          e instanceof PartlyDone ? State.PARTLY_DONE : State.FAILED,
          e instanceof FileSystemException ? e.toString() : String.valueOf(e.getMessage()));
    } finally {
      end(State.FAILED, "internal error. The desk's output has the details.");
    }
  }

  private synchronized void end(State ending, String cause) {
    if (!hasEnded()) {
      state = stopping && ending != State.DONE ? State.STOPPED : ending;
      note = stopping ? "" : cause;
      notifyAll();
      onEnd.accept(state);
    }
  }

  /** Tells how it ended, before any later view does. */
  public synchronized void whenEnded(Consumer<State> told) {
    onEnd = told;
    if (hasEnded()) {
      told.accept(state);
    }
  }

  synchronized boolean hasEnded() {
    return state != State.RUNNING && state != State.ASKING;
  }

  public synchronized View view() {
    return new View(state, List.copyOf(lines), note);
  }

  @Override
  public synchronized void say(String text) {
    if (lines.size() == MOST_LINES) {
      lines.removeFirst();
    }
    lines.add(text);
  }

  @Override
  public synchronized void confirm(String question) {
    state = State.ASKING;
    note = question;
    try {
      while (state == State.ASKING) {
        wait();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("not confirmed, so nothing was done.", e);
    }
  }

  /** Answers yes, unless it has said anything since she saw it. */
  public synchronized void agreeTo(View seen) {
    if (state == State.ASKING && view().equals(seen)) {
      state = State.RUNNING;
      note = "";
      notifyAll();
    }
  }

  @Override
  public Progress progress() {
    return (what, total) -> {
      AtomicLong done = new AtomicLong();
      return more -> {
        long now = done.addAndGet(more);
        long percent = 100 * now / Math.max(1, total);
        if (percent != 100 * (now - more) / Math.max(1, total)) {
          advance(percent >= 100 ? "" : what + ": " + percent + "%");
        }
      };
    };
  }

  private synchronized void advance(String progress) {
    if (state == State.RUNNING) {
      note = progress;
    }
  }

  /** For work that must not be interrupted. */
  synchronized void stopBy(Runnable gently) {
    stop = gently;
  }

  synchronized void stop() {
    if (!hasEnded() && !stopping) {
      stopping = true;
      stop.run();
    }
  }

  void await(Duration longest) {
    try {
      var _ = thread.join(longest);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
