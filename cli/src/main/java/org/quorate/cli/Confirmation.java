package org.quorate.cli;

import java.io.Console;
import picocli.CommandLine.Option;

/** The question before a step that cannot be undone. */
final class Confirmation {
  @Option(names = "--yes", description = "Do not ask for confirmation.")
  private boolean yes;

  boolean isGivenInAdvance() {
    return yes;
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again when there is no terminal.
  void require(String question) {
    if (yes) {
      return;
    }
    Console console = System.console();
    if (console == null || !console.isTerminal()) {
      throw new IllegalStateException(
          "nothing was done, since there is no terminal to confirm on. The question is:\n  "
              + question
              + "\nTo go ahead, add --yes.");
    }
    String answer = console.readLine("%s Type yes to go ahead: ", question);
    if (answer == null || !answer.strip().equalsIgnoreCase("yes")) {
      throw new IllegalStateException("not confirmed, so nothing was done.");
    }
  }
}
