package org.quorate.results.scrutiny;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.quorate.protocol.entries.Amendment;

class ScrutinyPageTest {
  private static final Instant AT = Instant.parse("2030-05-14T18:00:00Z");

  /** With a delay of 42 s, and an estimate of 18 s. */
  private static ScrutinyPage page(int version) {
    var none = Amendment.Counts.NONE;
    var proven =
        new Scrutiny.Proven(
            "id", "Fence", "UTC", AT, AT, AT, null, "root", 9, 5, 0, false, 5, 0, none, List.of());
    var delay = new Scrutiny.Wait(new Scrutiny.Spell(AT, AT.plusSeconds(42)), 18_000);
    var codes = new Scrutiny.Codes(0, 0, 0, 0, 0);
    var desk = new Scrutiny.DesksWord(codes, List.of(), List.of(), List.of(), List.of(delay));
    return new ScrutinyPage(new Scrutiny(version, "any", AT, proven, desk));
  }

  /** B2960. */
  @Test
  void neitherThePageNorItsTextCallsAnEstimateTheLongestWait() {
    for (String told : List.of(page(2).html(), page(2).text(), page(1).text())) {
      assertFalse(told.contains("longest wait"), told);
      assertTrue(told.contains("lasted 42 s, estimated wait 18 s"), told);
      assertTrue(told.contains("or all through a delay and longer"), told);
    }
  }

  @Test
  void figuresOfVersion1AreNotSaidToCountOutages() {
    assertTrue(page(2).text().contains("An outage counts"));
    assertFalse(page(1).text().contains("An outage counts"));
  }
}
