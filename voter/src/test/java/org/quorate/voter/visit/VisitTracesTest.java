package org.quorate.voter.visit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The page's member is to follow the same files. */
@Tag("simulator")
final class VisitTracesTest {
  @Test
  void theMemberDoesWhatTheTracesSay() throws IOException, IllegalAccessException {
    for (var file : MakeVisitTraces.files().entrySet()) {
      assertEquals(
          Files.readString(Path.of("../testdata/visits", file.getKey())),
          file.getValue(),
          file.getKey() + ": after a change of rule, run testdata/visits/make and change the page");
    }
  }
}
