package org.quorate.authority.counting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.LogEvent;

/** A count is in the heap several times over while it is saved, every five seconds. */
class ManyAmendmentsTest extends OneFolder {
  private static final int AMENDMENTS = 10_000;

  ManyAmendmentsTest(@TempDir Path dir) throws IOException {
    super(dir, LocalElection.offline(3, 4).members(2));
  }

  private static Count.LoggedEntry amendment(int i) {
    Amendment one =
        new Amendment(
            i % 3 == 0 ? Amendment.NONE : i, i % 3 == 1 ? Amendment.NONE : AMENDMENTS + i);
    return new Count.LoggedEntry(1 + 2L * i, one.encode(List.of(new byte[64])));
  }

  /** It begins with a count of release 0.4.0, which holds each entry whole. */
  @Test
  void anAmendmentTakesAFewBytesOfACount() {
    List<Count.LoggedEntry> entries =
        IntStream.range(0, AMENDMENTS).mapToObj(ManyAmendmentsTest::amendment).toList();
    Count.Stored empty = Count.empty(self, 0).store();
    Count old =
        Count.restore(
            self,
            new Count.Stored(
                0,
                2 * AMENDMENTS,
                empty.publicSums(),
                empty.privateSums(),
                null,
                List.of(),
                entries,
                null,
                null));
    byte[] json = Json.MAPPER.writeValueAsBytes(old.store());
    assertTrue(json.length < 25 * AMENDMENTS, json.length / AMENDMENTS + " bytes each");

    var events = Count.restore(self, Json.read(json, Count.Stored.class)).events();
    assertEquals(AMENDMENTS, events.size());
    entries.forEach(one -> assertEquals(LogEvent.of(one.entry()), events.get(one.position())));
  }
}
