package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.entries.Amendment;

class RecalledChangesTest {
  private static Amendment newCodeOfM1(OpenRoll roll, List<Amendment> kept, List<String> replaced)
      throws IOException {
    try (Register register = roll.desk(1).openToAmend()) {
      var _ =
          new RecalledChanges(register, kept, Set.copyOf(kept), List.of(), 1)
              .make(List.of(), replaced, List.of());
      return register.journal().pending("M1").orElseThrow().amendment();
    }
  }

  /** B1791. The first export reaches no counter. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSecondExportGivesUpASpareThatTheLogGaveToAnother(boolean isNamedAgain, @TempDir Path dir)
      throws IOException {
    OpenRoll roll = new OpenRoll(dir, 1, 6, 4);
    List<String> m1 = List.of("M1");
    Amendment first = newCodeOfM1(roll, List.of(), m1);
    List<Amendment> kept = List.of(new Amendment(roll.member("M2").index(), first.activate()));

    Amendment second = newCodeOfM1(roll, kept, isNamedAgain ? m1 : List.of());

    assertEquals(first.revoke(), second.revoke());
    assertNotEquals(first.activate(), second.activate());
    assertEquals(second, newCodeOfM1(roll, kept, m1));
  }
}
