package org.quorate.authority.line;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.line.Beat;

final class TurnstileTest {
  private static final int CROWD = 1_000;

  private final Turnstile turnstile = new Turnstile(1);

  @ParameterizedTest
  @CsvSource({"0, 120", "0.75, 80", "1, 40", "1.5, 20", "100, 20"})
  void theLongerTheLineTheFewerHandshakesFortyMembersEarn(double length, int handshakes) {
    turnstile.follow(true, new Beat(Beat.Cause.CROWD, (int) (length * Turnstile.SETTLES_AT)), 0);
    turnstile.admitted(40);
    assertEquals(handshakes, letIn());
  }

  @Test
  void aCalmEveningSavesUpFewTurnsAndTheLimitEndsWithTheBacklog() {
    turnstile.admitted(100_000);
    turnstile.follow(true, new Beat(Beat.Cause.CROWD, Turnstile.SETTLES_AT), 0);
    assertEquals(128, letIn());

    turnstile.follow(false, Beat.WORKING, 0);
    assertEquals(CROWD, letIn());
  }

  private long letIn() {
    return IntStream.range(0, CROWD).filter(_ -> turnstile.takeTurn()).count();
  }
}
