package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The page's member is tested against the same files, in web/page/test/traces.test.ts. */
final class TracesTest {
  @Test
  void theMemberDoesWhatTheTracesSay() throws IOException, IllegalAccessException {
    for (var file : MakeTraces.files().entrySet()) {
      assertEquals(
          Files.readString(Path.of("../testdata/traces", file.getKey())),
          file.getValue(),
          file.getKey() + ": after a change of rule, run testdata/traces/make and change the page");
    }
  }
}
