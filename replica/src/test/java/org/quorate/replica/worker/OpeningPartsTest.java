package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Federation;
import org.quorate.net.Request;
import org.quorate.protocol.escrow.sums.EscrowOpening;

/** A board whose election has so many sections that an opening may come in four parts. */
class OpeningPartsTest {
  @Test
  void itLogsFourOpeningsOfTheLargestSizeForEachPart(@TempDir Path folder) throws IOException {
    try (TestBoard board =
        new TestBoard(
                folder,
                1,
                election ->
                    election
                        .sections(Federation.societies(TestBoard.MEMBERS, 1, 3))
                        .answersPerLane(1))
            .startAll()) {
      assertEquals(
          200, board.ask(1, 1, Request.post("/close", board.election.officersClose())).status());
      assertEquals(
          List.of(200, 200, 200, 200, 409),
          IntStream.range(0, 5).mapToObj(_ -> post(board, 3)).toList());
      assertEquals(200, post(board, 0));
      assertEquals(422, post(board, 4));
    }
  }

  /** The board does not judge an opening, so any points will do. */
  private static int post(TestBoard board, int part) {
    Scalar any = Scalar.random();
    var proof = new EscrowOpening.Responses(any, Collections.nCopies(3, any), any, any);
    byte[] entry =
        new EscrowOpening(2, 2, new byte[32], part, Collections.nCopies(1024, Point.BASE), proof)
            .sign(board.manifest, board.election.authorityKeys(2).secrets());
    return board.ask(1, 1, Request.post("/openings", entry)).status();
  }
}
