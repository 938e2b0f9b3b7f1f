package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Definition;

class OwnPortCheckTest {
  /** Counted from the deadline. */
  private int second;

  /** The seconds in which the server learns that it may have missed a member. */
  private List<Integer> missed(Definition definition, IntPredicate takesConnections) {
    InstantSource clock = () -> definition.closes().plusSeconds(second);
    List<Integer> missed = new ArrayList<>();
    var check =
        new OwnPortCheck(
            new VotingHours(definition, clock.withZone(ZoneOffset.UTC)),
            () -> takesConnections.test(second),
            () -> missed.add(second));
    for (second = -600; second < 60; second++) {
      check.run();
    }
    return missed;
  }

  @Test
  void onlyAPortThatStopsTakingConnectionsInTheLastMinuteHasMissedAnyone(@TempDir Path dir)
      throws IOException {
    Definition definition =
        LocalElection.offline(3, 4)
            .members(2)
            .questions(1)
            .create(dir)
            .folder()
            .manifest()
            .definition();
    assertEquals(List.of(-2, -1), missed(definition, at -> at > -300 && at < -2));
    assertEquals(List.of(), missed(definition, at -> at < -300 || at > -60));
    assertEquals(List.of(), missed(definition, _ -> false));
  }
}
