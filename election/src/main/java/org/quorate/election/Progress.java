package org.quorate.election;

import java.io.PrintStream;

/** Where long work reports how far it has come. */
public interface Progress {
  /** Reports nothing. */
  Progress NONE = (_, _) -> _ -> {};

  Task start(String what, long total);

  /** One piece of work. Any thread may advance it. */
  interface Task extends AutoCloseable {
    /** Adds {@code done} units to the work that is finished. */
    void advance(long done);

    @Override
    default void close() {}
  }

  /** Prints a line every few seconds, so work that ends sooner prints nothing. */
  static Progress to(PrintStream out) {
    return (what, total) -> new ProgressLines(out, what, total, System::nanoTime);
  }
}
