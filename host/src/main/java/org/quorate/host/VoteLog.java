package org.quorate.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/** Puts a vote's id on the log lines of its nodes, which do not know that they share a process. */
public final class VoteLog extends PrintStream {
  /** The group of the threads of one vote's node. */
  interface Named {
    String vote();
  }

  private static final ScopedValue<String> VOTE = ScopedValue.newInstance();
  private static final String BEFORE_MESSAGE = " - ";

  private final PrintStream inner;

  /** Make it the stream that the log is written to. */
  public VoteLog(PrintStream inner) {
    super(inner, true, UTF_8);
    this.inner = inner;
  }

  /** For a vote's work on a thread that all votes share. */
  static ScopedValue.Carrier of(String vote) {
    return ScopedValue.where(VOTE, vote);
  }

  private static @Nullable String current() {
    Thread thread = Thread.currentThread();
    if (VOTE.isBound()) {
      return VOTE.get();
    }
    // A vote's node may be the first to use one of the network's threads, which then joins it.
    return thread.getThreadGroup() instanceof Named group && !thread.getName().startsWith("net")
        ? group.vote()
        : null;
  }

  @Override
  public void println(@Nullable String line) {
    String vote = current();
    inner.println(
        vote == null || line == null
            ? line
            : line.replaceFirst(BEFORE_MESSAGE, BEFORE_MESSAGE + "vote " + vote + ": "));
  }
}
