package org.quorate.cli.support;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import org.quorate.cli.Main;

/** Runs commands in this JVM, one at a time. */
public final class Cli {
  private Cli() {}

  /**
   * Checks the exit status, and that no stack trace was shown. Returns standard output, followed by
   * standard error if the command was meant to fail.
   */
  public static synchronized String run(int status, Object... words) {
    String[] args = Arrays.stream(words).map(Object::toString).toArray(String[]::new);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    StringWriter err = new StringWriter();
    PrintStream real = System.out;
    System.setOut(new PrintStream(out, true, UTF_8));
    int ended;
    try {
      ended = Main.commandLine(args).setErr(new PrintWriter(err)).execute(args);
    } finally {
      System.setOut(real);
    }
    String printed = out.toString(UTF_8);
    assertEquals(status, ended, printed + "\n" + err);
    assertFalse(err.toString().contains("\tat "), err::toString);
    return status == 0 ? printed : printed + err;
  }

  /** The notes and warnings that a command writes to standard error. */
  public static synchronized String notesOf(Runnable command) {
    ByteArrayOutputStream notes = new ByteArrayOutputStream();
    PrintStream real = System.err;
    System.setErr(new PrintStream(notes, true, UTF_8));
    try {
      command.run();
    } finally {
      System.setErr(real);
    }
    return notes.toString(UTF_8);
  }
}
