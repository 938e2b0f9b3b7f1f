package org.quorate.base.testing;

import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class KnownBugTest {
  @Test
  @KnownBug(id = "example", failsWith = "a ballot is lost")
  void aMarkedTestPassesByFailingForItsReason() {
    throw new IllegalStateException(new IOException("a ballot is lost at 7"));
  }

  @Test
  void anotherFailureIsReported() {
    IOException other = new IOException("the port is in use");
    Executable test =
        () -> {
          throw other;
        };
    assertSame(other, refusal("lost", test).getCause());
  }

  @Test
  void aMarkedTestThatPassesIsReported() {
    assertTrue(refusal("lost", () -> {}).getMessage().contains("take its mark away"));
  }

  @Test
  void aMarkNeedsAReason() {
    assertTrue(refusal("", () -> fail("anything")).getMessage().contains("gives no reason"));
  }

  private static AssertionError refusal(String reason, Executable test) {
    return assertThrows(AssertionError.class, () -> ExpectedFailure.expect("B0", reason, test));
  }
}
