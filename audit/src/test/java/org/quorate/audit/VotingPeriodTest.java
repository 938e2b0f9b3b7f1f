package org.quorate.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;

/** The audit's own statement of the log's rule. */
class VotingPeriodTest {
  /** Members 0 to 2 and spare 6 are of one band, and members 3 to 5 and spare 7 of the other. */
  private static final Path MANIFEST = Path.of("../testdata/vectors/version-3/record/manifest");

  @Test
  void aMoveEndsHerOldCodeAndStartsHerNewOne() throws IOException {
    Definition definition = Manifest.decode(Files.readAllBytes(MANIFEST)).definition();
    VotingPeriod period = new VotingPeriod(definition);
    period.amendment(1, new Amendment(0, 7));
    period.ballot(7);

    var refusal = assertThrows(IllegalArgumentException.class, () -> period.ballot(0));

    assertEquals("a ballot of a credential that is revoked or inactive", refusal.getMessage());
  }
}
