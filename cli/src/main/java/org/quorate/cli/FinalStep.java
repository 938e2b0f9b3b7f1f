package org.quorate.cli;

import java.io.IOException;
import java.io.PrintStream;
import java.util.function.Consumer;

/**
 * The step of a command that cannot be undone. The command announces it first, so the terminal
 * shows it whatever ends the process. After a signal this says on which side of it the command was.
 */
final class FinalStep implements Consumer<String>, AutoCloseable {
  interface Word {
    void send() throws IOException;
  }

  private final PrintStream err;
  private final Thread onSignal = new Thread(this::stop, "final-step");
  private boolean taken;
  private boolean stopped;

  FinalStep() {
    this(System.err);
  }

  FinalStep(PrintStream err) {
    this.err = err;
    Runtime.getRuntime().addShutdownHook(onSignal);
  }

  /** Call it just before the step. It throws if the user has been told that nothing was changed. */
  @Override
  public synchronized void accept(String announcement) {
    if (stopped) {
      throw new IllegalStateException("stopped.");
    }
    taken = true;
    err.println(announcement);
  }

  /** Sends the operator's word to her own node, which may act on it though its answer is lost. */
  void send(Word word) throws IOException {
    accept("Sending your word. It may take effect even if you stop now.");
    try {
      word.send();
    } catch (IOException e) {
      throw new IOException(
          "your word may or may not have been taken, so run this again. The error: "
              + Failures.describe(e),
          e);
    }
  }

  synchronized void stop() {
    stopped = true;
    err.println(
        taken
            ? "quorate: stopped too late: the change may still take effect. See `quorate status`."
            : "quorate: stopped. This command has changed nothing.");
  }

  @Override
  public void close() {
    try {
      Runtime.getRuntime().removeShutdownHook(onSignal);
    } catch (IllegalStateException shuttingDown) {
      // The hook has the last word.
    }
  }
}
