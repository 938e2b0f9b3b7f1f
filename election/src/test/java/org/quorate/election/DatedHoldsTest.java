package org.quorate.election;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.protocol.definition.Manifest;

/** On the files that release 0.5.0 left. Their folder's script says what each operator did. */
class DatedHoldsTest {
  private static final Path FROZEN = Path.of("../testdata/holds-of-release-0.5.0");

  @TempDir Path empty;

  @ParameterizedTest
  @CsvSource({"1, 2999-01-02T00:00:00Z", "2, 1970-01-01T00:00:00Z", "3, 2999-01-04T00:00:00Z"})
  void theLastThatSheGaveStandsThoughEitherOfTheCountersFoldersIsLost(int authority, Instant until)
      throws IOException {
    Manifest manifest = ElectionFolder.readManifest(FROZEN);
    Path own = FROZEN.resolve("authority-" + authority);
    Path election = own.resolve("election");
    Path data = own.resolve("data");
    Path keys = own.resolve("secret.key.signed");
    OperatorHold wanted = new OperatorHold(1, until);
    assertEquals(wanted, new DatedHolds(manifest, authority, election, data, keys).latest());
    assertEquals(wanted, new DatedHolds(manifest, authority, election, empty, keys).latest());
    assertEquals(wanted, new DatedHolds(manifest, authority, election, data, null).latest());
    assertEquals(
        OperatorHold.UNSET, new DatedHolds(manifest, authority, empty, empty, empty).latest());
  }

  /** The line was computed apart from this code, and holds the sample's election id. */
  @Test
  void theNewFormIsFrozen() throws IOException {
    Manifest manifest = ElectionFolder.readManifest(FROZEN);
    String line =
        "quorate/hold/2 36e7558f0df7c347c2b7887dec5fc49fbac33cc9e6d88f995346d323ab46a2ea 7 32472230400000 4bcecd31\n";
    assertEquals(
        new OperatorHold(7, Instant.parse("2999-01-02T00:00:00Z")),
        OperatorHold.decode(manifest, line.getBytes(US_ASCII)));
  }
}
