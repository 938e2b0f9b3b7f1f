package org.quorate.organiser.operators;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.client.reading.BoardQuery;
import org.quorate.client.reading.Proven;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Extension;

/** What authority 1 believes of the log while the board and its own counter are off. */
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

  private void assertKnows(boolean closed, Optional<Instant> deadline) throws IOException {
    BoardQuery board = new BoardQuery(election.folder().manifest(), nodes);
    assertEquals(
        new BoardQuery.Standing(closed, deadline, false),
        new KnownLog(board, 1, Duration.ofSeconds(60)).ask(Duration.ZERO));
  }

  @Test
  void itBelievesADeadlineFromMoreCountersThanMayLie() throws IOException {
    says(2, Response.json(later));
    says(3, Response.json(later.minusSeconds(1)));
    assertKnows(false, Optional.empty());
    says(3, Response.json(later));
    assertKnows(false, Optional.of(later));
  }

  @Test
  void itBelievesTheCloseFromMoreCountersThanMayLie() throws IOException {
    says(2, Response.text(410, "closed"));
    says(3, Response.json(later));
    assertKnows(false, Optional.empty());
    says(3, Response.text(410, "closed"));
    assertKnows(true, Optional.empty());
  }

  @Test
  void itBelievesOneServerOnlyWithAQuorumsProof() throws IOException {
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
    return Response.ok(new Proven(entry, Certified.receipt(election, entry, signers)).encode());
  }
}
