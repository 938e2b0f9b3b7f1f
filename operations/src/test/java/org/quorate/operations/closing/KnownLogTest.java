package org.quorate.operations.closing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.health.CountedDeadline;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.Certified;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Response;
import org.quorate.operations.ScriptedNetwork;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Extension;

/** What authority 1 believes of the log while the board is off. */
class KnownLogTest {
  private final LocalElection election;
  private final Definition definition;
  private final Instant later;
  private final ScriptedNetwork nodes = new ScriptedNetwork();

  KnownLogTest(@TempDir Path dir) throws IOException {
    election = LocalElection.offline(3, 4).threshold(2).members(2).create(dir);
    definition = election.folder().definition();
    later = definition.closes().plus(Duration.ofHours(1));
  }

  private void says(int authority, Response reply) {
    nodes.replies.put(definition.authority(authority).counter(), reply);
  }

  private void counted(int authority, Instant deadline, boolean closed) {
    String id = election.folder().manifest().idHex();
    says(authority, Response.json(new CountedDeadline(id, deadline, closed)));
  }

  private void assertKnows(boolean closed, Optional<Instant> deadline) {
    BoardQuery board = new BoardQuery(election.folder().manifest(), nodes);
    assertEquals(
        new BoardQuery.Standing(closed, deadline, false),
        new KnownLog(board, Duration.ofSeconds(60))
            .with(new BoardQuery.Standing(false, Optional.empty(), false), 1));
  }

  @Test
  void itBelievesADeadlineFromMoreCountersThanMayLie() {
    counted(2, later, false);
    counted(3, later.minusSeconds(1), false);
    assertKnows(false, Optional.empty());
    counted(3, later, false);
    assertKnows(false, Optional.of(later));
  }

  @Test
  void itBelievesTheCloseFromMoreCountersThanMayLie() {
    counted(2, definition.closes(), true);
    counted(3, later, false);
    assertKnows(false, Optional.empty());
    counted(3, definition.closes(), true);
    assertKnows(true, Optional.empty());
  }

  @Test
  void closedCountersStillTellTheDeadline() {
    counted(2, later, true);
    counted(3, later, true);
    assertKnows(true, Optional.of(later));
  }

  @Test
  void itBelievesItsOwnCounterAndNoneThatCountsAnotherElection() {
    for (int j = 1; j <= 3; j++) {
      says(j, Response.json(new CountedDeadline("ab".repeat(32), later, j > 1)));
    }
    assertKnows(false, Optional.empty());
    counted(1, later, false);
    assertKnows(false, Optional.of(later));
  }

  @Test
  void itBelievesOneServerOnlyWithAQuorumsProof() {
    byte[] extension =
        Extension.of(
                election.folder().manifest(),
                List.of(election.extension(2, later), election.extension(3, later)))
            .encode();
    says(2, proof(extension, 2));
    says(3, proof(election.scheduledClose(), 2));
    assertKnows(false, Optional.empty());
    says(2, proof(extension, 3));
    assertKnows(false, Optional.of(later));
  }

  private Response proof(byte[] entry, int signers) {
    return Response.ok(Certified.proof(election, entry, signers));
  }
}
