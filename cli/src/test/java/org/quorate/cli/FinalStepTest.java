package org.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

/** B966: what a command says at a signal is true. */
class FinalStepTest {
  private final ByteArrayOutputStream said = new ByteArrayOutputStream();
  private final PrintStream err = new PrintStream(said, true, UTF_8);

  @Test
  void aCommandThatWasSaidToHaveChangedNothingCannotGoOn() {
    try (FinalStep step = new FinalStep(err)) {
      step.stop();
      assertThrows(IllegalStateException.class, () -> step.accept("Sending."));
    }
    assertEquals("quorate: stopped. This command has changed nothing.\n", said.toString(UTF_8));
  }

  @Test
  void aWordWhoseAnswerIsLostIsNotSaidToHaveFailed() {
    try (FinalStep step = new FinalStep(err)) {
      FinalStep.Word unanswered =
          () -> {
            throw new IOException("no answer");
          };
      String text = assertThrows(IOException.class, () -> step.send(unanswered)).getMessage();
      assertTrue(text.contains("may or may not") && text.endsWith("no answer"), text);
    }
    assertTrue(said.toString(UTF_8).startsWith("Sending your word."));
  }

  @Test
  void aLaterSignalIsSaidToComeTooLate() {
    try (FinalStep step = new FinalStep(err)) {
      step.accept("Sending.");
      step.stop();
    }
    String text = said.toString(UTF_8);
    assertTrue(text.startsWith("Sending.\n") && text.contains("may still take effect"), text);
  }
}
