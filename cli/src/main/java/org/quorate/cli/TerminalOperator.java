package org.quorate.cli;

import org.quorate.election.Progress;
import org.quorate.setup.Operator;

/** The person at this terminal. Her --yes answers one question, and not what comes after it. */
final class TerminalOperator implements Operator {
  private final Confirmation confirmation;
  private boolean asked;

  TerminalOperator(Confirmation confirmation) {
    this.confirmation = confirmation;
  }

  @Override
  public void say(String text) {
    System.out.println(text);
  }

  @Override
  public void confirm(String question) {
    if (asked && confirmation.isGivenInAdvance()) {
      throw new IllegalStateException(
          "the definition has changed. Read it, and run this command again.");
    }
    asked = true;
    confirmation.require(question);
  }

  @Override
  public Progress progress() {
    return Progress.to(System.err);
  }
}
